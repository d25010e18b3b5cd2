// Properties of the plan of cells, over random fleets.
#include "mesh/cells.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "mesh/scatter.h"
#include "tests/base/dice.h"

namespace tw {
namespace {

/// Sites on a plane, where a unit of length is a millisecond.
class Fleet {
 public:
  void add_site(int x_ms, int y_ms, std::size_t relays, std::size_t threads) {
    const auto site = static_cast<SiteIndex>(mesh.sites.size());
    mesh.sites.push_back({"site-" + std::to_string(site)});
    places_.emplace_back(x_ms, y_ms);
    while (relays-- > 0) add_relay(site, threads);
  }

  Relay& add_relay(SiteIndex site, std::size_t threads) {
    ++last_id_;
    return mesh.relays.emplace_back(
        Relay{.id = static_cast<RelayId>(last_id_),
              .site = site,
              .threads = static_cast<std::uint8_t>(threads),
              .address = Address::from_v4({10, 0, 0, static_cast<std::uint8_t>(last_id_)}, 7000)});
  }

  /// Revises the map as the first relay does, until it has nothing to add.
  std::shared_ptr<const Cells> plan() {
    const auto measured = [&](SiteIndex a, SiteIndex b) {
      return static_cast<int>(
          std::hypot(places_[a].first - places_[b].first, places_[a].second - places_[b].second));
    };
    const auto shared = std::make_shared<const Mesh>(mesh);
    map = map.revised(mesh, measured, map.runs).value_or(map);
    for (int revisions = 0;; ++revisions) {
      auto cells = std::make_shared<const Cells>(shared, map);
      std::optional<CellMap> next = map.revised(mesh, measured, cells->runs());
      EXPECT_LT(revisions, 8) << "the plan does not settle";
      if (!next || revisions == 8) return cells;
      map = *std::move(next);
    }
  }

  [[nodiscard]] std::vector<Peer> threads() const {
    std::vector<Peer> all;
    for (const Relay& relay : mesh.relays) {
      for (unsigned port = 1; port <= relay.threads && !relay.entry; ++port)
        all.push_back({relay.id, static_cast<PortIndex>(port)});
    }
    return all;
  }

  [[nodiscard]] std::set<std::pair<Peer, Peer>> pairs(const Cells& cells) const {
    std::set<std::pair<Peer, Peer>> all;
    for (const Peer thread : threads()) {
      for (const Peer partner : cells.partners(thread)) all.emplace(thread, partner);
    }
    return all;
  }

  /// With all sites up, and without each in turn, when cells call on their spares.
  [[nodiscard]] std::size_t most_partners(const Cells& cells) const {
    std::set<const Cell*> all;
    for (const Peer thread : threads()) all.insert(cells.of(thread).front());
    std::size_t most = 0;
    for (std::size_t lost = 0; lost <= mesh.sites.size(); ++lost) {
      std::map<Peer, std::set<Peer>> partners;
      for (const Cell* const cell : all) {
        std::vector<const Relay*> up = cell->relays;
        if (std::erase_if(up, [&](const Relay* relay) { return relay->site == lost; }) != 0 &&
            cell->spare != nullptr)
          up.push_back(cell->spare);
        for (const Relay* const relay : up) {
          std::set<Peer>& its = partners[cell->thread_at(*relay)];
          for (const Relay* const other : up) {
            if (other->site != relay->site) its.insert(cell->thread_at(*other));
          }
          most = std::max(most, its.size());
        }
      }
    }
    return most;
  }

  Mesh mesh;
  CellMap map;

