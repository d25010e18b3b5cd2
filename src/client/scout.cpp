#include "client/scout.h"

namespace tw::client {
namespace {

/// Longer than any round trip on Earth, since only answers to the last round count.
constexpr Duration kRoundGap = 500ms;
constexpr unsigned kQuickRounds = 6;
constexpr Duration kSlowRoundGap = 2s;
/// When a relay dies its whole crowd finds out at once, and must not greet every other in one burst.
constexpr Duration kSpread = 250ms;
constexpr Duration kShunnedFor = 10s;
/// A match may be limited to a few sites, or its game gone from most relays. After so many refusals, every
/// other round goes only to its seats.
constexpr unsigned kRefusalsBeforeSeats = 3;
constexpr std::size_t kRelaysMax = 256;
/// One lost datagram must not make the second nearest relay win.
constexpr int kCopies = 2;

}  // namespace

void Scout::update(Instant now) {
  if (std::exchange(rested_, false))
    next_round_ = now + kSpread * static_cast<int>(context_.random() % 64) / 64;
  if (now < next_round_) return;
  next_round_ = now + (++rounds_ < kQuickRounds ? kRoundGap : kSlowRoundGap);
  // The relays that have not refused may be down or full, and one that did may have room by now.
  const bool unanswered = hello_.has_value();
  hello_ = context_.hello;
  hello_->player = kScoutPlayer;
  context_.random.fill(hello_->nonce);
  const bool any_will_do = unanswered || std::ranges::min(shunned_until_) > now;
  const bool seats_only = refusals_ >= kRefusalsBeforeSeats && rounds_ % 2 == 0;
  for (int copy = 0; copy < kCopies; ++copy) {
    for (std::size_t relay = 0; relay < std::min(relays_.size(), kRelaysMax); ++relay) {
      if (shunned_until_[relay] > now && !any_will_do) continue;
      if (seats_only && std::ranges::count(sources_, relays_[relay].relay) == 0) continue;
      hello_->tag = static_cast<std::uint8_t>(relay);
      context_.network.send(0, relays_[relay].address, write_hello(*hello_, context_.key));
    }
  }
}

std::optional<std::size_t> Scout::take_answer(ByteView datagram) {
  if (!hello_ || datagram.size() < 2 || datagram[1] >= relays_.size()) return std::nullopt;
  hello_->tag = datagram[1];
  if (!read_welcome(datagram, *hello_, context_.key)) return std::nullopt;
  hello_.reset();
  return datagram[1];
}

void Scout::shun(std::size_t relay, Instant now) {
  shunned_until_[relay] = now + kShunnedFor;
  ++refusals_;
}

void Scout::rest() {
  hello_.reset();
  rounds_ = refusals_ = 0;
  rested_ = true;
  next_round_ = kLongAgo;
}

}  // namespace tw::client
