#include "gateway/listing.h"

#include <gtest/gtest.h>

namespace tw::gateway {
namespace {

TEST(Lister, F726ListsAPortOnceThoughTwoRunsOfARelayHaveIt) {
  const Address address = Address::from_v4({192, 0, 2, 7}, 7000);
  const auto mesh = std::make_shared<Mesh>();
  mesh->sites = {{"paris"}};
  mesh->relays = {{.id = RelayId{1}, .address = Address::from_v4({192, 0, 2, 1}, 7000)},
                  {.id = joined_id(RelayId{2}, 1), .address = address},
                  {.id = joined_id(RelayId{3}, 1), .address = address}};
  Lister lister(mesh->relays[0].address);
  ASSERT_TRUE(lister.follow(MeshView(mesh, RelayId{1})));
  EXPECT_EQ(std::ranges::count(lister.listing().ports, address.plus_ports(1), &Listing::Port::advertised), 1);
}

}  // namespace
}  // namespace tw::gateway