 private:
  std::vector<std::pair<int, int>> places_;
  unsigned last_id_ = 0;
};

/// Up to three continents of 4 to 14 sites, which have from 16 to about 48 threads, on relays of any size.
Fleet random_fleet(Dice& dice, std::uint8_t seats = 3) {
  Fleet fleet;
  fleet.mesh.seats = seats;
  const std::size_t same_threads = dice.chance(40) ? 1 + dice.below(16) : 0;
  for (int continent = dice.below<int>(3); continent >= 0; --continent) {
    for (std::size_t sites = seats + 1 + dice.below(11); sites > 0; --sites) {
      const std::size_t threads = same_threads != 0 ? same_threads : 1 + dice.below(16);
      const int x_ms = 150 * continent + dice.below<int>(40);
      const int y_ms = dice.below<int>(40);
      fleet.add_site(x_ms, y_ms, (15 + dice.below(32)) / threads + 1, threads);
    }
  }
  return fleet;
}

void for_each_seed(std::uint64_t seeds, const std::function<void(Dice&)>& check) {
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    check(dice);
  }
}

TEST(Cells, GiveEveryThreadAWholeGroupAndOneSiteMore) {
  for_each_seed(40, [](Dice& dice) {
    Fleet fleet = random_fleet(dice, dice.chance(30) ? 5 : 3);
    const auto cells = fleet.plan();
    for (const Peer thread : fleet.threads()) {
      const Cell& cell = *cells->of(thread).front();
      const std::uint8_t lane = cell.draw_lane(dice.below(1000));
      std::set<SiteIndex> sites;
      std::set<Peer> members;
      for (const Relay* const relay : cell.relays) {
        sites.insert(relay->site);
        members.insert(cell.thread_at(*relay));
        ASSERT_EQ(relay->port_for_lane(lane), cell.thread_at(*relay).port);
      }
      if (cell.spare != nullptr) sites.insert(cell.spare->site);
      ASSERT_TRUE(members.contains(thread));
      ASSERT_GT(sites.size(), fleet.mesh.seats);
    }
  });
}

TEST(Cells, BoundPartnersBeforeAndAfterTheLossOfAnySite) {
  for_each_seed(60, [](Dice& dice) {
    Fleet fleet = random_fleet(dice);
    EXPECT_LE(fleet.most_partners(*fleet.plan()), kPartnersMax);
  });
}

TEST(Cells, DoSoWithFiveSeatsAmongEqualSites) {
  for_each_seed(30, [](Dice& dice) {
    Fleet fleet;
    fleet.mesh.seats = 5;
    const std::size_t relays = 1 + dice.below(6);
    const std::size_t threads = 1 + dice.below(8);
    for (int site = 4 + dice.below<int>(10); site >= 0; --site)
      fleet.add_site(site, dice.below<int>(40), relays, threads);
    EXPECT_LE(fleet.most_partners(*fleet.plan()), kPartnersMax);
  });
}

TEST(Cells, DoSoBesideASiteOfFiveTimesTheMean) {
  for_each_seed(40, [](Dice& dice) {
    Fleet fleet = random_fleet(dice);
    const Relay like = fleet.mesh.relays.front();
    const std::size_t relays = 5 * fleet.threads().size() / fleet.mesh.sites.size() / like.threads;
    while (std::cmp_less(std::ranges::count(fleet.mesh.relays, like.site, &Relay::site), relays))
      fleet.add_relay(like.site, like.threads);
    EXPECT_LE(fleet.most_partners(*fleet.plan()), kPartnersBesideLargeSiteMax);
  });
}

TEST(Cells, BesideALargeSiteHaveEverySiteToShareItsStandbys) {
  Fleet fleet;
  for (int site = 0; site < 8; ++site) fleet.add_site(site, 0, site == 0 ? 16 : 4, 1);
  const auto cells = fleet.plan();
  for (const Peer thread : fleet.threads()) {
    ASSERT_EQ(cells->of(thread).size(), 1);
    for (SiteIndex site = 0; site < 8; ++site) ASSERT_TRUE(cells->of(thread).front()->has_site(site));
  }
}

TEST(Cells, AmongEqualSitesHaveOneThreadOfEachAndStayOnTheirContinent) {
  Fleet fleet;
  for (int site = 0; site < 8; ++site) fleet.add_site(site / 4 * 70, site, 3, 4);
  const auto cells = fleet.plan();
  for (const Peer thread : fleet.threads()) {
    ASSERT_EQ(cells->partners(thread).size(), 3);
    for (const Peer partner : cells->partners(thread))
      EXPECT_EQ(fleet.mesh.find(partner.relay)->site / 4, fleet.mesh.find(thread.relay)->site / 4);
  }
}

TEST(Cells, BorrowWhereTheirLongestLinkStaysShortest) {
  Fleet fleet;
  fleet.mesh.seats = 5;
  for (const int x_ms : {0, 1, 59}) fleet.add_site(x_ms, 0, 1, 1);
  for (int site = 0; site < 5; ++site) fleet.add_site(-70, site, 1, 1);  // Nearer on average.
  for (int site = 0; site < 5; ++site) fleet.add_site(30, 100 + site, 1, 1);
  const auto cells = fleet.plan();
  const Cell& cell = *cells->of(fleet.threads().front()).front();
  ASSERT_EQ(cell.relays.size(), 5);
  for (const Relay* const a : cell.relays) {
    for (const Relay* const b : cell.relays) EXPECT_LT(cells->distances().between(a->site, b->site), 110);
  }
}

TEST(Cells, AreTheSameWhateverTheOrderOfSitesInTheFile) {
  for_each_seed(10, [](Dice& dice) {
    Fleet fleet = random_fleet(dice);
    const auto cells = fleet.plan();
    const auto reversed = std::make_shared<Mesh>(fleet.mesh);
    std::ranges::reverse(reversed->sites);
    for (Relay& relay : reversed->relays)
      relay.site = static_cast<SiteIndex>(reversed->sites.size() - 1 - relay.site);
    EXPECT_TRUE(fleet.pairs(*cells) == fleet.pairs(Cells(reversed, *decode<CellMap>(encode(fleet.map)))));
  });
}

TEST(Cells, MoveFewRelaysAsOthersComeAndGo) {
  for_each_seed(3, [](Dice& dice) {
    Fleet fleet;
    for (int site = 0; site < 6; ++site) fleet.add_site(site, 0, 10 + dice.below(20), 8);
    fleet.plan();
    constexpr int kChanges = 100;
    std::ptrdiff_t moves = 0;
    for (int change = 0; change < kChanges; ++change) {
      const std::vector<CellRun> before = fleet.map.runs;
      std::vector<Relay>& relays = fleet.mesh.relays;
      if (dice.chance(change < kChanges / 2 ? 80 : 20)) {
        fleet.add_relay(dice.below<SiteIndex>(6), 8);
      } else {
        relays.erase(relays.begin() + dice.below<std::ptrdiff_t>(relays.size()));
      }
      fleet.plan();
      const auto moved = std::ranges::count_if(before, [&](CellRun run) {
        return fleet.mesh.find(run.relay) != nullptr && std::ranges::count(fleet.map.runs, run) == 0;
      });
      EXPECT_LE(moved, std::ssize(before) / 10);  // The most is when cells are added or dropped.
      moves += moved;
    }
    EXPECT_LE(moves, 2 * kChanges);
  });
}

/// Eight sites of two relays, and five joined ones for the first site's second. Those die and come back
/// (F347).
class ReturningSite : public testing::Test {
 protected:
  ReturningSite() {
    for (int site = 0; site < 8; ++site) fleet.add_site(site, 0, site == 0 ? 1 : 2, 4);
    start_joined(2);
    before = others_pairs();
  }

