#include "net/interfaces.h"

#include <gtest/gtest.h>

#include "lab/network/namespace.h"

namespace tw::lab {
namespace {

TEST(Interfaces, DifferOnlyWhereEachAddressHasOneOfItsOwn) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root";
  const NetworkNamespace machine = NetworkNamespace::make();
  machine.run(R"(
    ip link add public type veth peer name private
    ip address add 192.0.2.1/32 dev public
    ip address add 192.0.2.2/32 dev public
    ip address add 192.0.2.3/32 dev private
    ip address add 192.0.2.4/32 dev lo
  )");
  const auto differs_from_first = [&](std::uint8_t host) {
    return machine.inside([&] {
      return net::are_on_different_interfaces(Address::from_v4({192, 0, 2, 1}, 7000),
                                              Address::from_v4({192, 0, 2, host}, 7000));
    });
  };
  EXPECT_FALSE(differs_from_first(1));
  EXPECT_FALSE(differs_from_first(2));
  EXPECT_TRUE(differs_from_first(3));
  EXPECT_FALSE(differs_from_first(4)) << "a floating address";
  EXPECT_FALSE(differs_from_first(5)) << "an address behind a NAT";
}

}  // namespace
}  // namespace tw::lab
