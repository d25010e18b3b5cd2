// `tidewater match`: the API's calls, with its JSON on standard output.
#include <fstream>
#include <iostream>

#include "api/http.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/polling.h"

namespace tw::cli {
namespace {

/// Up to one byte more than the API takes, so that the API does the refusing.
std::string read_request(const std::filesystem::path& path) {
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  std::istream& stream = path == "-" ? std::cin : file;
  std::string text(api::kBodyBytesMax + 1, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (stream.fail() && !stream.eof()) fail_with_errno(path);
  text.resize(static_cast<std::size_t>(stream.gcount()));
  return text;
}

}  // namespace

void create_match(const Target& target, const std::filesystem::path& request,
                  const std::string& creation_id) {
  std::string body = read_request(request);
  // The rest stays as it was written, for the API to judge.
  if (const std::size_t brace = body.find('{'); !creation_id.empty() && brace != std::string::npos)
    body.insert(brace + 1, R"("creation_id":)" + api::to_text(creation_id) + ",");
  const auto post = [&](api::Client& client) { return client.post("/v1/matches", body); };
  print_json(body_of(Caller(target, !creation_id.empty()).call(post)));
}

void show_match(const Target& target, const std::string& match) {
  const MatchId id = match_id(match);
  print_json(body_of(connect(target).look_up(id)));
}

void end_match(const Target& target, const std::string& match) {
  const MatchId id = match_id(match);
  print_json(body_of(connect(target).end(id)));
}

void explain_match(const Target& target, const std::string& match) {
  const api::Json body =
      body_of(connect(target).get(fmt::format("/v1/matches/{}/explanation", to_string(match_id(match)))));
  for (const api::Json& line : body.at("summary")) fmt::print("{}\n", line.get<std::string>());
  for (const api::Json& player : body.at("players")) {
    // A name is anybody's text, and must not steer the terminal.
    fmt::print("\nPlayer {} {}: {}\n", player.at("player").get<int>(), player.at("name").dump(-1, ' ', true),
               player.at("verdict").get<std::string>());
    for (const api::Json& line : player.at("findings")) fmt::print("  {}\n", line.get<std::string>());
  }
}

void print_result(const Target& target, const std::string& match, bool wait) {
  const MatchId id = match_id(match);
  print_json(body_of(Caller(target, wait).call([&](api::Client& client) { return client.result(id); })));
}

}  // namespace tw::cli
