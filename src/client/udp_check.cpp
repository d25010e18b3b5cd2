#include "client/udp_check.h"

#include "protocol/up.h"

namespace tw::client {
namespace {

constexpr std::size_t kCheckedLinksMax = 48;
/// The least that a relay agrees to test.
constexpr std::uint16_t kTestBytes = up::Shrink::kBytesMin + 1;

}  // namespace

UdpCheck::UdpCheck(const Ticket& ticket, const tw_transport& udp, const Secret& seed)
    : context_{Network(udp),
               Random(derive(seed, "fallback")),
               ticket.key,
               {ticket.match, kScoutPlayer, ticket.pass}} {
  if (ticket.player != kSpectatorPlayer)
    context_.hello = {ticket.match, ticket.player, ConnectionId{context_.random() | 1}};
  context_.random.fill(context_.hello.nonce);
}

void UdpCheck::greet(const Address& relay, Instant now) {
  auto link = std::ranges::find(links_, relay, &Link::address);
  if (link == links_.end()) {
    if (links_.size() == kCheckedLinksMax) links_.pop_front();
    link = links_.emplace(links_.end(), context_, next_tag_++, 0, relay);
  }
  link->greet(now);
  may_test_ = context_.hello.player != kScoutPlayer;
}

void UdpCheck::test(Link& link, Instant now) {
  link.send(encode(up::Message{up::size_test(up::Shrink::kBytesMin, kTestBytes)}), now);
  ++tests_sent_;
}

bool UdpCheck::take(ByteView datagram, Instant now) {
  const std::optional<DownHeader> header = DownHeader::peek(datagram);
  if (header ? datagram.size() != kTestBytes : datagram.size() < 2) return false;
  if (read_welcome(datagram, context_.hello, context_.key)) return true;
  const auto link = std::ranges::find(links_, datagram[1], &Link::tag);
  if (link == links_.end()) return false;
  if (!header) {
    if (link->take_welcome(datagram, now) == Link::Welcomed::kNo) return false;
    if (link->is_open() && std::exchange(may_test_, false)) test(*link, now);
    return true;
  }
  // It may be for a link of the client's that has the same tag, and decrypting would spoil it.
  Bytes copy(datagram.begin(), datagram.end());
  if (!link->take(*header, copy, now)) return false;
  tests_sent_ = 0;
  return true;
}

}  // namespace tw::client
