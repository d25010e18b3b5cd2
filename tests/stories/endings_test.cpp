// What becomes of the inputs that are still on their way when a match is saved.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

std::size_t unanswered(const Player& player) {
  std::size_t open = 0;
  player.diaries().back().read([&](Instant /*at*/, const history::Entry& entry) {
    open += std::holds_alternative<history::Submitted>(entry) ? 1 : 0;
    open -= std::holds_alternative<history::Judged>(entry) ? 1 : 0;
  });
  return open;
}

TEST(LastInputs, GetTheirVerdictsThoughTheStandbysDoubtsCrossTheRecordThatClosesTheLog) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (Duration after = 0ms; after < 16ms; after += 2ms) {
      Story story(region(), seed);
      Fixture& match = story.play(wired(2));
      const Player& stalled = *match.players[1];
      // Its last inputs arrive once the log is closed.
      fault::isolate(story, stalled.node(), 400ms, fault::From::kAll, fault::Way::kOutOnly);
      std::map<Node, Instant> seated_at;
      Instant finished_at = kNever;
      story.on_report = [&](Node relay, const Report& report) {
        if (const auto* load = std::get_if<report::Load>(&report); load != nullptr && load->memory_booked > 0)
          seated_at[relay] = story.timeline.now();
        if (!std::holds_alternative<report::Finished>(report) || story.tally.faults > 1) return;
        finished_at = std::min(finished_at, story.timeline.now());
        story.timeline.after(after, [&story, relay] { fault::pause(story, relay, 50ms); });
      };
      match.end();
      story.run_for(1500ms);  // Too soon for a client to have given up.
      story.on_report = nullptr;
      EXPECT_EQ(stalled.experience().closed, TW_CLOSE_SAVED);
      EXPECT_EQ(unanswered(stalled), 0U) << "seed " << seed << ", after " << to_ms(after) << " ms";
      // A client of 0.5.0 waits for those verdicts to be committed, which takes a standby.
      const auto stayed = [&](const auto& seat) {
        return seat.first != match.authority() && seat.second - finished_at > 200ms;
      };
      EXPECT_TRUE(std::ranges::any_of(seated_at, stayed)) << "seed " << seed << ", after " << to_ms(after);
    }
  }
}

TEST(LastInputs, AreRefusedThoughTheAuthorityDiesOnceTheMatchIsSaved) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Player& stalled = *match.players[1];
  fault::isolate(story, stalled.node(), 400ms, fault::From::kAll, fault::Way::kOutOnly);
  // It misses the authority's word of the result, which has those verdicts.
  story.on_report = [&](Node /*relay*/, const Report& report) {
    if (std::holds_alternative<report::Finished>(report))
      fault::isolate(story, stalled.node(), 200ms, fault::From::kAll, fault::Way::kInOnly);
  };
  match.end();
  ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().closed.has_value(); }, 350ms));
  story.on_report = nullptr;
  story.run_for(20ms);
  ASSERT_GT(unanswered(stalled), 0U);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(3s);
  EXPECT_EQ(stalled.experience().closed, TW_CLOSE_SAVED);
  EXPECT_EQ(unanswered(stalled), 0U);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
