// Meshes of several cells, with every trunk watched. Which threads talk is read off the wire, so it covers
// seats, handoffs, couriers and forwarded players alike.
#include <set>

#include "control/admission/entries.h"
#include "lab/sim/lines.h"
#include "lab/sim/storm.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Two regions of four sites, 80 ms apart. A site has two relays of two threads, so a region has four cells.
Layout two_regions(std::uint8_t entries) {
  Layout layout = prop_region({}, 4);
  for (Layout::Site& site : layout.sites)
    site = {site.place, static_cast<std::uint8_t>(2 + entries), 2, entries};
  for (const Layout::Site& near : std::vector(layout.sites))
    layout.sites.push_back({{near.place.x + 80, near.place.y}, 2, 2});
  return layout;
}

/// Tells of each datagram from one shard to another.
void watch_shards(World& world, std::function<void(Peer from, Peer to)> note) {
  const auto shard_at = [&world](const Address& address) -> std::optional<Peer> {
    if (node_of(address) >= world.machines.size()) return std::nullopt;
    const Relay& relay = world.mesh->relays[node_of(address)];
    const auto port = static_cast<PortIndex>(address.port - relay.address.port);
    return port != kControlPort ? std::optional(Peer{relay.id, port}) : std::nullopt;
  };
  world.network.on_send = [shard_at, tell = std::move(note),
                           tap = world.network.on_send](const Datagram& datagram) {
    tap(datagram);
    const std::optional<Peer> from = shard_at(datagram.from);
    if (const std::optional<Peer> to = shard_at(datagram.to); from && to) tell(*from, *to);
  };
}

/// Matches of one player, four to a site, all in the first region.
class WatchedTrunks : public Stage {
 public:
  explicit WatchedTrunks(std::uint8_t entries) : Stage(two_regions(entries)) {
    run_for(2s);
    for (int count = 0; count < 16; ++count) {
      request::Create request = lobby(1);
      const std::string site = mesh->sites[count % 4].name;
      request.players[0].rtt_ms = {{site, 5}};
      reply::Created created = create(request);
      if (entries > 0)
        control::lead_through_entries(created.tickets[0], {.named = {site}}, *machines[0]->view());
      guests.emplace_back(*this, created.tickets[0], Visitor::Line{layout.sites[count % 4].place});
      matches.push_back(created.match);
    }
    run_for(1s);
    watch_shards(*this, [this](Peer from, Peer to) { peers_[from].insert(to); });
    on_report = [this](Node /*relay*/, const Report& report) {
      const auto* const leading = std::get_if<report::Leading>(&report);
      if (leading == nullptr) return;
      const Whereabouts& where = leading->whereabouts;
      for (const RelayId id : where.seats)
        seated_with_[{id, mesh->find(id)->port_for(where.match)}].insert(where.seats.begin(),
                                                                         where.seats.end());
    };
  }

  /// The most relays with which one thread has ever shared a match.
  [[nodiscard]] std::size_t most_partners() const {
    std::size_t most = 0;
    for (const auto& [thread, relays] : seated_with_) most = std::max(most, relays.size() - 1);
    return most;
  }

  /// The most threads, of entry relays or of the others, that one thread with seats has ever written to.
  [[nodiscard]] std::ptrdiff_t most_peers(bool entry) const {
    std::ptrdiff_t most = 0;
    for (const auto& [thread, peers] : peers_) {
      if (mesh->find(thread.relay)->entry) continue;
      most = std::max(
          most, std::ranges::count(peers, entry, [&](Peer peer) { return mesh->find(peer.relay)->entry; }));
    }
    return most;
  }

  /// Whether the thread that leads the match has ever written to that relay, or is its own.
  bool is_beside(const MatchId& match, RelayId relay) {
    const Relay& leader = mesh->relays[seat(match, 0)];
    return leader.id == relay ||
           std::ranges::count(peers_[{leader.id, leader.port_for(match)}], relay, &Peer::relay) != 0;
  }

  std::vector<MatchId> matches;

 private:
  std::map<Peer, std::set<Peer>> peers_;
  std::map<Peer, std::set<RelayId>> seated_with_;
};

struct CellFault {
  const char* name;
  void (*strike)(WatchedTrunks& stage, Node relay);
  /// Players who wait for long, and a relay that hears none of its cell, also try the cell's outsiders.
  std::ptrdiff_t peers_max = 3;

  friend std::ostream& operator<<(std::ostream& out, const CellFault& fault) { return out << fault.name; }
};

