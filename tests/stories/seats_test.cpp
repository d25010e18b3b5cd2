// Seats that come and go: drains, recruits, and those whose state is wrong.
#include <bit>

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

Layout sites_for(std::uint8_t seats) {
  Layout layout = region();
  layout.seats = seats;
  layout.sites.resize(seats);
  return layout;
}

std::ptrdiff_t running_relays(const Story& story) {
  return std::ranges::count_if(story.machines, &Machine::is_running);
}

TEST(Drain, CostsPlayersUnderATenthOfASecond) {
  Story story;
  Fixture& match = story.play(wired(3));
  const Node leaver = match.authority();
  fault::drain(story, leaver, kForGood);
  story.run_for(2s);
  EXPECT_FALSE(story.machines[leaver]->is_running());
  EXPECT_EQ(story.tally.takeovers, 0);
  EXPECT_LE(match.players[0]->experience().longest_gap, 100ms);
  story.conclude();
}

/// One standby dies and the authority is cut off for `cut`. Returns the last standby, which is draining.
Machine& drain_the_deciding_seat(Story& story, const Fixture& match, Duration cut) {
  const std::vector<RelayId> seats = match.roll().newest().seats;
  fault::crash(story, node_of(seats[2]), kForGood);
  fault::isolate(story, node_of(seats[0]), cut);
  story.run_for(500ms);
  fault::drain(story, node_of(seats[1]), kForGood);
  return *story.machines[node_of(seats[1])];
}

TEST(Drain, WaitsForAGroupThatIsCutApart) {
  Story story;
  Fixture& match = story.play(wired(3));
  const Machine& leaver = drain_the_deciding_seat(story, match, 5s);
  story.run_for(10s);
  EXPECT_FALSE(leaver.is_running());
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
  EXPECT_TRUE(match.result());
}

TEST(Drain, WaitsForASeatWhoseThreadIsStalledWhenItBegins) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    const std::vector<RelayId> seats = match.roll().newest().seats;
    const Duration stall = seed % 2 == 0 ? 2s : 20s;
    fault::crash(story, node_of(seats[2]), kForGood);
    fault::pause_inside(story, node_of(seats[1]), stall, false);
    story.timeline.after(200ms, [&] { fault::drain(story, node_of(seats[1]), kForGood); });
    story.run_for(stall + 4s);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
  }
}

TEST(Drain, WaitsForAGroupThatIsApartForMinutes) {
  for (const Duration cut : {Duration{22s}, Duration{6min}}) {
    Story story;
    Fixture& match = story.play(wired(1));
    const Machine& leaver = drain_the_deciding_seat(story, match, cut);
    story.run_for(cut - 1s);
    EXPECT_TRUE(leaver.is_running());
    EXPECT_TRUE(story.run_until([&] { return !leaver.is_running(); }, 10s));
    // Concluding owes no result to a group that was apart for so long, and so does not wait for one.
    match.end();
    EXPECT_TRUE(story.run_until([&] { return story.sites_that_stored(match.id()) >= 2; }, 5s));
    story.conclude();
  }
}

TEST(Drain, EndsOnceTheOtherSeatsAreKnownToBeGone) {
  Story story;
  const std::vector<RelayId> seats = story.play(wired(1)).roll().newest().seats;
  for (const RelayId seat : {seats[0], seats[2]}) fault::crash(story, node_of(seat), 1s);
  fault::drain(story, node_of(seats[1]), kForGood);
  EXPECT_TRUE(story.run_until([&] { return !story.machines[node_of(seats[1])]->is_running(); }, 5min + 5s));
  story.conclude();
}

TEST(Drain, OfAHomeReportsALostMatchThatOnlyItKnowsOf) {
  Story story(far_flung());
  const std::vector<RelayId> seats = story.play(wired(3)).roll().newest().seats;
  for (const RelayId seat : {seats[1], seats[2]}) fault::crash(story, node_of(seat), 1s, fault::Disk::kEmpty);
  fault::drain(story, node_of(seats[0]), 1s);
  story.run_for(1s);
  story.conclude();
}

TEST(Drain, OfAStandbyLastsUntilItsHomeHasReportedTheLoss) {
  for (Duration phase = 0s; phase < 2s; phase += 250ms) {
    Story story(far_flung());
    const std::vector<RelayId> seats = story.play(wired(3)).roll().newest().seats;
    story.run_for(phase);
    fault::drain(story, node_of(seats[0]), 1s);
    story.run_for(500ms);
    for (const RelayId seat : {seats[1], seats[2]})
      fault::crash(story, node_of(seat), 1s, fault::Disk::kEmpty);
    story.conclude();
  }
}

