#include "shard/players/forwarding.h"

#include <algorithm>

namespace tw {
namespace {

/// While frames pass, the authority tells of every change unasked.
constexpr Duration kRouteFresh = 2s;
constexpr Duration kAskPeriod = 200ms;
/// After this the homes are asked too.
constexpr Duration kAnswerWait = 500ms;
/// The slowest game's tick.
constexpr Duration kFrameGapMax = Duration{1s} / static_cast<int>(TW_TICK_RATE_MIN);
constexpr Duration kFrameSlack = 20ms;
/// A standby keeps an input as in time whenever it came, and each datagram repeats those before it.
constexpr Duration kCopyPeriod = 30ms;

}  // namespace

void Forwarding::take_route(const down::Route& route, RelayId from, Instant now) {
  if (route.authority == kNoRelay || route.seats.empty()) return;
  const auto order = std::tie(route.epoch, route.revision) <=> std::tie(route_.epoch, route_.revision);
  // The authority alone renews a revision. The other seats confirm it by naming the same seats.
  constexpr auto kRelay = &down::SeatAddress::relay;
  const bool confirms = std::is_lt(order) && route.epoch == route_.epoch && route.revision != 0 &&
                        route.authority == route_.authority &&
                        std::ranges::is_permutation(route.seats, route_.seats, {}, kRelay, kRelay);
  // One that no seat confirms may be that of a candidate that never won.
  if (std::is_lt(order) && !confirms && this->route(now) != nullptr) return;
  if ((std::is_neq(order) && !confirms) || route.authority != route_.authority || authority_ == kNoRelay) {
    route_ = route;
    if (std::exchange(authority_, route.authority) != route.authority) out_of_reach_since_ = kNever;
  }
  if (from == authority_) out_of_reach_since_ = kNever;
  if (from != authority_ && from != kNoRelay && (is_silent(now) || go_between(now) == kNoRelay))
    witness_ = from;
  confirmed_at_ = now;
  unanswered_since_ = kNever;
}

void Forwarding::inherit(const down::Route& route, Instant silent_since) {
  route_ = route;
  authority_ = route.authority;
  witness_ = kNoRelay;
  unanswered_since_ = out_of_reach_since_ = silent_since;
}

void Forwarding::note_sender(RelayId from, bool straight, Instant now) {
  const Duration gap = now - std::exchange(served_at_, now);
  frame_gap_ -= frame_gap_ / 64;
  if (gap <= kFrameGapMax + kFrameSlack) frame_gap_ = std::max(frame_gap_, gap);
  authority_ = from;
  if (!straight) return;  // The seats go on being asked, which shows when the way is open again.
  out_of_reach_since_ = kNever;
  confirmed_at_ = from == route_.authority ? now : kLongAgo;
  if (from == route_.authority) unanswered_since_ = kNever;
}

const down::Route* Forwarding::route(Instant now) const {
  return route_.seats.empty() || unanswered_since_ < now - kAnswerWait ? nullptr : &route_;
}

RelayId Forwarding::go_between(Instant now) const {
  return out_of_reach_since_ < now - kAnswerWait && witness_ != authority_ ? witness_ : kNoRelay;
}

bool Forwarding::is_silent(Instant now) const {
  return now >= served_at_ + frame_gap_ + kFrameSlack;
}

bool Forwarding::is_deserted(Instant now) const {
  return served_at_ < now - kAnswerWait && (route_.seats.empty() || out_of_reach_since_ < now - kAnswerWait);
}

void Forwarding::forget_seats() {
  const Instant unanswered_try = trying_since_ > served_at_ ? trying_since_ : kLongAgo;
  *this = {};
  trying_since_ = unanswered_try;
}

bool Forwarding::note_try(Instant now) {
  if (trying_since_ <= served_at_) trying_since_ = now;
  return now - trying_since_ > kAnswerWait;
}

bool Forwarding::should_ask_seats(bool urgently, Instant now) {
  const Instant stale_at = confirmed_at_ + (urgently ? kAskPeriod : kRouteFresh);
  if (route_.seats.empty() || now < stale_at || now < asked_at_ + kAskPeriod) return false;
  asked_at_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
  out_of_reach_since_ = std::min(out_of_reach_since_, now);
  return true;
}

bool Forwarding::should_copy_to_standbys(PlayerIndex player, Instant now) {
  if (player >= copied_at_.size()) copied_at_.resize(player + 1U, kLongAgo);
  if (now < copied_at_[player] + kCopyPeriod) return false;
  copied_at_[player] = now;
  return true;
}

}  // namespace tw
