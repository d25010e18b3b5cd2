// Stories are scripted runs of the simulator. Its auditor, watchdog and checker watch every one of them,
// so a story needs to assert only what is particular to it. Set TRACE in the environment to read one.
#pragma once

#include <gmock/gmock.h>

#include <iostream>

#include "lab/sim/faults.h"
#include "lab/sim/fixture.h"
#include "tests/stories/over_seeds.h"

namespace tw::sim {

/// Five sites within 20 ms of each other.
inline Layout region() {
  return {.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}, {{14, 8}}, {{12, 16}}}, .backbone = {.jitter = 200us}};
}

/// Three sites. The standbys are 144 ms apart, and each is 100 ms from site "a".
inline Layout far_flung() {
  return {.sites = {{{0, 0}}, {{69.4, 72}}, {{69.4, -72}}}, .backbone = {.jitter = 200us}};
}

/// Players beside site "a", on clean lines.
inline MatchPlan wired(std::size_t count) {
  return {.entrants = {count, Entrant{{-2, -2}, {.delay = 2ms, .jitter = 1ms}}}};
}

/// For a mesh in which another relay might be down or cut off.
inline MatchPlan via_first_relay(MatchPlan plan) {
  plan.via = 0;
  return plan;
}

/// fault::crash_aloud() holds the watcher up now and then. This is for a story that rests on its notice.
inline void crash_with_notice(World& world, Node relay, Duration span, Duration notice_after = 500us) {
  world.machines[relay]->crash_aloud(notice_after);
  fault::crash(world, relay, span);
}

class Story : public World {
 public:
  explicit Story(Layout mesh_layout = region(), std::uint64_t seed = 1)
      : World(std::move(mesh_layout), shifted(seed), std::getenv("TRACE") != nullptr ? &std::cout : nullptr) {
    run_for(1s);
  }
  ~Story() override { EXPECT_THAT(failures.lines(), testing::IsEmpty()); }

  /// Returns once play has settled.
  Fixture& play(MatchPlan plan) {
    Fixture& match = host(std::move(plan));
    EXPECT_TRUE(run_until([&] { return match.is_created(); }, 5s));
    run_for(2s);
    return match;
  }

  /// The counts of what a player experiences while the world runs for `span`.
  Player::Experience during(Duration span, const Player& player) {
    const Player::Experience before = player.experience();
    run_for(span);
    Player::Experience after = player.experience();
    after.frames -= before.frames;
    after.verdicts -= before.verdicts;
    after.on_tick -= before.on_tick;
    after.rewound -= before.rewound;
    return after;
  }

  /// For a second, it gets every frame and has every input applied at its tick.
  void expect_smooth_play(const Player& player) {
    const Player::Experience second = during(1s, player);
    EXPECT_GE(second.frames, layout.rules.tick_rate - 1);
    EXPECT_GE(second.on_tick, layout.rules.tick_rate - 2);
    EXPECT_EQ(second.on_tick, second.verdicts);
  }

  /// Each shard's next report of its load.
  std::vector<report::Load> loads() {
    std::map<Node, report::Load> by_relay;
    on_report = [&](Node relay, const Report& report) {
      if (const auto* load = std::get_if<report::Load>(&report)) by_relay[relay] = *load;
    };
    run_for(2 * report::kLoadPeriod);
    on_report = nullptr;
    std::vector<report::Load> all;
    for (const auto& [relay, load] : by_relay) all.push_back(load);
    return all;
  }
};

}  // namespace tw::sim
