#include "client/fallback.h"

namespace tw::client {
namespace {

constexpr Duration kUdpProbeGap = 150ms;
constexpr Duration kToldAfter = 4s;
// These count rounds of greetings.
constexpr unsigned kRoundsUntilBlocked = 3;
constexpr unsigned kRoundsUntilSlow = 6;
constexpr unsigned kRoundsUntilTrusted = 5;
constexpr unsigned kTestsUntilTooNarrow = 10;
/// Of a test that passes, the answer may come after the next has left.
constexpr unsigned kTestsOnTheirWay = 2;
constexpr std::size_t kRelaysGreeted = 3;
/// A spectator keeps its channel open, so that the death of a gateway costs no handshake.
constexpr std::uint32_t kSpareLane = 1;

}  // namespace

Fallback::Fallback(const Ticket& ticket, const tw_transport& udp, const Secret& seed, Dialer dialer)
    : udp_(udp),
      is_spectator_(ticket.player == kSpectatorPlayer),
      tunnel_(gateways_of(ticket), TW_INTERFACES_MAX, std::move(dialer), is_spectator_),
      check_(ticket, udp, seed) {}

bool Fallback::is_blocked() const {
  return tunnelling_ || unanswered_ >= kRoundsUntilBlocked || is_too_narrow();
}

bool Fallback::is_too_narrow() const {
  return is_starved_ || check_.tests_sent() >= kTestsUntilTooNarrow;
}

void Fallback::update(Instant now, bool is_lost) {
  updated_at_ = now;
  if (!is_lost && !is_starved_ && !tunnelling_) {
    if (unanswered_ > 0 || blocked_at_ != kNever) close();
    return;
  }
  const bool is_slow = unanswered_ >= kRoundsUntilSlow || is_too_narrow();
  if (now >= greeted_at_ + kUdpProbeGap * (is_slow ? kRoundsUntilSlow : 1)) greet();
  if (!is_blocked()) return;
  blocked_at_ = std::min(blocked_at_, now);
  tunnel_.update(now, is_lost);
  tunnelling_ = tunnel_.way_of(0) != nullptr;
  const bool fails = unanswered_ >= kRoundsUntilBlocked || is_too_narrow();
  if (const std::string cause = fails && now >= blocked_at_ + kToldAfter ? tunnel_.trouble() : "";
      cause.empty()) {
    trouble_.clear();
    told_ = false;
  } else if (!told_) {
    trouble_ = (unanswered_ >= kRoundsUntilBlocked ? "no relay answers by UDP, and "
                                                   : "only the smallest UDP datagrams get through, and ") +
               cause;
  }
}

void Fallback::greet() {
  greeted_at_ = updated_at_;
  if (++unanswered_ >= kRoundsUntilSlow) answered_ = 0;
  // With no gateway to turn to, there is no hurry to know.
  if (relays_.empty() || (!tunnel_.has_ways() && unanswered_ < kRoundsUntilSlow)) return;
  for (const Address& relay : relays_) check_.greet(relay, updated_at_);
  if (is_spectator_) tunnel_.send(kSpareLane, relays_.back(), check_.idle_greeting());
}

void Fallback::take_answer() {
  if (std::exchange(unanswered_, 0) == 0 || is_too_narrow()) return;
  if (!tunnelling_ || (++answered_ >= kRoundsUntilTrusted && check_.tests_sent() <= kTestsOnTheirWay))
    close();
}

void Fallback::close() {
  tunnel_.hang_up();
  tunnelling_ = told_ = false;
  unanswered_ = answered_ = 0;
  blocked_at_ = kNever;
  trouble_.clear();
}

void Fallback::send(std::uint32_t via, const Address& to, ByteView datagram) {
  if (relays_.empty() || relays_.back() != to) {
    if (std::erase(relays_, to) == 0 && relays_.size() == kRelaysGreeted) relays_.erase(relays_.begin());
    relays_.push_back(to);
  }
  if (tunnelling_) return tunnel_.send(via, to, datagram);
  udp_.send(via, to, datagram);
}

std::optional<Socket::Arrival> Fallback::receive(ByteSpan buffer) {
  for (std::size_t ours = 0;; ++ours) {
    const std::optional<Socket::Arrival> by_udp = udp_.receive(buffer);
    const std::optional<Socket::Arrival> arrival = by_udp || !is_blocked() ? by_udp : tunnel_.receive(buffer);
    if (!arrival) return std::nullopt;
    const bool is_ours = check_.take(buffer.first(arrival->size), updated_at_);
    // Only a Welcome shows that UDP works both ways: frames go on for a while if the way up alone is blocked.
    if (by_udp && buffer[0] == static_cast<std::uint8_t>(DatagramType::kWelcome)) take_answer();
    if (!is_ours || ours > kRelaysGreeted) return arrival;
  }
}

bool Fallback::poll(tw_event& event) {
  if (trouble_.empty() || std::exchange(told_, true)) return false;
  event = {.kind = TW_EVENT_NO_WAY_IN, .arrived_ns = updated_at_.time_since_epoch().count()};
  event.no_way_in = trouble_.c_str();
  return true;
}

}  // namespace tw::client
