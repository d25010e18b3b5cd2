// Admission's books for entry relays, held against the tickets that players get.
#include "control/admission/entry_room.h"

#include <map>
#include <random>

#include "control/admission/entries.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

using testing::DoubleNear;
using testing::Pair;
using testing::UnorderedElementsAre;

/// The sites lie on a line. Only Frankfurt is large, and only Madrid is far.
class EntryRoom : public testing::Test {
 protected:
  EntryRoom() {
    const std::map<std::string, int> at_ms{
        {"frankfurt", 0}, {"paris", 8}, {"amsterdam", -10}, {"london", 20}, {"madrid", 90}};
    view.site_rtt_ms.clear();
    for (const Site& from : view.mesh->sites) {
      for (const Site& to : view.mesh->sites)
        view.site_rtt_ms.push_back(
            static_cast<std::uint16_t>(std::abs(at_ms.at(from.name) - at_ms.at(to.name))));
    }
  }

  void set(const std::string& site, std::uint16_t busy_permille, bool up = true) {
    for (const Relay& relay : view.mesh->relays) {
      if (!relay.entry || world.site_of(relay.id) != site) continue;
      RelayCondition& condition = view.relays[view.mesh->index_of(relay)];
      condition.load.busy_permille = busy_permille;
      condition.up = up;
    }
  }

  /// The share of such tickets that has each site as its second.
  std::map<std::string, double> second_ways(const control::EntryWish& wish) {
    constexpr int kTickets = 4000;
    std::map<std::string, double> shares;
    for (int count = 0; count < kTickets; ++count) {
      Ticket ticket;
      std::mt19937 random(count);
      for (std::uint8_t& byte : ticket.match.bytes) byte = static_cast<std::uint8_t>(random());
      control::lead_through_entries(ticket, wish, view);
      shares[world.site_of(ticket.relays.at(1).relay)] += 1.0 / kTickets;
    }
    return shares;
  }

  /// Has the first entry relay of a site tell of so many links, whose players come in at `used`.
  void link(const std::string& site, const std::string& used, std::uint32_t players) {
    view.relays[view.mesh->index_of(entry_at(site))].load.linked.push_back({entry_at(used).id, players});
  }

  const Relay& entry_at(const std::string& site) {
    return *std::ranges::find_if(view.mesh->relays, [&](const Relay& relay) {
      return relay.entry && world.site_of(relay.id) == site;
    });
  }

  /// Makes a site as busy as admission lets it be, and returns how busy that is.
  double fill(const std::string& site) {
    std::uint16_t permille = 0;
    while (permille < 1000 && control::entries_have_room({site}, view)) set(site, ++permille);
    return permille / 1000.0;
  }

  World world{{{"frankfurt", 1, 1, 6},
               {"paris", 1, 1, 1},
               {"amsterdam", 1, 1, 2},
               {"london", 1, 1, 1},
               {"madrid", 1, 1, 1}}};
  MeshView view{std::make_shared<const Mesh>(world.mesh()), world.any()};
  control::EntryWish in_frankfurt{.named = {"frankfurt"}, .near = {"frankfurt", "paris", "amsterdam"}};
};

TEST_F(EntryRoom, ALargeSitesSecondWaysAreDealtByThreadsWithinItsRegion) {
  for (const control::EntryWish& wish : {in_frankfurt, control::EntryWish{.named = {"frankfurt"}}}) {
    EXPECT_THAT(second_ways(wish), UnorderedElementsAre(Pair("paris", DoubleNear(0.25, 0.02)),
                                                        Pair("amsterdam", DoubleNear(0.5, 0.02)),
                                                        Pair("london", DoubleNear(0.25, 0.02))));
  }
  set("amsterdam", 0, false);
  EXPECT_THAT(second_ways(in_frankfurt), UnorderedElementsAre(Pair("paris", DoubleNear(0.5, 0.02)),
                                                              Pair("london", DoubleNear(0.5, 0.02))));
}

TEST_F(EntryRoom, ALargeSiteFillsUntilItsTicketsWouldFillAnyHeir) {
  std::map<std::string, double> shares = second_ways(in_frankfurt);
  for (const auto& [heir, threads] : {std::pair{"paris", 1}, {"amsterdam", 2}, {"london", 1}}) {
    set(heir, 500);
    EXPECT_NEAR(0.5 + shares[heir] * 6 * fill("frankfurt") / threads, 0.9, 0.03) << heir;
    set(heir, 0);
    set("frankfurt", 0);
  }
}

TEST_F(EntryRoom, EachHeirKeepsRoomForTheTicketsThatNameIt) {
  std::map<std::string, double> shares = second_ways(in_frankfurt);
  set("frankfurt", 250);
  for (const auto& [heir, threads] : {std::pair{"paris", 1}, {"amsterdam", 2}, {"london", 1}}) {
    EXPECT_NEAR(fill(heir) + shares[heir] * 6 * 0.25 / threads, 0.9, 0.03) << heir;
    set(heir, 0);
  }
}

