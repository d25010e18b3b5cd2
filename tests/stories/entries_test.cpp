// Players who come in through entry relays.
#include "protocol/down.h"
#include "tests/base/known_bug.h"
#include "tests/stories/handmade.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr Node kNearEntry = 1;
constexpr Node kFarEntry = 3;

/// Sites "a" and "b" have an entry relay each, beside a relay that holds seats.
Layout with_entries() {
  Layout layout = region();
  for (const std::size_t site : {0, 1}) {
    layout.sites[site].relays = 2;
    layout.sites[site].entries = 1;
  }
  return layout;
}

MatchPlan entering(std::size_t count) {
  MatchPlan plan = wired(count);
  plan.entries = {"a"};
  return plan;
}

/// Fails the test if a datagram passes between a player and any relay but the entries.
void forbid_direct_paths(Story& story) {
  story.network.on_send = [&story, tap = story.network.on_send](const Datagram& datagram) {
    const auto [low, high] = std::minmax({node_of(datagram.from), node_of(datagram.to)});
    if (high >= story.machines.size()) {
      EXPECT_THAT(low, testing::AnyOf(kNearEntry, kFarEntry));
    }
    tap(datagram);
  };
}

TEST(Entries, HoldNoSeatAndTheMatchStaysPut) {
  Story story(with_entries());
  forbid_direct_paths(story);
  Fixture& match = story.play(entering(4));
  story.run_for(10s);
  story.expect_smooth_play(*match.players[0]);
  EXPECT_EQ(story.tally.handoffs, 0);
  for (const RelayId seat : match.roll().newest().seats) EXPECT_FALSE(story.mesh->find(seat)->entry);
  match.end();
  EXPECT_TRUE(story.run_until([&] { return match.players[0]->experience().closed == TW_CLOSE_SAVED; }, 5s));
}

TEST(Entries, F1612TakeOverFromANamedRelayThatDoesNotLead) {
  constexpr Node kNamed = 0;
  Story story(with_entries());
  MatchPlan plan = entering(4);
  plan.entries = {"a1", "a"};
  plan.pin = "b";
  const Fixture& match = story.play(plan);
  ASSERT_THAT(match.roll().newest().seats, testing::Contains(story.mesh->relays[kNamed].id));
  std::size_t detoured = 0;
  story.network.on_send = [&, tap = story.network.on_send](const Datagram& datagram) {
    detoured += node_of(datagram.from) >= story.machines.size() && node_of(datagram.to) == kNamed ? 1 : 0;
    tap(datagram);
  };
  for (const auto& player : match.players) story.expect_smooth_play(*player);
  EXPECT_EQ(story.tally.handoffs, 0);
  EXPECT_EQ(detoured, 0);
}

TEST(Entries, BringTheFinalStateThoughAllRestartAsTheMatchEnds) {
  for (const Duration down_for : {100ms, 1000ms}) {
    SCOPED_TRACE(to_ms(down_for));
    Story story(with_entries());
    forbid_direct_paths(story);
    Fixture& match = story.play(entering(2));
    for (const Node entry : {kNearEntry, kFarEntry}) fault::crash(story, entry, down_for);
    match.end();
    for (const auto& player : match.players) {
      EXPECT_TRUE(story.run_until([&] { return player->experience().closed == TW_CLOSE_SAVED; }, 8s));
      EXPECT_TRUE(player->experience().saw_final);
    }
  }
}

TEST(Entries, BringItThoughTheHomesRestartToo) {
  const QuirkyGame game({.events_per_tick = 1});
  Layout layout = with_entries();
  layout.sites.back().place = {40, 40};  // So the other homes answer first.
  Story story(layout);
  MatchPlan plan = entering(2);
  plan.pin = "e";
  Fixture& match = story.play(plan);
  const Node authority = match.authority();
  for (const Node entry : {kNearEntry, kFarEntry}) fault::crash(story, entry, 1s);
  story.machines[authority]->ask(request::End{match.id()}, [](const Reply& /*reply*/) {});
  match.end();
  story.run_for(600ms);
  ASSERT_GE(story.sites_that_stored(match.id()), 2U);
  for (const auto& machine : story.machines) {
    if (machine->is_running() && machine->node() != authority) fault::crash(story, machine->node(), 10ms);
  }
  const Player& player = *match.players[0];
  ASSERT_TRUE(story.run_until([&] { return player.experience().closed == TW_CLOSE_SAVED; }, 10s));
  EXPECT_TRUE(player.experience().saw_final);
  EXPECT_EQ(player.experience().gaps, 0U);
}

