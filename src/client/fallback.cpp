#include "client/fallback.h"

namespace tw::client {
namespace {

constexpr Duration kUdpProbeGap = 150ms;
// These count rounds of greetings.
constexpr unsigned kRoundsUntilBlocked = 3;
constexpr unsigned kRoundsUntilSlow = 6;
constexpr unsigned kRoundsUntilTold = 10;
constexpr unsigned kRoundsUntilTrusted = 5;
constexpr std::size_t kRelaysGreeted = 3;
/// Its channel is kept open, so that the death of a gateway costs no handshake.
constexpr std::uint32_t kSpareLane = 1;

}  // namespace

Fallback::Fallback(const Ticket& ticket, const tw_transport& udp, const Secret& seed, Dialer dialer)
    : udp_(udp),
      tunnel_(gateways_of(ticket), kSpareLane + 1, std::move(dialer)),
      key_(ticket.key),
      hello_{ticket.match, kScoutPlayer, ticket.pass} {
  Random random(derive(seed, "fallback"));
  if (ticket.player != kSpectatorPlayer) hello_ = {ticket.match, ticket.player, ConnectionId{random() | 1}};
  random.fill(hello_.nonce);
}

bool Fallback::is_blocked() const {
  return tunnelling_ || unanswered_ >= kRoundsUntilBlocked;
}

void Fallback::update(Instant now, bool is_lost) {
  updated_at_ = now;
  if (!is_lost && !tunnelling_) {
    if (unanswered_ > 0) close();
    return;
  }
  if (now >= greeted_at_ + kUdpProbeGap * (unanswered_ < kRoundsUntilSlow ? 1 : kRoundsUntilSlow)) greet();
  if (!is_blocked()) return;
  tunnel_.update(now);
  tunnelling_ = tunnel_.way_of(0) != nullptr;
  if (const std::string cause = unanswered_ >= kRoundsUntilTold ? tunnel_.trouble() : ""; cause.empty()) {
    trouble_.clear();
    told_ = false;
  } else if (!told_) {
    trouble_ = "no relay answers by UDP, and " + cause;
  }
}

void Fallback::greet() {
  greeted_at_ = updated_at_;
  if (++unanswered_ >= kRoundsUntilSlow) answered_ = 0;
  // With no gateway to turn to, there is no hurry to know.
  if (relays_.empty() || (!tunnel_.has_ways() && unanswered_ < kRoundsUntilSlow)) return;
  const Bytes greeting = write_hello(hello_, key_);
  for (const Address& relay : relays_) udp_.send(0, relay, greeting);
  tunnel_.send(kSpareLane, relays_.back(), greeting);
}

void Fallback::take_answer() {
  if (std::exchange(unanswered_, 0) > 0 && (!tunnelling_ || ++answered_ >= kRoundsUntilTrusted)) close();
}

void Fallback::close() {
  tunnel_.hang_up();
  tunnelling_ = told_ = false;
  unanswered_ = answered_ = 0;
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
    if (!arrival || buffer[0] != static_cast<std::uint8_t>(DatagramType::kWelcome)) return arrival;
    // Only a Welcome shows that UDP works both ways: frames go on for a while if the way up alone is blocked.
    if (by_udp) take_answer();
    if (ours > kRelaysGreeted || !read_welcome(buffer.first(arrival->size), hello_, key_)) return arrival;
  }
}

bool Fallback::poll(tw_event& event) {
  if (trouble_.empty() || std::exchange(told_, true)) return false;
  event = {.kind = TW_EVENT_NO_WAY_IN, .arrived_ns = updated_at_.time_since_epoch().count()};
  event.no_way_in = trouble_.c_str();
  return true;
}

}  // namespace tw::client