TEST_F(EntryRoom, NearestMeansTheTwoNearestSitesAndRoomIsKeptThere) {
  for (const control::EntryWish& wish :
       {control::EntryWish{.near = in_frankfurt.near}, control::EntryWish{.named = {"frankfurt", "paris"}}})
    EXPECT_NEAR(second_ways(wish)["paris"], 1, 0.001);
  link("frankfurt", "frankfurt", 1000);
  link("paris", "frankfurt", 1000);
  EXPECT_NEAR(6 * fill("frankfurt"), 0.9, 0.01);
  set("frankfurt", 100);
  EXPECT_NEAR(6 * 0.1 + fill("paris"), 0.9, 0.01);
}

TEST_F(EntryRoom, F375RoomIsKeptForAnyMixOfNamedAndDealtSecondWays) {
  const std::map<std::string, double> dealt = second_ways(in_frankfurt);
  const std::map<std::string, double> threads{{"paris", 1}, {"amsterdam", 2}, {"london", 1}};
  for (const double named : {0.1, 0.5, 0.9}) {
    for (const auto& [second, its_threads] : threads) {
      for (RelayCondition& condition : view.relays) condition.load = {};
      std::map<std::string, double> shares{{second, named}};
      for (const auto& [heir, share] : dealt) shares[heir] += (1 - named) * share;
      link("frankfurt", "frankfurt", 1000);
      for (const auto& [heir, share] : shares)
        link(heir, "frankfurt", static_cast<std::uint32_t>(1000 * share));
      const double cores = 6 * fill("frankfurt");
      double busiest = 0;
      for (const auto& [heir, share] : shares) busiest = std::max(busiest, share * cores / threads.at(heir));
      EXPECT_NEAR(busiest, 0.9, 0.01) << named << " name " << second;
    }
  }
}

TEST_F(EntryRoom, PlayersWithNoSecondLinkAreBookedAllTheSame) {
  link("frankfurt", "frankfurt", 1000);
  link("paris", "frankfurt", 200);
  EXPECT_NEAR((0.2 + 0.8 / 4) * 6 * fill("frankfurt"), 0.9, 0.01);
}

TEST_F(EntryRoom, RoomIsKeptAtTheSecondNearestSiteOfASmallSitesPlayers) {
  bool linked = false;
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    const std::string site = world.site_of(relay);
    if (!world.mesh().find(relay)->entry || (site != "london" && site != "madrid")) return;
    load.busy = 0.6;
    if (linked) load.linked[entry_at("london").id] = 1000;
  };
  const auto enters = [&](const std::string& site) {
    world.run_for(3s);
    request::Create lobby = world.lobby_in(site);
    lobby.entry_sites = {site};
    return is<reply::Created>(world.ask(world.any(), lobby));
  };
  EXPECT_TRUE(enters("london")) << "its nearest neighbour has room";
  linked = true;
  EXPECT_FALSE(enters("london"));
}

TEST_F(EntryRoom, AnHeirInheritsWorkButNotAnotherMachinesWaitsForACore) {
  double work = 0.1;
  double waiting = 0.5;
  double waking = 0;
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    const std::string site = world.site_of(relay);
    if (!world.mesh().find(relay)->entry || (site != "london" && site != "paris")) return;
    load.busy = work + waiting;
    load.waiting = waiting;
    load.waking = waking;
  };
  const auto enters = [&] {
    world.run_for(3s);
    request::Create lobby = world.lobby_in("london");
    lobby.entry_sites = {"london"};
    return is<reply::Created>(world.ask(world.any(), lobby));
  };
  EXPECT_TRUE(enters());
  work = waiting = 0.28;
  EXPECT_FALSE(enters()) << "half a core cannot do the work of both";
  waking = waiting;
  EXPECT_TRUE(enters()) << "F1690: it would not wake more often with more work";
  work = 0.45;
  EXPECT_FALSE(enters());
}

TEST_F(EntryRoom, F1691AnAilingEntryRelayCountsAsLostAndNotAsFull) {
  for (const std::string site : {"paris", "amsterdam"}) {
    RelayLoad& load = view.relays[view.mesh->index_of(entry_at(site))].load;
    load.busy_permille = 1000;
    load.waiting_permille = 700;
    load.symptoms.ailment = Ailment::kStalls;
  }
  set("frankfurt", 100);
  for (const std::string site : {"frankfurt", "paris", "amsterdam", "london"})
    EXPECT_TRUE(control::entries_have_room({site}, view)) << site;
  EXPECT_NEAR(6 * fill("frankfurt"), 2 * 0.9, 0.01) << "two sound threads are left to inherit";
}

}  // namespace
}  // namespace tw::test