TEST(Entries, CarryPlayersThroughEachKindOfLossWithinASecond) {
  enum class Loss : std::uint8_t { kAuthority, kDrain, kEntry, kSite };
  for (const Loss loss : {Loss::kAuthority, Loss::kDrain, Loss::kEntry, Loss::kSite}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      SCOPED_TRACE(testing::Message() << "loss " << static_cast<int>(loss) << ", seed " << seed);
      Story story(with_entries(), seed);
      forbid_direct_paths(story);
      Fixture& match = story.play(entering(3));
      story.run_for(seed * 1300ms);
      if (loss == Loss::kDrain) fault::drain(story, match.authority(), kForGood);
      if (loss == Loss::kAuthority || loss == Loss::kSite) fault::isolate(story, match.authority(), kForGood);
      if (loss == Loss::kEntry || loss == Loss::kSite) fault::isolate(story, kNearEntry, kForGood);
      story.run_for(2s);
      for (const auto& player : match.players) EXPECT_LT(player->experience().longest_gap, 500ms);
      story.expect_smooth_play(*match.players[0]);
    }
  }
}

// F631
TEST(Entries, ThatStallWithAStandbyDoNotDriveTheMatchFromASoundRelay) {
  Story story(with_entries());
  MatchPlan plan = wired(3);
  plan.entries = {"b"};
  Fixture& match = story.play(plan);
  ASSERT_EQ(match.authority(), 0);
  for (const auto& player : match.players) fault::cut(story, player->node(), kNearEntry, kForGood);
  story.run_for(2s);
  for (const Node stalled : {Node{kFarEntry - 1}, kFarEntry}) fault::isolate(story, stalled, 600ms);
  story.run_for(2s);
  EXPECT_EQ(story.tally.handoffs, 0);
  story.expect_smooth_play(*match.players[0]);
}

TEST_OVER_SEEDS(Entries, ThatSatIdleWhileEverySeatMovedStillFindTheMatch) {
  Story story(with_entries());
  forbid_direct_paths(story);
  Fixture& match = story.play(entering(2));
  for (const RelayId seat : std::vector(match.roll().newest().seats)) {
    fault::drain(story, node_of(seat), 4s);
    story.run_for(1500ms);
  }
  fault::crash(story, kNearEntry, kForGood);
  story.run_for(2s);
  EXPECT_LT(match.players[0]->experience().longest_gap, 1s);
  MISSES_AT_MOST(3) story.expect_smooth_play(*match.players[0]);
  EXPECT_GE(story.during(1s, *match.players[0]).frames, 55U);
}

TEST(Entries, FindASuccessorThatJoinedAfterTheyLastAsked) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story(with_entries(), seed);
    Fixture& match = story.play(entering(3));
    story.run_for(2900ms);
    for (const RelayId standby : {match.roll().newest().seats[1], match.roll().newest().seats[2]})
      fault::drain(story, node_of(standby), kForGood);
    story.run_for(600ms + seed * 50ms);
    fault::isolate(story, match.authority(), kForGood);
    fault::isolate(story, kNearEntry, kForGood);
    story.run_for(3s);
    EXPECT_LT(match.players[0]->experience().longest_gap, 1s) << "seed " << seed;
  }
}

