#include "session/lag_meter.h"

namespace tw {
namespace {

/// A client that is joining, or looking for a new authority, has a frame within this time.
constexpr Duration kServedWithin = 1s;

std::uint32_t whole_ms(Duration time) {
  return static_cast<std::uint32_t>(to_ms(time));
}

}  // namespace

LagMeter::LagMeter(std::size_t player_count, Instant paused_since, Instant now)
    : players_(player_count, Player{paused_since}), vacancy_{paused_since, now} {}

void LagMeter::joined(PlayerIndex player, Instant now) {
  players_[player].expected_since = now + kServedWithin;
}

bool LagMeter::has_waited_with(PlayerIndex player, const Spell& wait) const {
  const Spell& other = players_[player].last_wait;
  return other.begins_with(wait) && 2 * other.length() >= wait.length();
}

Wait::Cause LagMeter::cause_of(const Spell& wait, bool is_shared) const {
  if (wait.from == vacancy_.from && wait.until < vacancy_.until + kServedWithin)
    return Wait::Cause::kChangeOfAuthority;
  if (standstill_.begins_with(wait) && 2 * standstill_.length() >= wait.length())
    return Wait::Cause::kStandstill;
  return is_shared ? Wait::Cause::kSharedPath : Wait::Cause::kOwnPath;
}

void LagMeter::waited(PlayerIndex player, const Spell& wait, Tick since, bool is_shared) {
  Player& who = players_[player];
  const bool goes_on = who.last_wait.from == wait.from;
  if (goes_on && wait.until <= who.last_wait.until) return;
  const Wait::Cause cause = cause_of(wait, is_shared);
  const std::uint32_t more_ms = whole_ms(wait.length()) - (goes_on ? whole_ms(who.last_wait.length()) : 0);
  who.last_wait = wait;
  who.unlogged += {.waits = goes_on ? 0U : 1U,
                   .waited_ms = more_ms,
                   .own_waited_ms = cause == Wait::Cause::kOwnPath ? more_ms : 0,
                   .longest_wait = {whole_ms(wait.length()), since, cause}};
}

entry::Thinned LagMeter::take_thinned() {
  const std::int64_t ticks = withheld_ / std::ssize(players_);
  withheld_ -= ticks * std::ssize(players_);
  return {static_cast<std::uint32_t>(ticks)};
}

}  // namespace tw