TEST(Drain, OfManySeatsThatCannotBeReplacedLeavesJustAMajority) {
  for (const std::uint8_t seats : std::array<std::uint8_t, 2>{3, 5}) {
    for (NodeSet drained = 1; drained < 1U << seats; ++drained) {
      SCOPED_TRACE(testing::Message() << int{seats} << " seats, relays " << drained);
      Story story(sites_for(seats), drained);
      Fixture& match = story.play(wired(1));
      for (Node relay = 0; relay < seats; ++relay) {
        if ((drained >> relay & 1) != 0) fault::drain(story, relay, kForGood);
      }
      story.run_for(4s);
      EXPECT_EQ(running_relays(story), std::max(seats - std::popcount(drained), seats / 2 + 1));
      story.expect_smooth_play(*match.players[0]);
    }
  }
}

TEST(Drain, OfEveryRelayAtOnceBecomesARollingRestart) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(sites_for(3), seed);
    Fixture& match = story.play(wired(2));
    for (const auto& machine : story.machines) fault::drain(story, machine->node(), kForGood);
    const auto all_restarted = [&] {
      for (const auto& machine : story.machines) machine->start();
      return std::ranges::none_of(story.machines, &Machine::is_draining);
    };
    EXPECT_TRUE(story.run_until(all_restarted, 15s));
    story.run_for(2s);
    EXPECT_TRUE(match.roll().newest().whole);
    story.conclude();
    EXPECT_TRUE(match.result());
  }
}

/// Calls `strike` with a recruit just as the record that seats it is sent.
void upon_the_next_seating(Story& story, const Fixture& match, const std::function<void(Node)>& strike) {
  const NodeSet before = match.roll().nodes();
  bool struck = false;
  const auto tap = story.network.on_send;
  story.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    if (match.roll().nodes() == before || std::exchange(struck, true)) return;
    strike(static_cast<Node>(std::countr_zero(match.roll().nodes() & ~before)));
  };
  EXPECT_TRUE(story.run_until([&] { return struck; }, 2s));
  story.network.on_send = tap;
}

/// In the place of a standby that dies.
void upon_seating_a_recruit(Story& story, const Fixture& match, const std::function<void(Node)>& strike) {
  fault::crash(story, node_of(match.roll().newest().seats[2]), kForGood);
  upon_the_next_seating(story, match, strike);
}

TEST(Recruit, WhoseSeatingDiedWithItsAuthorityHoldsUpNoDrain) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Node authority = match.authority();
  story.machines[node_of(match.roll().newest().seats[2])]->drain();
  Node recruit = 0;
  upon_the_next_seating(story, match, [&](Node seated) {
    recruit = seated;
    fault::isolate(story, authority, 1s);
  });
  fault::crash(story, authority, kForGood);
  story.machines[recruit]->drain();
  EXPECT_TRUE(story.run_until([&] { return !story.machines[recruit]->is_running(); }, 8s));
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Recruit, ThatDiesAsItJoinsCostsTheTwoOldSeatsNothing) {
  for (Duration after = 0ms; after < 60ms; after += 4ms) {
    SCOPED_TRACE(to_ms(after));
    Story story;
    Fixture& match = story.play(wired(2));
    upon_seating_a_recruit(story, match, [&](Node recruit) {
      story.timeline.after(after, [&story, recruit] { fault::crash(story, recruit, kForGood); });
    });
    story.expect_smooth_play(*match.players[0]);
    story.run_for(1s);
    EXPECT_TRUE(match.roll().newest().whole);
    story.conclude();
    EXPECT_TRUE(match.result());
  }
}

TEST(Recruit, ThatMissesItsSeatingStillWaitsForItsGroup) {
  for (const auto& [cut, drains] : {std::pair{12s, false}, {5s, true}}) {
    Story story;
    Fixture& match = story.play(wired(2));
    const Node standby = node_of(match.roll().newest().seats[1]);
    upon_seating_a_recruit(story, match, [&, span = cut, leaves = drains](Node recruit) {
      fault::isolate(story, recruit, span);
      if (leaves) fault::drain(story, recruit, kForGood);
    });
    // The authority and the recruit are then the only majority.
    story.run_for(100ms);
    fault::crash(story, standby, kForGood);
    story.run_for(1s);
    EXPECT_EQ(story.during(1s, *match.players[0]).frames, 0);
    story.run_for(cut + 3s);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
    EXPECT_TRUE(match.result());
  }
}

