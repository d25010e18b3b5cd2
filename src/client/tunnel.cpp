#include "client/tunnel.h"

namespace tw::client {
namespace {

/// A channel that owes an answer is probed this often. After a few, the next way is tried beside it.
constexpr Duration kChannelProbeGap = 100ms;
constexpr int kProbesBeforeDoubt = 3;
/// Between dials of one way, for each of its failures up to a few.
constexpr Duration kRedialGap = 1s;
constexpr unsigned kRedialGapsMax = 4;
/// A gateway gets this long to lead to the match, and each further one this much longer, up to a few.
constexpr Duration kGatewayTrial = 1s;
constexpr unsigned kGatewayTrialsMax = 8;
/// The rest of a longer time between updates was the game's pause.
constexpr Duration kUpdateGapCountedMax = 1s;
constexpr int kLaneLeadMax = 32;
/// Opening takes several round trips, so this is a difference of 30 ms or less in each.
constexpr Duration kOpenedMuchLater = 100ms;
constexpr std::size_t kGatewaysKnownMax = 8;
/// Of messages that are no datagrams, so that a flood of them cannot hold up the game.
constexpr unsigned kReadsPerChannelMax = 64;

/// A gateway's words end up in a game's log.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text;
}

}  // namespace

std::vector<std::string> gateways_of(const Ticket& ticket) {
  std::vector<std::string> urls(ticket.gateways.size());
  std::ranges::transform(ticket.gateways, urls.begin(), &TicketGateway::url);
  return urls;
}

Tunnel::Tunnel(const std::vector<std::string>& urls, std::uint32_t lanes, Dialer dialer, bool one_interface)
    : lanes_(std::clamp(static_cast<std::uint32_t>(urls.size()), 1U, lanes)),
      one_interface_(one_interface),
      dialer_(std::move(dialer)) {
  for (const std::string& url : urls) learn(url);
}

void Tunnel::learn(const std::string& url) {
  if (std::ranges::count(ways_, url, &Way::url) != 0) return;
  if (ways_.size() >= kGatewaysKnownMax * dialer_.carriers.size()) {
    // The oldest makes room, unless it is in use.
    const auto spent = std::ranges::find_if(ways_, [&](const Way& way) {
      return std::ranges::none_of(calls_, [&](const Call& call) { return call.way->url == way.url; });
    });
    if (spent == ways_.end()) return;
    ways_.remove_if([gone = spent->url](const Way& way) { return way.url == gone; });
  }
  for (const Carrier carrier : dialer_.carriers) {
    if (carrier == Carrier::kWebSocket || url.starts_with("wss:")) ways_.push_back({url, carrier});
  }
}

void Tunnel::update(Instant now, bool is_lost) {
  const Duration gap = std::clamp(now - std::exchange(updated_at_, now), Duration{}, kUpdateGapCountedMax);
  clock_ += std::min(gap, 2 * kChannelProbeGap);
  unserved_for_ += gap;
  calls_.remove_if([this](Call& call) { return !tend(call); });
  if (!is_lost) {
    gateways_tried_ = 0;
    for (Call& call : calls_) call.in_vain = false;
  }
  lost_for_ = is_lost && way_of(0) != nullptr ? lost_for_ + gap : Duration{};
  if (lost_for_ >= kGatewayTrial * std::min(gateways_tried_ + 1, kGatewayTrialsMax)) try_another_gateway();
  for (std::uint32_t lane = 0; lane < lanes_; ++lane) tend_lane(lane);
}

void Tunnel::try_another_gateway() {
  lost_for_ = {};
  ++gateways_tried_;
  for (Call& call : calls_) {
    if (one_interface_) call.lane = lanes_ - 1 - call.lane;
    call.in_vain = call.lane == lanes_ - 1 && call.opened_in;
  }
}

void Tunnel::tend_lane(std::uint32_t lane) {
  bool has_hope = false;
  bool is_served = false;
  bool was_in_vain = false;
  calls_.remove_if([&](const Call& call) {
    if (call.lane != lane) return false;
    if (call.opened_in && is_hopeful(call)) unserved_for_ = {};
    was_in_vain |= call.in_vain;
    if (call.in_vain) return false;
    has_hope |= is_hopeful(call);
    return std::exchange(is_served, is_served || (call.opened_in && is_hopeful(call)));
  });
  if (is_served && was_in_vain) {
    calls_.remove_if([&](const Call& call) { return call.lane == lane && call.in_vain; });
    lost_for_ = {};
  }
  if (!has_hope) dial(lane, was_in_vain);
}

void Tunnel::hang_up() {
  calls_.clear();
  for (Way& way : ways_) way = {way.url, way.carrier};
  unserved_for_ = {};
}

bool Tunnel::tend(Call& call) {
  std::string cause = call.refusal.empty() ? call.channel->failure() : call.refusal;
  if (call.channel->is_looking_up()) {
    call.addressed_at = clock_;
    if (call.way->failures == 0) unserved_for_ = {};
  }
  if (cause.empty() && clock_ >= std::max(call.owes_since, call.addressed_at) + tunnel::kOpeningMax)
    cause = kSilent;
  if (!cause.empty()) {
    call.way->cause = printable(std::move(cause));
    // A gateway also closes channels that are merely idle.
    if (!call.opened_in || !is_hopeful(call)) ++call.way->failures;
    return false;
  }
  if (clock_ >= std::max(call.owes_since, call.probed_at) + kChannelProbeGap) {
    call.channel->send(encode_into(scratch_, tunnel::Up{tunnel::Probe{}}));
    call.probed_at = clock_;
  }
  return true;
}

