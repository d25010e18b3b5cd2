#include "net/xdp/packet.h"

#include "tests/net/port_testing.h"

namespace tw::testing {
namespace {

Bytes packet(std::string_view from, std::string_view to, ByteView payload) {
  const Address destination = *Address::parse(to);
  Bytes bytes(net::headers_bytes(destination) + payload.size());
  net::write_headers({{}, {}, *Address::parse(from), destination}, bytes);
  std::ranges::copy_backward(payload, bytes.end());
  net::finish_checksum(bytes);
  return bytes;
}

std::optional<net::Datagram> read_back(ByteSpan bytes) {
  net::Datagram datagram;
  return net::read_packet(bytes, datagram) ? std::optional(datagram) : std::nullopt;
}

constexpr std::array<std::pair<const char*, const char*>, 2> kFamilies{
    {{"192.0.2.1:5", "192.0.2.2:7001"}, {"[2001:db8::1]:5", "[2001:db8::2]:7001"}}};

TEST(Packet, EverySizeReadsBackEvenWithEthernetPadding) {
  for (const auto& [from, to] : kFamilies) {
    for (std::size_t size = 1; size <= net::kPayloadBytesMax; ++size) {
      Bytes bytes = packet(from, to, pattern(size));
      bytes.resize(bytes.size() + size % 7, 0xee);
      const std::optional<net::Datagram> read = read_back(bytes);
      ASSERT_TRUE(read);
      ASSERT_EQ(Bytes(read->bytes.begin(), read->bytes.end()), pattern(size));
      ASSERT_EQ(read->from.to_string(), from);
    }
  }
}

TEST(Packet, ATruncatedOneIsRefused) {
  for (const auto& [from, to] : kFamilies) {
    const Bytes whole = packet(from, to, pattern(40));
    for (auto end = whole.begin(); end != whole.end(); ++end) {
      Bytes cut(whole.begin(), end);
      EXPECT_FALSE(read_back(cut)) << cut.size();
    }
  }
}

TEST(Packet, AFlippedBitInTheAddressesPortsOrPayloadIsRefused) {
  for (const auto& [from, to] : kFamilies) {
    const Bytes whole = packet(from, to, pattern(41));
    const std::size_t first_covered = Address::parse(to)->is_v4() ? 14 : 22;
    for (std::size_t bit = first_covered * 8; bit < whole.size() * 8; ++bit) {
      Bytes damaged = whole;
      damaged[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
      EXPECT_FALSE(read_back(damaged)) << bit;
    }
  }
}

TEST(Packet, OnlyIpv4MayLeaveOutTheChecksum) {
  for (const auto& [from, to] : kFamilies) {
    Bytes bytes = packet(from, to, pattern(10));
    std::fill_n(bytes.end() - 12, 2, 0);
    EXPECT_EQ(read_back(bytes).has_value(), Address::parse(to)->is_v4());
  }
}

TEST(Packet, ASourceThatNoHostCanHaveIsRefused) {
  for (const char* from : {"127.0.0.1:5", "0.0.0.0:5", "224.0.0.1:5", "255.255.255.255:5", "192.0.2.2:5"}) {
    Bytes bytes = packet(from, "192.0.2.2:7001", pattern(10));
    EXPECT_FALSE(read_back(bytes)) << from;
  }
  for (const char* from : {"[::1]:5", "[::]:5", "[::ffff:127.0.0.1]:5", "[ff02::1]:5", "[2001:db8::2]:5"}) {
    Bytes bytes = packet(from, "[2001:db8::2]:7001", pattern(10));
    EXPECT_FALSE(read_back(bytes)) << from;
  }
}

}  // namespace
}  // namespace tw::testing
