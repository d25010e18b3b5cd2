#include "net/xdp/packet.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <bit>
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

/// The Internet checksum's sum (RFC 1071) of at least eight bytes, not yet folded. Any word size gives it.
std::uint64_t sum(ByteView bytes) {
  static_assert(std::endian::native == std::endian::little);
  __extension__ unsigned __int128 total = 0;
  std::size_t done = 0;
  for (; done + 8 < bytes.size(); done += 8) total += load<std::uint64_t>(bytes, done);
  // The last word reaches back over bytes already counted, which spares a branch on each size of tail.
  total += load<std::uint64_t>(bytes, bytes.size() - 8) >> 8 * (done + 8 - bytes.size());
  const auto low = static_cast<std::uint64_t>(total);
  return (low & 0xffff'ffff) + (low >> 32) + static_cast<std::uint64_t>(total >> 64);
}

std::uint16_t fold(std::uint64_t total) {
  // A number plus itself rotated by half has, in its upper half, the sum of its halves and their carry.
  const auto half = static_cast<std::uint32_t>((total + std::rotl(total, 32)) >> 32);
  return static_cast<std::uint16_t>((half + std::rotl(half, 16)) >> 16);
}

std::uint16_t network_order(std::size_t value) {
  return htons(static_cast<std::uint16_t>(value));
}

std::uint64_t pseudo_header_sum(std::uint64_t addresses_sum, std::size_t udp_bytes) {
  return addresses_sum + network_order(IPPROTO_UDP) + network_order(udp_bytes);
}

bool carries_ipv4(ByteView packet) {
  return load<std::uint16_t>(packet, offsetof(ether_header, ether_type)) == htons(ETHERTYPE_IP);
}

/// What an IP header carries.
struct Carried {
  std::uint64_t addresses_sum;
  ByteSpan udp;
};

// Headers are written and never read back: a wide load has to wait for the narrow stores under it.

Carried write_ipv4(const Envelope& envelope, ByteSpan ip) {
  const auto source = load<std::uint32_t>(envelope.from.ip, 12);
  const auto destination = load<std::uint32_t>(envelope.to.ip, 12);
  const std::uint64_t addresses_sum = std::uint64_t{source} + destination;
  const std::uint16_t version_and_length = htons(0x4500);
  const std::uint16_t limit_and_protocol = htons(kHopLimit << 8 | IPPROTO_UDP);
  const std::uint64_t total =
      addresses_sum + version_and_length + network_order(ip.size()) + htons(IP_DF) + limit_and_protocol;
  store(ip, version_and_length);
  store(ip, network_order(ip.size()), offsetof(iphdr, tot_len));
  store(ip, htonl(IP_DF), offsetof(iphdr, id));
  store(ip, limit_and_protocol, offsetof(iphdr, ttl));
  store(ip, static_cast<std::uint16_t>(~fold(total)), offsetof(iphdr, check));
  store(ip, source, offsetof(iphdr, saddr));
  store(ip, destination, offsetof(iphdr, daddr));
  return {addresses_sum, ip.subspan(sizeof(iphdr))};
}

Carried write_ipv6(const Envelope& envelope, ByteSpan ip) {
  store(ip, htonl(6U << 28));
  store(ip, network_order(ip.size() - sizeof(ip6_hdr)), offsetof(ip6_hdr, ip6_plen));
  store(ip, htons(IPPROTO_UDP << 8 | kHopLimit), offsetof(ip6_hdr, ip6_nxt));
  store(ip, envelope.from.ip, offsetof(ip6_hdr, ip6_src));
  store(ip, envelope.to.ip, offsetof(ip6_hdr, ip6_dst));
  return {sum(envelope.from.ip) + sum(envelope.to.ip), ip.subspan(sizeof(ip6_hdr))};
}

// The kernel drops packets from impossible sources, and so must we: an answer to a forged 127.0.0.1 would
// reach this machine's private services. Each of these sets `from`, and gives no UDP bytes if the header is
// wrong.

Carried read_ipv4(ByteSpan ip, Address& from) {
  if (ip.size() < sizeof(iphdr)) return {};
  const std::size_t bytes = ntohs(load<std::uint16_t>(ip, offsetof(iphdr, tot_len)));
  if (bytes < sizeof(iphdr) || bytes > ip.size() || fold(sum(ip.first(sizeof(iphdr)))) != 0xffff) return {};
  const auto source = load<std::uint32_t>(ip, offsetof(iphdr, saddr));
  const auto destination = load<std::uint32_t>(ip, offsetof(iphdr, daddr));
  const std::uint32_t network = ntohl(source) >> 24;
  if (network == 0 || network == 127 || network >= 224 || source == destination) return {};
  store(from.ip, std::array<std::uint32_t, 4>{0, 0, htonl(0xffff), source});
  return {std::uint64_t{source} + destination, ip.first(bytes).subspan(sizeof(iphdr))};
}

Carried read_ipv6(ByteSpan ip, Address& from) {
  if (ip.size() < sizeof(ip6_hdr)) return {};
  const std::size_t udp_bytes = ntohs(load<std::uint16_t>(ip, offsetof(ip6_hdr, ip6_plen)));
  if (sizeof(ip6_hdr) + udp_bytes > ip.size()) return {};
  from.ip = load<decltype(Address::ip)>(ip, offsetof(ip6_hdr, ip6_src));
  // The first covers ::, ::1 and mapped IPv4 addresses.
  if (load<std::uint64_t>(from.ip) == 0 || from.ip[0] == 0xff) return {};
  if (from.ip == load<decltype(Address::ip)>(ip, offsetof(ip6_hdr, ip6_dst))) return {};
  return {sum(ip.subspan(offsetof(ip6_hdr, ip6_src), 32)), ip.subspan(sizeof(ip6_hdr), udp_bytes)};
}

bool checksum_holds(const Carried& carried, bool ipv4) {
  const auto checksum = load<std::uint16_t>(carried.udp, offsetof(udphdr, check));
  if (checksum == 0) return ipv4;  // Only IPv4 lets a sender leave it out.
  const std::uint64_t pseudo = pseudo_header_sum(carried.addresses_sum, carried.udp.size());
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
  const auto [addresses_sum, udp] = ipv4 ? write_ipv4(envelope, ip) : write_ipv6(envelope, ip);
  store(udp, htons(envelope.from.port), offsetof(udphdr, source));
  store(udp, htons(envelope.to.port), offsetof(udphdr, dest));
  store(udp, network_order(udp.size()), offsetof(udphdr, len));
  store(udp, fold(pseudo_header_sum(addresses_sum, udp.size())), offsetof(udphdr, check));
}

void finish_checksum(ByteSpan packet) {
  const ByteSpan udp =
      packet.subspan((carries_ipv4(packet) ? kIpv4HeadersBytes : kIpv6HeadersBytes) - sizeof(udphdr));
  const auto checksum = static_cast<std::uint16_t>(~fold(sum(udp)));
  store(udp, checksum == 0 ? std::uint16_t{0xffff} : checksum, offsetof(udphdr, check));
}

void spoil(ByteSpan packet) {
  store(packet, htons(kUnusedEthertype), offsetof(ether_header, ether_type));
}

decltype(Address::ip) destination_of(ByteView packet) {
  const ByteView ip = packet.subspan(sizeof(ether_header));
  if (!carries_ipv4(packet)) return load<decltype(Address::ip)>(ip, offsetof(ip6_hdr, ip6_dst));
  return std::bit_cast<decltype(Address::ip)>(
      std::array<std::uint32_t, 4>{0, 0, htonl(0xffff), load<std::uint32_t>(ip, offsetof(iphdr, daddr))});
}

bool read_packet(ByteSpan packet, Datagram& datagram) {
  if (packet.size() < sizeof(ether_header)) return false;
  const bool ipv4 = carries_ipv4(packet);
  const ByteSpan ip = packet.subspan(sizeof(ether_header));
  const Carried carried = ipv4 ? read_ipv4(ip, datagram.from) : read_ipv6(ip, datagram.from);
  const ByteSpan udp = carried.udp;
  if (udp.size() <= sizeof(udphdr) || udp.size() > sizeof(udphdr) + kPayloadBytesMax) return false;
  if (ntohs(load<std::uint16_t>(udp, offsetof(udphdr, len))) != udp.size()) return false;
  datagram.bytes = udp.subspan(sizeof(udphdr));
  datagram.from.port = ntohs(load<std::uint16_t>(udp, offsetof(udphdr, source)));
  datagram.arrival = arrival_of(packet);
  return checksum_holds(carried, ipv4);
}

}  // namespace tw::net