/// Opening takes three round trips or more.
bool Tunnel::is_hopeful(const Call& call) const {
  const Duration slack = std::min(call.opened_in.value_or(0s) / 2, kProbesBeforeDoubt * kChannelProbeGap);
  return clock_ < call.owes_since + kProbesBeforeDoubt * kChannelProbeGap + slack;
}

void Tunnel::dial(std::uint32_t lane, bool in_turn) {
  const auto rank = [&](const Way& way) {
    Instant turn = kLongAgo;
    for (const Way& other : ways_) {
      if (in_turn && other.url == way.url) turn = std::max(turn, other.dialed_at);
    }
    return std::pair{turn, way.failures};
  };
  Way* best = nullptr;
  for (Way& way : ways_) {
    const auto rules_out = [&](const Call& call) {
      return call.way == &way || ((call.lane != lane || call.in_vain) && call.way->url == way.url);
    };
    if (clock_ >= way.dialed_at + std::clamp(way.failures, 1U, kRedialGapsMax) * kRedialGap &&
        std::ranges::none_of(calls_, rules_out) && (best == nullptr || rank(way) < rank(*best)))
      best = &way;
  }
  if (best == nullptr) return;
  best->dialed_at = clock_;
  calls_.push_back(
      {.channel = dialer_.dial(best->url, best->carrier), .way = best, .lane = lane, .owes_since = clock_});
}

const Tunnel::Call* Tunnel::best_call(std::uint32_t lane) const {
  const auto rank = [&](const Call& call) {
    return std::tuple{!call.opened_in, !is_hopeful(call), call.lane != lane};
  };
  const auto best = std::ranges::min_element(calls_, {}, rank);
  return best != calls_.end() && best->opened_in ? &*best : nullptr;
}

const Tunnel::Way* Tunnel::way_of(std::uint32_t lane) const {
  const Call* const call = best_call(lane);
  return call == nullptr ? nullptr : call->way;
}

void Tunnel::send(std::uint32_t lane, const Address& to, ByteView datagram) {
  first_lanes_lead_ = std::clamp(first_lanes_lead_ + (lane == 0 ? 1 : -1), -kLaneLeadMax, kLaneLeadMax);
  auto* const call = const_cast<Call*>(best_call(lane));
  if (call == nullptr) return;
  call->channel->send(
      encode_into(scratch_, tunnel::Up{tunnel::ToRelay{tunnel::destination_of(to), datagram}}));
  call->owes_since = std::min(call->owes_since, clock_);
}

/// The lane that carries the play keeps a channel that it has borrowed, unless its new one is about as near.
void Tunnel::open(Call& call) {
  auto* const borrowed = const_cast<Call*>(best_call(call.lane));
  call.opened_in = clock_ - call.way->dialed_at;
  const bool carries_the_play = (call.lane == 0) == (first_lanes_lead_ >= 0);
  if (carries_the_play && borrowed != nullptr && is_hopeful(*borrowed) && !borrowed->in_vain &&
      *call.opened_in > *borrowed->opened_in + kOpenedMuchLater)
    std::swap(call.lane, borrowed->lane);
}

std::optional<Socket::Arrival> Tunnel::receive(ByteSpan buffer) {
  std::array<std::uint8_t, tunnel::kMessageBytesMax> bytes;
  for (Call& call : calls_) {
    for (unsigned reads = 0; reads < kReadsPerChannelMax; ++reads) {
      std::optional<Socket::Arrival> arrival = call.channel->receive(bytes);
      if (!arrival) break;
      const auto message = decode<tunnel::Down>(ByteView{bytes}.first(arrival->size));
      if (!message) continue;
      if (const auto* const refusal = std::get_if<tunnel::Refusal>(&*message)) {
        call.refusal = "refused, since " + refusal->why;
        continue;
      }
      if (!call.opened_in) open(call);
      call.owes_since = kNever;
      call.way->failures = 0;
      if (const auto* const offer = std::get_if<tunnel::Offer>(&*message)) {
        for (const std::string& url : offer->urls) {
          if (url.starts_with("wss://") || call.way->url.starts_with("ws://")) learn(printable(url));
        }
        continue;
      }
      const ByteView datagram = std::get<tunnel::FromRelay>(*message).datagram;
      arrival->size = static_cast<std::uint32_t>(std::min(datagram.size(), buffer.size()));
      copy_bytes(datagram.first(arrival->size), buffer.data());
      return arrival;
    }
  }
  return std::nullopt;
}

std::string Tunnel::trouble() const {
  if (dialer_.carriers.empty()) return "this library was built without WebSocket";
  if (ways_.empty()) return "the ticket names no gateway that this client can use";
  if (way_of(0) != nullptr) return "";
  // By then the first to be dialed have had all their time.
  const bool is_overdue = unserved_for_ >= tunnel::kOpeningMax + kRedialGap;
  if (!is_overdue && std::ranges::count(ways_, 0U, &Way::failures) != 0) return "";
  const auto tells = [](const Way& way) {
    return std::tuple{way.cause.starts_with("refused"), way.failures > 0, way.carrier};
  };
  const Way& telling = *std::ranges::max_element(ways_, {}, tells);
  return "no gateway lets this client in; " + telling.url + ": " + telling.cause;
}

}  // namespace tw::client
