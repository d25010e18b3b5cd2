#include "client/scout.h"

#include <numeric>

namespace tw::client {
namespace {

constexpr Duration kScoutRoundGap = 500ms;
/// Answers to so many of the last rounds count.
constexpr std::size_t kRoundsRemembered = 8;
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
  if (rounds_++ == 0) excused_until_ = now;
  const auto is_untried = [&](std::size_t relay) { return shunned_until_[relay] <= excused_until_; };
  const auto is_willing_seat = [&](std::size_t relay) {
    return shunned_until_[relay] <= now && std::ranges::count(sources_, relays_[relay].relay) != 0;
  };
  std::vector<std::size_t> positions(std::min(relays_.size(), kRelaysMax));
  std::iota(positions.begin(), positions.end(), 0);
  // The relays that have not refused may be down or full, and one that did may have room by now.
  if ((!unanswered_.empty() && !seats_only_) || std::ranges::none_of(positions, is_untried)) {
    excused_until_ = now + kShunnedFor;
    tried_all_ = true;
  }
  seats_only_ = refusals_ >= kRefusalsBeforeSeats && rounds_ % 2 == 0 &&
                std::ranges::any_of(positions, is_willing_seat);
  next_round_ = now + (rounds_ < kQuickRounds || !tried_all_ ? kScoutRoundGap : kSlowRoundGap);
  if (unanswered_.size() == kRoundsRemembered) unanswered_.erase(unanswered_.begin());
  Hello& hello = unanswered_.emplace_back(Round{context_.hello, now}).hello;
  hello.player = kScoutPlayer;
  context_.random.fill(hello.nonce);
  for (int copy = 0; copy < kCopies; ++copy) {
    for (const std::size_t relay : positions) {
      if (!(seats_only_ ? is_willing_seat(relay) : is_untried(relay))) continue;
      hello.tag = static_cast<std::uint8_t>(relay);
      context_.network.send(0, relays_[relay].address, write_hello(hello, context_.key));
    }
  }
}

std::optional<Scout::Answer> Scout::take_answer(ByteView datagram) {
  if (datagram.size() < 2 || datagram[1] >= relays_.size()) return std::nullopt;
  for (Round& round : unanswered_) {
    round.hello.tag = datagram[1];
    if (!read_welcome(datagram, round.hello, context_.key)) continue;
    const Answer answer{datagram[1], round.sent_at};
    unanswered_.clear();
    return answer;
  }
  return std::nullopt;
}

void Scout::shun(std::size_t relay, Instant now) {
  shunned_until_[relay] = now + kShunnedFor;
  ++refusals_;
}

void Scout::rest() {
  unanswered_.clear();
  rounds_ = refusals_ = 0;
  rested_ = true;
  tried_all_ = seats_only_ = false;
  next_round_ = kLongAgo;
}

}  // namespace tw::client
