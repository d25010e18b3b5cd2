// `tidewater match`: the API's calls, with its JSON on standard output.
#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <iostream>
#include <system_error>

#include "api/http.h"
#include "cli/commands.h"
#include "cli/polling.h"

namespace tw::cli {
namespace {

void print(api::Answer answer) {
  fmt::print("{}\n", api::to_text(body_of(std::move(answer)), 2));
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
  print(Caller(target, wait).call([&](api::Client& client) { return client.result(id); }));
}

}  // namespace tw::cli
