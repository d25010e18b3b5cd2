// A story whose matches are recorded.
#pragma once

#include "control/results/homes.h"
#include "lab/sim/downloads.h"
#include "tests/recording/studio.h"
#include "tests/stories/story.h"

namespace tw::sim {

using recording::Missing;
using Why = Missing::Why;

class Recorded : public Story {
 public:
  explicit Recorded(Layout mesh_layout = region(), std::uint64_t seed = 1)
      : Story(std::move(mesh_layout), seed) {}

  Fixture& play_recorded() {
    MatchPlan plan = wired(2);
    plan.record = true;
    return play(plan);
  }

  void finish(Fixture& match) {
    match.end();
    ASSERT_TRUE(run_until([&] { return match.result().has_value(); }, 10s));
  }

  Reply ask(Node relay, Request request) {
    const auto answer = std::make_shared<std::optional<Reply>>();
    machines[relay]->ask(std::move(request), [answer](const Reply& reply) { *answer = reply; });
    EXPECT_TRUE(run_until([&] { return answer->has_value(); }, kRequestTimeout));
    return answer->value();
  }

  /// Downloads as the API does, and replays. Returns why not, if it cannot be had.
  std::optional<Why> verify(
      const Fixture& match, Node relay, const std::function<void()>& once_located = [] {}) {
    const std::optional<Missing> missing =
        verify_recording(*this, MatchResult(match.result().value()), relay, once_located);
    return missing ? std::optional(missing->why) : std::nullopt;
  }

  Node home(const Fixture& match, std::size_t rank) const {
    return node_of(Homes(*mesh).of(match.id())[rank]);
  }

  void lose_with_its_disk(Node relay, Duration span) {
    fault::crash(*this, relay, span, fault::Disk::kEmpty);
    machines[relay]->recording_store.wipe();
  }

  /// As an operator takes relays away: each is drained, and its disk goes once it has exited.
  void retire(const std::vector<Node>& relays) {
    for (const Node relay : relays) machines[relay]->drain();
    for (const Node relay : relays) {
      ASSERT_TRUE(run_until([&] { return !machines[relay]->is_running(); }, 15s));
      machines[relay]->recording_store.wipe();
    }
  }

  Fixture& play_to_the_end() {
    Fixture& match = play_recorded();
    run_for(10s);
    finish(match);
    run_for(40s);
    return match;
  }

  recording::Figures figures(Node relay) {
    return std::get<reply::Status>(ask(relay, request::Status{})).recordings;
  }
};

}  // namespace tw::sim
