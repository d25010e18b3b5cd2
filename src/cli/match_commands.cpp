// `tidewater match`: the API's calls, with its JSON on standard output.
#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <iostream>
#include <system_error>
#include <thread>

#include "api/http.h"
#include "cli/commands.h"

namespace tw::cli {
namespace {

constexpr Duration kPollPeriod = 250ms;
/// With --wait, a failover or the loss of the relay that was asked is no reason to give up.
constexpr Duration kOutageMax = 30s;

void print(api::Answer answer) {
  fmt::print("{}\n", api::to_text(body_of(std::move(answer)), 2));
}

MatchId match_id(const std::string& text) {
  const std::optional<MatchId> match = parse_match_id(text);
  if (!match)
    throw std::runtime_error(fmt::format("\"{}\" is not a match id, which is 32 hexadecimal digits", text));
  return *match;
}

/// Up to one byte more than the API takes, so that the API does the refusing.
std::string read_request(const std::filesystem::path& path) {
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  std::istream& stream = path == "-" ? std::cin : file;
  std::string text(api::kBodyBytesMax + 1, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (stream.fail() && !stream.eof()) throw std::system_error(errno, std::generic_category(), path.string());
  text.resize(static_cast<std::size_t>(stream.gcount()));
  return text;
}

api::Answer await_result(const Target& target, const MatchId& match) {
  using Clock = std::chrono::steady_clock;
  std::optional<api::Client> client = connect(target);
  for (Clock::time_point last_heard = Clock::now();; std::this_thread::sleep_for(kPollPeriod)) {
    api::Answer answer = client->result(match);
    if (answer.code() == api::kNotFinished.code) {
      last_heard = Clock::now();
      continue;
    }
    const bool may_pass = answer.status == 0 || answer.code() == api::kUnavailable.code;
    if (!may_pass || Clock::now() - last_heard > kOutageMax) return answer;
    if (target.relay.empty()) client.emplace(connect(target));
  }
}

}  // namespace

void create_match(const Target& target, const std::filesystem::path& request) {
  const std::string body = read_request(request);
  print(connect(target).post("/v1/matches", body));
}

void show_match(const Target& target, const std::string& match) {
  const MatchId id = match_id(match);
  print(connect(target).look_up(id));
}

void end_match(const Target& target, const std::string& match) {
  const MatchId id = match_id(match);
  print(connect(target).end(id));
}

void print_result(const Target& target, const std::string& match, bool wait) {
  const MatchId id = match_id(match);
  print(wait ? await_result(target, id) : connect(target).result(id));
}

}  // namespace tw::cli
