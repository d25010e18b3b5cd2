// The first seconds of a slow machine in a full cell, before anybody has a verdict on it.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

using testing::Each;
using testing::Le;

/// Each site is one machine, whose relay and entry relay share its line. Each has a dozen matches.
class Cell : public Story {
 public:
  explicit Cell(std::size_t sites) : Story(layout_of(sites)) {
    for (const auto& machine : machines) {
      if (machine->node() % 2 == 1) network.share_line(machine->node(), machine->node() - 1);
    }
    for (std::size_t match = 0; match < 12 * sites; ++match, run_for(7ms)) {
      const Place place = layout.sites[match % sites].place;
      const Entrant wired{place, {.delay = 3ms, .jitter = 2ms}};
      MatchPlan plan{.entrants = {wired, wired, {place, {.delay = 6ms, .jitter = 12ms, .loss_pct = 0.5}}}};
      plan.entries = {mesh->sites[match % sites].name};
      host(plan);
    }
    run_for(3s);
  }

  /// Their machines carry under half of their datagrams from now on, behind a long queue.
  void narrow(const std::vector<Node>& relays) {
    std::map<Node, std::uint64_t> before;
    for (const Node relay : relays) before[relay] = network.datagrams(relay).offered;
    run_for(1s);
    for (const Node relay : relays) {
      const auto usual = static_cast<double>(network.datagrams(relay).offered - before[relay]);
      fault::throttle(*this, relay, {.bit_s = 1e9, .buffer = 250ms, .datagrams_s = 0.45 * usual}, kForGood);
    }
  }

  /// Its machine loses two fifths of its time from now on.
  void steal(Node relay) {
    excuse_fault();
    const Duration stood = dice.chance(0.015) ? dice.between(60ms, 140ms) : dice.between(2ms, 30ms);
    machines[relay]->pause(stood);
    machines[relay + 1]->pause(stood);
    timeline.after(stood + dice.between(3ms, 45ms), [this, relay] { steal(relay); });
  }

  [[nodiscard]] std::int64_t longest_wait_ms() const {
    Duration longest{};
    for (const auto& match : fixtures) {
      for (const auto& player : match->players) {
        const Player::Experience& its = player->experience();
        longest = std::max({longest, its.longest_gap, timeline.now() - its.last_confirmation});
      }
    }
    return to_ms(longest);
  }
  [[nodiscard]] bool has_seat(const Fixture& match, Node relay) const {
    return std::ranges::count(match.roll().newest().seats, mesh->relays[relay].id) > 0;
  }
  [[nodiscard]] std::int64_t seated_at(Node relay) const {
    return std::ranges::count_if(fixtures, [&](const auto& match) { return has_seat(*match, relay); });
  }
  [[nodiscard]] std::vector<std::size_t> moves() const {
    std::vector<std::size_t> counts;
    for (const auto& match : fixtures) counts.push_back(match->roll().authorities().size() - 1);
    return counts;
  }

 private:
  static Layout layout_of(std::size_t sites) {
    Layout layout = region();
    for (const Place place : {Place{4, 18}, Place{18, 2}, Place{20, 14}}) layout.sites.push_back({place});
    layout.sites.resize(sites);
    for (Layout::Site& site : layout.sites) site.relays += site.entries = 1;
    return layout;
  }
};

TEST(AFullCell, F1471PlaysOnWithinASecondOfAMachineTurningSlow) {
  Cell cell(5);
  cell.narrow({2});
  cell.steal(2);
  cell.run_for(3s);
  EXPECT_LT(cell.longest_wait_ms(), 1000);
  EXPECT_THAT(cell.moves(), Each(Le(1)));
}

TEST(AFullCell, LeavesANarrowLinkOnceThoughThatRelievesIt) {
  Cell cell(5);
  cell.narrow({2});
  cell.run_for(13s);
  EXPECT_LT(cell.longest_wait_ms(), 1000);
  EXPECT_THAT(cell.moves(), Each(Le(1)));
  EXPECT_EQ(cell.seated_at(2), 0);
}

TEST_OVER_SEEDS(AFullCell, KeepsASoundAuthorityWhoseStandbysBothTurnSlow) {
  Cell cell(8);
  const std::vector<Node> slow{2, 4};
  const auto stands_by_on_both = [&](const auto& match) {
    return std::ranges::all_of(
        slow, [&](Node relay) { return cell.has_seat(*match, relay) && match->authority() != relay; });
  };
  MISSES_AT_MOST(2) EXPECT_TRUE(std::ranges::any_of(cell.fixtures, stands_by_on_both));
  // A slow machine's own matches are rightly taken over, if it stalls before it has handed them off.
  cell.on_report = [&](Node /*relay*/, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity == nullptr || activity->kind != report::Activity::Kind::kTookOver) return;
    EXPECT_THAT(slow, testing::Contains(node_of(activity->other)));
  };
  cell.narrow(slow);
  for (const Node relay : slow) cell.steal(relay);
  cell.run_for(5s);
  cell.on_report = nullptr;
  KNOWN_BUG_ON_SOME_SEED("F1471") EXPECT_LT(cell.longest_wait_ms(), 1000);
  MISSES_AT_MOST(2) EXPECT_THAT(cell.moves(), Each(Le(2)));
  EXPECT_THAT(cell.moves(), Each(Le(4)));
}

TEST(ADeafClient, F1400ReachesAnHeirInTime) {
  std::uint32_t refused = 0;
  for (Duration deaf = 300ms; deaf < 500ms; deaf += 40ms) {
    Story story;
    const Fixture& match = story.play(wired(2));
    const Player& player = *match.players[0];
    const Player::Experience before = player.experience();
    fault::isolate(story, player.node(), 900ms, fault::From::kAll, fault::Way::kInOnly);
    story.run_for(deaf);
    crash_with_notice(story, match.authority(), kForGood);
    story.run_for(2s);
    refused +=
        player.experience().verdicts - before.verdicts - (player.experience().on_tick - before.on_tick);
    story.conclude();
  }
  KNOWN_BUG("F1400") EXPECT_EQ(refused, 0U);
}

}  // namespace
}  // namespace tw::sim
