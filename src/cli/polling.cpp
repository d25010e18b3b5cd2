#include "cli/polling.h"

#include <fmt/format.h>

#include <thread>

#include "api/errors.h"
#include "config/discretion.h"

namespace tw::cli {
namespace {

constexpr Duration kPollPeriod = 250ms;
/// With --wait, a failover or the loss of the relay that was asked is no reason to give up.
constexpr Duration kOutageMax = 30s;

using Clock = std::chrono::steady_clock;

api::Client connect_within(const Target& target, Duration patience) {
  for (const Clock::time_point began = Clock::now();; std::this_thread::sleep_for(kPollPeriod)) {
    try {
      return connect(target);
    } catch (const Outage&) {
      if (Clock::now() - began >= patience) throw;
    }
  }
}

}  // namespace

MatchId match_id(const std::string& text) {
  const std::optional<MatchId> match = parse_match_id(text);
  if (!match)
    throw std::runtime_error(
        fmt::format("\"{}\" is not a match id, which is 32 hexadecimal digits", without_secrets(text)));
  return *match;
}

Caller::Caller(Target target, bool wait)
    : target_(std::move(target)), wait_(wait), client_(connect_within(target_, wait ? kOutageMax : 0s)) {}

api::Answer Caller::call(const std::function<api::Answer(api::Client&)>& attempt) {
  for (Clock::time_point last_heard = Clock::now();;) {
    api::Answer answer = attempt(client_);
    const bool unfinished = answer.code() == api::kNotFinished.code;
    if (answer.ok() || unfinished) last_heard = Clock::now();
    token_may_have_worked_ |= answer.code() != api::kUnauthorized.code && answer.code() != "refused";
    if (!wait_ || !(unfinished || may_pass(answer)) || Clock::now() - last_heard > kOutageMax) return answer;
    std::this_thread::sleep_for(kPollPeriod);
    if (!unfinished) reconnect();
  }
}

bool Caller::may_pass(const api::Answer& answer) const {
  // A token that has stopped working was rotated, and the mesh file has the new one.
  if (answer.code() == api::kUnauthorized.code) return token_may_have_worked_;
  return is_outage(answer);
}

void Caller::reconnect() {
  try {
    client_ = connect(target_);
  } catch (const std::runtime_error&) {
    // No relay answers yet. If that lasts, the old connection's failure is what the user is told.
  }
}

}  // namespace tw::cli
