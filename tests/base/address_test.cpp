#include "base/address.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

TEST(Address, PrintsAsItWasWritten) {
  for (const char* text : {"192.0.2.1:7000", "0.0.0.0:0", "[2001:db8::1]:65535", "[::]:1"}) {
    EXPECT_EQ(Address::parse(text).value().to_string(), text);
  }
}

TEST(Address, AMappedAddressIsItsIpv4Self) {
  const Address address = Address::from_v4({192, 0, 2, 1}, 80);
  EXPECT_EQ(Address::parse("[::ffff:192.0.2.1]:80"), address);
  EXPECT_TRUE(address.is_v4());
  EXPECT_FALSE(Address::parse("[::1]:80").value().is_v4());
  EXPECT_EQ(address.plus_ports(2).to_string(), "192.0.2.1:82");
}

TEST(Address, RefusesAllElse) {
  for (const char* text : {"", ":", ":80", "192.0.2.1", "192.0.2.1:", "192.0.2.1:65536", "192.0.2.1:-1",
                           "192.0.2.1:80x", "192.0.2:80", "192.0.2.256:80", "2001:db8::1:80", "[2001:db8::1]",
                           "[]:80", "[:80", "[192.0.2.1]:80", "example.com:80"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

}  // namespace
}  // namespace tw