/// Calls `strike` with the first standby to find that its state is wrong, before it can tell the authority.
void upon_glitch(Story& story, unsigned right_steps, const std::function<void(Node)>& strike) {
  fault::glitch(story, 200, right_steps);
  bool struck = false;
  story.on_report = [&](Node relay, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity == nullptr || activity->kind != report::Activity::Kind::kNondeterminism) return;
    if (!std::exchange(struck, true)) strike(relay);
  };
  EXPECT_TRUE(story.run_until([&] { return struck; }, 5s));
  story.on_report = nullptr;
}

TEST(Unfit, AStandbyIsReseededAndMayLeadAgain) {
  Story story(sites_for(3));
  Fixture& match = story.play(wired(2));
  Node unfit = 0;
  upon_glitch(story, 1, [&](Node relay) { unfit = relay; });
  story.run_for(1s);
  fault::drain(story, static_cast<Node>(3 - unfit - match.authority()), kForGood);
  fault::drain(story, match.authority(), kForGood);
  story.run_for(1s);
  EXPECT_EQ(match.authority(), unfit);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Unfit, ASeatWithTheLongestLogPassesItOnEvenToADrainingRelay) {
  for (const bool drains : {false, true}) {
    Story story(sites_for(3));
    Fixture& match = story.play(wired(2));
    const Node authority = match.authority();
    Node wrong = 0;
    upon_glitch(story, 1, [&](Node unfit) {
      wrong = unfit;
      // The unfit seat gets no snapshot, and the longest log.
      const auto fit = static_cast<Node>(3 - unfit - authority);
      fault::cut(story, unfit, authority, kForGood, fault::Way::kOutOnly);
      fault::cut(story, authority, fit, kForGood, fault::Way::kOutOnly);
      story.timeline.after(60ms, [&story, authority, fit, drains] {
        fault::crash(story, authority, kForGood);
        if (drains) fault::drain(story, fit, kForGood);
      });
    });
    story.run_for(3s);
    EXPECT_NE(match.authority(), authority);
    EXPECT_NE(match.roll().authorities().at(Epoch{2}), wrong);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
    EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
  }
}

/// A notice of death names the first heir, and so it wins though it has just found that its state is wrong.
TEST(Unfit, ASeatThatWinsPublishesNothingAndPassesTheMatchOnEvenToADrainingRelay) {
  for (const bool drains : {false, true}) {
    Story story(sites_for(3));
    Fixture& match = story.play(wired(2));
    const Node authority = match.authority();
    const Node heir = node_of(match.roll().newest().seats.at(1));
    const Node fit = node_of(match.roll().newest().seats.at(2));
    upon_glitch(story, 1, [&](Node unfit) {
      EXPECT_EQ(unfit, heir);
      // It gets no snapshot, and the longest log.
      fault::cut(story, heir, authority, kForGood, fault::Way::kOutOnly);
      fault::cut(story, authority, fit, kForGood, fault::Way::kOutOnly);
      story.timeline.after(40ms, [&] {
        crash_with_notice(story, authority, kForGood);
        if (drains) fault::drain(story, fit, kForGood);
      });
    });
    story.run_for(3s);
    EXPECT_THAT(match.roll().authorities(),
                testing::IsSupersetOf({std::pair{Epoch{2}, heir}, std::pair{Epoch{3}, fit}}));
    EXPECT_FALSE(match.auditor().has_published(Epoch{2}));
    EXPECT_TRUE(match.auditor().has_published(Epoch{3}));
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
    EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
  }
}

TEST(Unfit, ADrainDoesNotPassAMatchThatKeepsDivergingBackAndForth) {
  Story story;
  Fixture& match = story.play(wired(2));
  fault::diverge(story);
  story.run_for(2s);
  const Node authority = match.authority();
  fault::drain(story, authority, kForGood);
  EXPECT_TRUE(story.run_until([&] { return !story.machines[authority]->is_running(); }, 7s));
  story.run_for(8s);
  story.expect_smooth_play(*match.players[0]);
  EXPECT_EQ(match.roll().newest().epoch, Epoch{2});
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
}

TEST(Unfit, AMatchWithNoFitSeatLeftEndsAsNondeterministic) {
  Story story(sites_for(3));
  Fixture& match = story.play(wired(2));
  const Node authority = match.authority();
  upon_glitch(story, 0, [&](Node /*unfit*/) {
    story.timeline.after({}, [&] { fault::crash(story, authority, kForGood); });
  });
  ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 6s));
  EXPECT_EQ(match.result().value().reason, EndReason::kNondeterministic);
}

}  // namespace
}  // namespace tw::sim
