#include "api/ticket_gateways.h"

#include <gmock/gmock.h>

#include "tests/api/fixtures.h"

namespace tw::api {
namespace {

/// Paris has the gateways 1 and 3, London 2, Oslo 4 and Rome 5.
class TicketGateways : public testing::Test {
 protected:
  static MeshView make_view(std::initializer_list<std::size_t> entries = {}) {
    MeshFile file = test_mesh_file();
    file.sites.insert(file.sites.end(), {"oslo", "rome"});
    for (const std::string site : {"paris", "oslo", "rome"})
      file.relays.push_back({.id = static_cast<RelayId>(file.relays.size() + 1), .site = site});
    for (RelayEntry& relay : file.relays) relay.gateway = {std::to_string(static_cast<int>(relay.id))};
    for (const std::size_t id : entries) file.relays[id - 1].entry = true;
    return *test_context(file).view();
  }

  std::string named_in(const Ticket& ticket, const std::vector<std::string>& near = {}) {
    std::string ids;
    for (const TicketGateway& gateway : with_gateways(ticket, view, near).gateways)
      ids += gateway.url.back() + gateway.site;
    return ids;
  }

  MeshView view = make_view();
};

TEST_F(TicketGateways, APlayerGetsItsNearestThatAreWellOnDifferentSites) {
  const std::vector<std::string> near{"oslo", "paris", "rome"};
  EXPECT_THAT(named_in({}, near), testing::AnyOf("4152", "4352"));
  view.relays[3].draining = true;
  EXPECT_THAT(named_in({}, near), testing::AnyOf("1523", "3521"));
  view.relays[0].up = false;
  EXPECT_EQ(named_in({}, near), "3524");
  EXPECT_EQ(named_in({.relays = {{RelayId{5}}}}).front(), '5');
}

TEST_F(TicketGateways, APingGetsEverySiteAndSpectatorsAreSpread) {
  for (const char* const site : {"paris", "2london", "4oslo", "5rome"})
    EXPECT_THAT(named_in({.player = kPingPlayer}), testing::HasSubstr(site));
  std::set<char> firsts;
  for (std::uint64_t pass = 0; pass < 100; ++pass)
    firsts.insert(named_in({.player = kSpectatorPlayer, .pass = ConnectionId{pass}}).front());
  EXPECT_EQ(firsts.size(), 5);
}

TEST_F(TicketGateways, APlayerBehindEntryRelaysGetsOnlyTheirs) {
  view = make_view({3, 4});
  EXPECT_EQ(named_in({.relays = {{RelayId{3}, std::string(TicketRelay::kEntry)}}}), "34");
  EXPECT_THAT(named_in({.player = kPingPlayer}), testing::StartsWith("3paris"));
  EXPECT_THAT(named_in({.relays = {{RelayId{2}, "london"}}}), testing::StartsWith("2"));
}

}  // namespace
}  // namespace tw::api