  void start_joined(std::uint64_t life, std::uint8_t network = 0) {
    for (std::uint8_t machine = 1; machine <= 5; ++machine) {
      Relay& relay = fleet.add_relay(0, 4);
      relay.id = joined_id(RelayId{1000 + scatter(life, machine) % 1000}, life);
      relay.trunk_address = Address::from_v4({10, 1, network, machine}, 7000);
      relay.name = std::to_string(life);
      std::ranges::sort(fleet.mesh.relays, {}, &Relay::id);
      if (!before.empty()) expect_no_change();
    }
  }

  void forget(std::uint64_t life) {
    std::erase_if(fleet.mesh.relays, [&](const Relay& relay) { return relay.name == std::to_string(life); });
    expect_no_change();
  }

  void expect_no_change() {
    const auto pairs = others_pairs();
    EXPECT_TRUE(pairs == before) << pairs.size() << " pairs, where there were " << before.size();
  }

  /// The partners among the relays that never failed.
  std::set<std::pair<Peer, Peer>> others_pairs() {
    auto pairs = fleet.pairs(*fleet.plan());
    std::erase_if(pairs, [&](const auto& pair) {
      return fleet.mesh.find(pair.first.relay)->site == 0 || fleet.mesh.find(pair.second.relay)->site == 0;
    });
    return pairs;
  }