TEST(Entries, ThatAreCutFromTheAuthorityGoThroughAStandbyUntilTheyAreNot) {
  for (const fault::Way way : {fault::Way::kBoth, fault::Way::kInOnly, fault::Way::kOutOnly}) {
    SCOPED_TRACE(static_cast<int>(way));
    Story story(with_entries());
    forbid_direct_paths(story);
    Fixture& match = story.play(entering(2));
    for (const Node entry : {kNearEntry, kFarEntry}) fault::cut(story, entry, match.authority(), 10s, way);
    story.run_for(1s);
    match.players[1]->restart();
    story.run_for(6s);
    for (const auto& player : match.players) story.expect_smooth_play(*player);
    EXPECT_LT(match.players[0]->experience().longest_gap, 1s);

    story.run_for(10s);
    for (const RelayId standby : std::span(match.roll().newest().seats).subspan(1)) {
      for (const Node entry : {kNearEntry, kFarEntry}) fault::cut(story, entry, node_of(standby), 1s);
    }
    story.expect_smooth_play(*match.players[0]);
    EXPECT_EQ(story.tally.handoffs + story.tally.takeovers, 0);
    story.conclude();
  }
}

TEST(Entries, ThatHearOnlyTheDeposedAuthorityDoNotHoldTheirPlayers) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Layout layout = with_entries();
    for (Layout::Site& site : layout.sites) site.place = {5 * site.place.x, 5 * site.place.y};
    Story story(layout, seed);
    Fixture& match = story.play(entering(3));
    story.run_for(seed * 7ms);
    fault::partition(story, 1U << kNearEntry | 1U << match.authority(), kForGood, fault::Way::kInOnly);
    story.run_for(4s);
    for (const auto& player : match.players) EXPECT_LT(player->experience().longest_gap, 500ms) << seed;
  }
}

TEST(Entries, ThatRestartedAreUsedAgain) {
  Story story(with_entries());
  Fixture& match = story.play(entering(2));
  fault::crash(story, kNearEntry, 1s);
  story.run_for(5s);
  fault::crash(story, kFarEntry, kForGood);
  story.run_for(2s);
  EXPECT_LT(match.players[0]->experience().longest_gap, 1s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(Entries, AMatchWhosePlayersAllTakeADetourStaysPut) {
  Story story;
  Fixture& match = story.play(wired(3));
  for (const RelayId seat : match.roll().newest().seats)
    fault::isolate(story, node_of(seat), kForGood, fault::From::kPlayers);
  story.run_for(3s);
  const auto handoffs = story.tally.handoffs;
  story.run_for(10s);
  EXPECT_EQ(story.tally.handoffs, handoffs);
  story.expect_smooth_play(*match.players[0]);
}

TEST(Entries, F632ThatAreStarvedDoNotHaveTheMatchHandedAround) {
  Layout layout = with_entries();
  layout.sites[1] = region().sites[1];
  Story story(layout);
  story.play(entering(4));
  for (int round = 0; round < 20; ++round) {
    const Duration pause = story.dice.between(600ms, 1200ms);
    fault::pause(story, kNearEntry, pause);
    story.excuse_fault();
    story.run_for(pause + 5ms);
  }
  EXPECT_EQ(story.tally.handoffs, 0);
}

TEST(Entries, DrainThoughTheTicketOfAFinishedMatchKeepsALinkOpen) {
  Story story(with_entries());
  Fixture& match = story.play(entering(2));
  match.end();
  ASSERT_TRUE(story.run_until([&] { return match.is_settled(); }, 10s));
  story.run_for(1min);

  Handmade holder(story, match, 0, kNearEntry);
  holder.on_message = [&](const down::Message& message) {
    if (const auto* const challenge = std::get_if<down::Challenge>(&message))
      holder.say(encode(up::Message{up::Response{challenge->token}}));
  };
  holder.greet(1);
  for (int second = 0; second < 40; ++second) {
    holder.say(encode(up::Message{up::Shrink{}}));
    story.run_for(1s);
    if (second == 1) story.machines[kNearEntry]->drain();
  }
  EXPECT_FALSE(story.machines[kNearEntry]->is_running());
}

}  // namespace
}  // namespace tw::sim
