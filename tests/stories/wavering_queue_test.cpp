// A machine's tunnel shares its cores, so its queue comes and goes whatever the relay sends.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// Site "a" leads every match, and all the players come by one entry relay.
class BehindATunnel : public Story {
 public:
  static constexpr Node kAuthority = 0;

  BehindATunnel() : Story({.sites = {{{0, 0}}, {{20, 0}}, {{10, 17}}, {{10, -17}}, {{-20, 0}, 2, 1, 1}}}) {
    MatchPlan plan{.entrants = {4, Entrant{{-20, 0}, {.delay = 3ms, .jitter = 2ms}}}};
    plan.entrants.push_back({{-20, 0}, {.delay = 8ms, .jitter = 150ms, .loss_pct = 1}});
    plan.entries = {"e"};
    plan.pin = "a";
    for (int count = 0; count < 12; ++count, run_for(23ms)) host(plan);
    run_for(3s);
    entry_ = node_of(std::ranges::find_if(mesh->relays, &Relay::entry)->id);
  }

  /// What the entry relay sends queues for up to so long, and by another amount every quarter of a second.
  void waver(Duration most, Duration span) {
    constexpr int kSteps = 50;
    begin_fault("a wavering queue", span, [] {});
    excuse_fault();
    Duration from{};
    for (const Instant end = timeline.now() + span; timeline.now() < end;) {
      const Duration to = dice.between({}, most);
      for (int step = 0; step < kSteps; ++step) {
        network.degrade(entry_, kAuthority, {.delay = from + (to - from) * step / kSteps}, true);
        run_for(5ms);
        network.degrade(entry_, kAuthority, {}, false);
      }
      from = to;
    }
  }
  [[nodiscard]] Duration longest_wait() const {
    Duration longest{};
    for (const auto& match : fixtures)
      longest = std::max(longest, match->players[0]->experience().longest_gap);
    return longest;
  }

 private:
  Node entry_ = 0;
};

TEST_OVER_SEEDS(AWaveringQueue, F1920KeepsNobodyWaitingForASecond) {
  BehindATunnel story;
  story.waver(150ms, 8s);
  EXPECT_LT(to_ms(story.longest_wait()), 1000);
  MISSES_AT_MOST(2) EXPECT_LT(to_ms(story.longest_wait()), 700);
}

}  // namespace
}  // namespace tw::sim
