#include "cli/states_command.h"

#include <fmt/format.h>

#include <fstream>

#include "api/errors.h"
#include "cli/output.h"
#include "cli/polling.h"

namespace tw::cli {
namespace {

constexpr std::size_t kRunsShownMax = 16;
constexpr std::size_t kBytesShownMax = 32;

struct States {
  api::Json facts;
  Bytes authority;
  Bytes standby;
};

api::Answer read_page(api::Client& client, const std::string& relay, const MatchId& match,
                      std::size_t offset) {
  return client.get(fmt::format("/v1/relays/{}/states?match={}&offset={}", relay, to_string(match), offset));
}

std::string find_keeper(api::Client client, const MatchId& match) {
  std::vector<std::string> silent;
  const api::Json status = body_of(client.status());
  for (const api::Json& peer : status.at("peers")) {
    std::string relay = peer.at("relay");
    const api::Answer answer = peer.at("up") == true ? read_page(client, relay, match, 0) : api::Answer{};
    if (answer.ok()) return relay;
    if (answer.status == api::kForbidden.status) throw std::runtime_error(answer.message());
    if (answer.status != api::kNoStates.status) silent.push_back(relay);
  }
  throw std::runtime_error(
      silent.empty()
          ? "no relay keeps diverged states of this match"
          : fmt::format("no relay that answered keeps diverged states of this match, and {} did not",
                        fmt::join(silent, ", ")));
}

States download(const Target& target, const std::string& relay, const MatchId& match) {
  States states;
  Caller caller(target, true);
  do {
    api::Json page = body_of(caller.call(
        [&](api::Client& client) { return read_page(client, relay, match, states.authority.size()); }));
    const auto take = [&](const char* key, Bytes& state) {
      const Bytes part = from_hex(page.at(key).get<std::string>()).value_or(Bytes{});
      state.insert(state.end(), part.begin(), part.end());
      page.erase(key);
      return part.size();
    };
    const std::size_t size = take("authority_hex", states.authority);
    if (take("standby_hex", states.standby) != size || size == 0 ||
        (!states.facts.is_null() && states.facts != page))
      throw std::runtime_error("the pages of the states do not fit together: try again");
    states.facts = std::move(page);
  } while (states.authority.size() < states.facts.at("state_bytes").get<std::size_t>());
  return states;
}

api::Json compare(ByteView authority, ByteView standby) {
  std::size_t count = 0;
  api::Json runs = api::Json::array();
  for (std::size_t first = 0, end = 0; first < authority.size(); first = ++end) {
    while (end < authority.size() && authority[end] != standby[end]) ++end;
    count += end - first;
    if (end == first || runs.size() == kRunsShownMax) continue;
    const std::size_t shown = std::min(end - first, kBytesShownMax);
    runs.push_back({{"offset", first},
                    {"bytes", end - first},
                    {"authority", to_hex(authority.subspan(first, shown))},
                    {"standby", to_hex(standby.subspan(first, shown))}});
  }
  return {{"bytes_that_differ", count}, {"first_differences", std::move(runs)}};
}

std::string write_state(const std::filesystem::path& path, ByteView state) {
  if (!(std::ofstream(path, std::ios::binary) << text_of(state) << std::flush)) fail_with_errno(path);
  return path;
}

}  // namespace

void fetch_diverged_states(const Target& target, const std::string& match, const std::string& standby,
                           const std::filesystem::path& folder) {
  const MatchId id = match_id(match);
  const std::string keeper = standby.empty() ? find_keeper(connect(target), id) : standby;
  const States states = download(target, keeper, id);
  api::Json report = states.facts;
  report["standby"] = keeper;
  report["authority_file"] = write_state(folder / (to_string(id) + ".authority"), states.authority);
  report["standby_file"] = write_state(folder / (to_string(id) + ".standby"), states.standby);
  report.update(compare(states.authority, states.standby));
  print_json(report);
}

}  // namespace tw::cli
