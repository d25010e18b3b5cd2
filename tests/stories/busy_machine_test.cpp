// On a machine that is short of cores, the network stack is late now and then. That is no bad line.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

void stall_now_and_then(Story& story, Node relay) {
  story.excuse_fault();
  const Duration stood = story.dice.between(20ms, 70ms);
  story.machines[relay]->pause(stood);
  story.timeline.after(stood + story.dice.between(200ms, 400ms),
                       [&story, relay] { stall_now_and_then(story, relay); });
}

/// Each match has a player whose datagrams are up to 150 ms late.
class BusyStory : public Story {
 public:
  void host_at(std::size_t site, int matches) {
    MatchPlan plan{.entrants = {2, Entrant{layout.sites[site].place, {.delay = 2ms, .jitter = 1ms}}}};
    plan.entrants.push_back({layout.sites[site].place, {.delay = 8ms, .jitter = 150ms, .loss_pct = 1}});
    for (; matches > 0; --matches) host(plan);
  }
  void clog(Node relay, const lab::Link& link, Duration span) {
    fault::degrade(*this, relay, link, span);
    excuse_fault();
  }
  /// How many matches are handed off for their line while the world runs for so long.
  int flights_in(Duration span) {
    int fled = 0;
    on_report = [&](Node /*relay*/, const Report& report) {
      const auto* const activity = std::get_if<report::Activity>(&report);
      fled += activity != nullptr && activity->why == report::Activity::Why::kLine ? 1 : 0;
    };
    run_for(span);
    on_report = nullptr;
    return fled;
  }
  void expect_no_wait_of_a_second() const {
    for (const auto& match : fixtures) EXPECT_LT(match->players[0]->experience().longest_gap, 1s);
  }
};

lab::Link long_queue() {
  return {.delay = 120ms, .jitter = 50ms, .loss_pct = 5};
}

TEST_OVER_SEEDS(ABusyMachine, F1615KeepsMostMatchesThroughASecondOfLatePackets) {
  BusyStory story;
  story.host_at(0, 12);
  story.run_for(3s);
  stall_now_and_then(story, 0);
  story.run_for(500ms);
  story.clog(0, {.delay = 35ms, .jitter = 35ms, .loss_pct = 2}, 1s);
  const int fled = story.flights_in(2s);
  MISSES_AT_MOST(2) EXPECT_LT(fled, 6);
  story.expect_no_wait_of_a_second();
}

TEST(ABusyMachine, GivesNoMatchToAnHeirThatHasNoRoom) {
  BusyStory story;
  story.host_at(0, 6);
  story.run_for(3s);
  for (Node relay = 1; relay < 5; ++relay) story.machines[relay]->crowding = 0.9;
  story.run_for(2s);
  story.clog(0, long_queue(), 1s);
  EXPECT_EQ(story.flights_in(2s), 0);
  story.expect_no_wait_of_a_second();
}

TEST_OVER_SEEDS(BusyMachines, WhoseLinesQueueByTurnsKeepTheirMatches) {
  BusyStory story;
  const auto flights_in_a_round = [&] {
    int fled = 0;
    for (Node relay = 0; relay < 5; ++relay) {
      story.clog(relay, long_queue(), 1s);
      fled += story.flights_in(1500ms);
    }
    return fled;
  };
  for (int round = 0; round < 3; ++round) flights_in_a_round();
  for (std::size_t site = 0; site < 5; ++site) story.host_at(site, 2);
  story.run_for(1500ms);
  const int fled = flights_in_a_round() + flights_in_a_round();
  EXPECT_LE(fled, 4);
  MISSES_AT_MOST(9) EXPECT_EQ(fled, 0);
  story.expect_no_wait_of_a_second();
}

}  // namespace
}  // namespace tw::sim