constexpr std::array kCellFaults{
    CellFault{"Pause", [](WatchedTrunks& stage, Node relay) { fault::pause(stage, relay, 2s); }},
    CellFault{"Crash", [](WatchedTrunks& stage, Node relay) { fault::crash(stage, relay, 2s); }},
    CellFault{"Drain", [](WatchedTrunks& stage, Node relay) { fault::drain(stage, relay, 2s); }},
    CellFault{"CutTrunk", [](WatchedTrunks& stage,
                             Node relay) { fault::cut(stage, relay, stage.seat(stage.matches[0], 1), 2s); }},
    CellFault{"Loss",
              [](WatchedTrunks& stage, Node relay) {
                fault::degrade(stage, relay, {.jitter = 100ms, .loss_pct = 40}, 2s);
              }},
    CellFault{"FullLink",
              [](WatchedTrunks& stage, Node relay) {
                fault::throttle(stage, relay, {200e3, 500ms}, 3s);
              },
              7},
    CellFault{"Starvation",
              [](WatchedTrunks& stage, Node relay) {
                fault::starve(stage, relay, {2ms, 100ms}, 2s);
              },
              7},
    CellFault{"Isolation", [](WatchedTrunks& stage, Node relay) { fault::isolate(stage, relay, 2s); }, 7},
};

class AFaultInACell : public testing::TestWithParam<std::tuple<CellFault, bool>> {};

TEST_P(AFaultInACell, GainsNoThreadAPeerAndDisturbsNoOtherCell) {
  const auto& [fault, entries] = GetParam();
  WatchedTrunks stage(entries ? 1 : 0);
  const auto epoch_of = [&](const MatchId& match) { return stage.roll(match).newest().epoch; };
  std::vector<Epoch> epochs;
  std::ranges::transform(stage.matches, std::back_inserter(epochs), epoch_of);
  const Node victim = stage.seat(stage.matches[0], 0);

  fault.strike(stage, victim);
  stage.longest_wait_ms(5s);

  EXPECT_LE(stage.most_peers(false), fault.peers_max);
  EXPECT_EQ(stage.most_partners(), 3);
  EXPECT_LE(stage.most_peers(true), 4);
  std::size_t bystanders = 0;
  for (std::size_t index = 0; index < stage.matches.size(); ++index) {
    if (stage.is_beside(stage.matches[index], stage.mesh->relays[victim].id)) continue;
    ++bystanders;
    EXPECT_EQ(epoch_of(stage.matches[index]), epochs[index]);
    EXPECT_LT(stage.guests[index].longest_wait(), 100ms);
  }
  EXPECT_GE(bystanders, 3);
  EXPECT_LT(stage.longest_wait_ms(500ms), 100);
}

INSTANTIATE_TEST_SUITE_P(, AFaultInACell, testing::Combine(testing::ValuesIn(kCellFaults), testing::Bool()),
                         [](const auto& each) {
                           return std::string(std::get<0>(each.param).name) +
                                  (std::get<1>(each.param) ? "BehindEntries" : "");
                         });

/// Six audited matches, on relays of one to three threads.
class UnequalCells : public Story {
 public:
  explicit UnequalCells(std::uint64_t seed) : Story(draw_threads(lab::Dice(seed)), seed) {
    run_for(1s);
    for (std::size_t count = 0; count < 6; ++count) host({.entrants = {{layout.sites[count % 4].place}}});
    run_for(1s);
  }

 private:
  static Layout draw_threads(lab::Dice draws) {
    Layout drawn = two_regions(0);
    drawn.game = nullptr;
    for (Layout::Site& site : drawn.sites) site.threads = static_cast<std::uint8_t>(1 + draws.below(3));
    return drawn;
  }
};

TEST_OVER_SEEDS(AmongUnequalCells, NoLoneFaultTakesAThreadPastItsBound) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    std::map<Peer, std::set<Peer>> peers;
    UnequalCells story(seed);
    watch_shards(story, [&](Peer from, Peer to) { peers[from].insert(to); });
    Storm storm(story);
    storm.strike_once();
    story.run_for(3s);
    for (const auto& [thread, its] : peers) {
      EXPECT_LE(its.size(), kPartnersMax + 2);
      MISSES_AT_MOST(3) EXPECT_LE(its.size(), kPartnersMax);
    }
    story.conclude();
  }
}

// With most of a cell out at once, groups go to whoever is left, and the bound does not hold.
TEST_OVER_SEEDS(AmongUnequalCells, AStormBreaksNoPromise) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    UnequalCells story(seed);
    Storm storm(story);
    storm.rage_until(story.timeline.now() + 3s);
    story.run_for(4s);
    story.conclude();
    MISSES_AT_MOST(2) EXPECT_GT(story.tally.saved, 0);
  }
}

}  // namespace
}  // namespace tw::sim
