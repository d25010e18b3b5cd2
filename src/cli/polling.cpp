#include "cli/polling.h"

#include <fmt/format.h>

#include <thread>

#include "api/order_routes.h"

namespace tw::cli {
namespace {

constexpr Duration kPollPeriod = 250ms;
/// With --wait, a failover or the loss of the relay that was asked is no reason to give up.
constexpr Duration kOutageMax = 30s;

}  // namespace

MatchId match_id(const std::string& text) {
  const std::optional<MatchId> match = parse_match_id(text);
  if (!match)
    throw std::runtime_error(fmt::format("\"{}\" is not a match id, which is 32 hexadecimal digits", text));
  return *match;
}

api::Answer call(const Target& target, bool wait, const std::function<api::Answer(api::Client&)>& attempt) {
  using Clock = std::chrono::steady_clock;
  std::optional<api::Client> client = connect(target);
  for (Clock::time_point last_heard = Clock::now();; std::this_thread::sleep_for(kPollPeriod)) {
    api::Answer answer = attempt(*client);
    if (!wait) return answer;
    if (answer.code() == api::kNotFinished.code) {
      last_heard = Clock::now();
      continue;
    }
    const bool may_pass = answer.status == 0 || answer.code() == api::kUnavailable.code ||
                          answer.code() == api::kOutcomeUnknown.code;
    if (!may_pass || Clock::now() - last_heard > kOutageMax) return answer;
    if (target.relay.empty()) client.emplace(connect(target));
  }
}

}  // namespace tw::cli