  Fleet fleet;
  std::set<std::pair<Peer, Peer>> before;
};

TEST_F(ReturningSite, ChangesNoOthersPartnersWhileItsDeadAreRemembered) {
  start_joined(3);
  const auto cells = fleet.plan();
  for (const Peer thread : fleet.threads()) EXPECT_GE(cells->partners(thread).size(), 4);
  const std::vector<CellRun> runs = fleet.map.runs;
  forget(2);
  for (const CellRun run : fleet.map.runs) EXPECT_EQ(std::ranges::count(runs, run), 1);
}

TEST_F(ReturningSite, ChangesNoOthersPartnersOnceItsDeadAreForgotten) {
  forget(2);
  start_joined(3);
}

TEST_F(ReturningSite, ChangesNoOthersPartnersFromOtherAddresses) {
  start_joined(3, 1);
}

TEST(Cells, DealEachCellFewEntryThreadsAndUseThemAll) {
  for (const auto& [entries, threads, each] : {std::tuple(1, 3, 1U), {4, 6, 1U}, {3, 16, 2U}}) {
    Fleet fleet;
    for (int site = 0; site < 4; ++site) fleet.add_site(site, 0, 3, 8);
    for (int count = 0; count < entries; ++count) fleet.add_relay(0, threads).entry = true;
    const auto cells = fleet.plan();
    Dice dice(1);
    std::map<const Cell*, std::set<std::pair<RelayId, int>>> used;
    std::set<std::pair<RelayId, int>> all;
    for (const Peer thread : fleet.threads()) {
      const Cell* const cell = cells->of(thread).front();
      for (int count = 0; count < 10; ++count) {
        MatchId match;
        std::ranges::copy(dice.bytes(match.bytes.size()), match.bytes.begin());
        match.bytes.back() = cell->draw_lane(dice.below(1000));
        const Cells::WayIn way = cells->entries(0, match, thread.relay).front();
        all.insert(*used[cell].emplace(way.relay->id, way.address.port).first);
      }
      ASSERT_LE(used[cell].size(), each);
    }
    EXPECT_EQ(all.size(), entries * threads);
  }
}

TEST(CellMap, IsNotRevisedForNoiseOrCongestion) {
  const Mesh mesh{.sites = {{"a"}, {"b"}}};
  const auto all = [](int rtt_ms) { return [rtt_ms](SiteIndex /*a*/, SiteIndex /*b*/) { return rtt_ms; }; };
  const CellMap map = *CellMap{}.revised(mesh, all(40));
  EXPECT_FALSE(map.revised(mesh, all(35)));
  EXPECT_FALSE(map.revised(mesh, all(300)));
  const CellMap shorter = *map.revised(mesh, all(20));
  EXPECT_GT(shorter.version, map.version);
  EXPECT_EQ(shorter.distances_in(mesh).between(0, 1), 20);
}

TEST(CellMap, WithTooFewDistancesIsRefused) {
  EXPECT_TRUE(decode<CellMap>(encode(CellMap{1, {7, 8, 9}, {1, 2, 3}})));
  EXPECT_FALSE(decode<CellMap>(encode(CellMap{1, {7, 8, 9}, {1, 2}})));
}

}  // namespace
}  // namespace tw
