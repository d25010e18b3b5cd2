#include "net/xdp/packet.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <cstring>

namespace tw::net {
namespace {

constexpr std::uint8_t kHopLimit = 64;
/// Set aside by IEEE 802 for local experiments.
constexpr std::uint16_t kUnusedEthertype = 0x88b5;

template <class Value>
Value load(ByteView bytes, std::size_t offset = 0) {
  Value value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

template <class Value>
void store(ByteSpan bytes, const Value& value, std::size_t offset = 0) {
  std::memcpy(bytes.data() + offset, &value, sizeof value);
}

/// The Internet checksum's sum (RFC 1071), not yet folded. It works in either byte order and any word size.
std::uint64_t sum(ByteView bytes) {
  std::uint64_t total = 0;
  const std::size_t words = bytes.size() / 4;
  for (std::size_t word = 0; word < words; ++word) total += load<std::uint32_t>(bytes, 4 * word);
  if ((bytes.size() & 2) != 0) total += load<std::uint16_t>(bytes, 4 * words);
  if ((bytes.size() & 1) != 0) total += bytes.back();
  return total;
}

std::uint16_t fold(std::uint64_t total) {
  while (total > 0xffff) total = (total & 0xffff) + (total >> 16);
  return static_cast<std::uint16_t>(total);
}

std::uint16_t network_order(std::size_t value) {
  return htons(static_cast<std::uint16_t>(value));
}

/// `addresses` are the source and the destination, which both IP headers end with.
std::uint64_t pseudo_header_sum(ByteView addresses, std::size_t udp_bytes) {
  return sum(addresses) + network_order(IPPROTO_UDP) + network_order(udp_bytes);
}

/// What the IP header says: where the UDP header starts and the packet ends, and who sent it.
struct Carried {
  ByteView addresses;
  ByteSpan udp;
  Address from;
};

Carried write_ipv4(const Envelope& envelope, ByteSpan ip) {
  iphdr header{.ihl = 5,
               .version = 4,
               .tot_len = network_order(ip.size()),
               .frag_off = htons(IP_DF),
               .ttl = kHopLimit,
               .protocol = IPPROTO_UDP,
               .saddr = load<std::uint32_t>(envelope.from.ip, 12),
               .daddr = load<std::uint32_t>(envelope.to.ip, 12)};
  store(ip, header);
  store(ip, static_cast<std::uint16_t>(~fold(sum(ip.first(sizeof header)))), offsetof(iphdr, check));
  return {ip.subspan(offsetof(iphdr, saddr), 8), ip.subspan(sizeof header)};
}

Carried write_ipv6(const Envelope& envelope, ByteSpan ip) {
  ip6_hdr header{};
  header.ip6_vfc = 6 << 4;
  header.ip6_plen = network_order(ip.size() - sizeof header);
  header.ip6_nxt = IPPROTO_UDP;
  header.ip6_hlim = kHopLimit;
  header.ip6_src = load<in6_addr>(envelope.from.ip);
  header.ip6_dst = load<in6_addr>(envelope.to.ip);
  store(ip, header);
  return {ip.subspan(offsetof(ip6_hdr, ip6_src), 32), ip.subspan(sizeof header)};
}

// The kernel drops packets from impossible sources, and so must we: an answer to a forged 127.0.0.1 would
// reach this machine's private services.

std::optional<Carried> read_ipv4(ByteSpan ip) {
  if (ip.size() < sizeof(iphdr)) return std::nullopt;
  const auto header = load<iphdr>(ip);
  const std::size_t bytes = ntohs(header.tot_len);
  if (bytes < sizeof header || bytes > ip.size()) return std::nullopt;
  if (fold(sum(ip.first(sizeof header))) != 0xffff) return std::nullopt;
  const auto source = load<std::array<std::uint8_t, 4>>(ip, offsetof(iphdr, saddr));
  if (source[0] == 0 || source[0] == 127 || source[0] >= 224 || header.saddr == header.daddr)
    return std::nullopt;
  return Carried{ip.subspan(offsetof(iphdr, saddr), 8), ip.first(bytes).subspan(sizeof header),
                 Address::from_v4(source, 0)};
}

std::optional<Carried> read_ipv6(ByteSpan ip) {
  if (ip.size() < sizeof(ip6_hdr)) return std::nullopt;
  const auto header = load<ip6_hdr>(ip);
  const std::size_t udp_bytes = ntohs(header.ip6_plen);
  if (sizeof header + udp_bytes > ip.size()) return std::nullopt;
  const Address from{load<decltype(Address::ip)>(ip, offsetof(ip6_hdr, ip6_src))};
  // The first covers ::, ::1 and mapped IPv4 addresses.
  if (load<std::uint64_t>(from.ip) == 0 || from.ip[0] == 0xff) return std::nullopt;
  if (from.ip == load<decltype(Address::ip)>(ip, offsetof(ip6_hdr, ip6_dst))) return std::nullopt;
  return Carried{ip.subspan(offsetof(ip6_hdr, ip6_src), 32), ip.subspan(sizeof header, udp_bytes), from};
}

bool checksum_holds(const Carried& carried, std::uint16_t checksum, bool ipv4) {
  if (checksum == 0) return ipv4;  // Only IPv4 lets a sender leave it out.
  const std::uint64_t pseudo = pseudo_header_sum(carried.addresses, carried.udp.size());
  // A sender on the same machine (veth, virtio) leaves the rest of the sum to a card that it never meets.
  return checksum == fold(pseudo) || fold(pseudo + sum(carried.udp)) == 0xffff;
}

}  // namespace

void write_headers(const Envelope& envelope, ByteSpan packet) {
  const bool ipv4 = envelope.to.is_v4();
  store(packet, envelope.to_mac, offsetof(ether_header, ether_dhost));
  store(packet, envelope.from_mac, offsetof(ether_header, ether_shost));
  store(packet, network_order(ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6), offsetof(ether_header, ether_type));
  const ByteSpan ip = packet.subspan(sizeof(ether_header));
  const Carried carried = ipv4 ? write_ipv4(envelope, ip) : write_ipv6(envelope, ip);

  udphdr udp{};
  udp.source = htons(envelope.from.port);
  udp.dest = htons(envelope.to.port);
  udp.len = network_order(carried.udp.size());
  store(carried.udp, udp);
  const auto checksum = static_cast<std::uint16_t>(
      ~fold(pseudo_header_sum(carried.addresses, carried.udp.size()) + sum(carried.udp)));
  store(carried.udp, checksum == 0 ? std::uint16_t{0xffff} : checksum, offsetof(udphdr, check));
}

void spoil(ByteSpan packet) {
  store(packet, htons(kUnusedEthertype), offsetof(ether_header, ether_type));
}

std::optional<Datagram> read_packet(ByteSpan packet) {
  if (packet.size() < sizeof(ether_header)) return std::nullopt;
  const bool ipv4 = load<std::uint16_t>(packet, offsetof(ether_header, ether_type)) == htons(ETHERTYPE_IP);
  const ByteSpan ip = packet.subspan(sizeof(ether_header));
  std::optional<Carried> carried = ipv4 ? read_ipv4(ip) : read_ipv6(ip);
  if (!carried || carried->udp.size() <= sizeof(udphdr)) return std::nullopt;

  const auto udp = load<udphdr>(carried->udp);
  const ByteSpan payload = carried->udp.subspan(sizeof udp);
  if (ntohs(udp.len) != carried->udp.size() || payload.size() > kPayloadBytesMax) return std::nullopt;
  if (!checksum_holds(*carried, udp.check, ipv4)) return std::nullopt;
  carried->from.port = ntohs(udp.source);
  return Datagram{payload, carried->from, Instant{Duration{load<std::int64_t>(packet)}}};
}

}  // namespace tw::net
