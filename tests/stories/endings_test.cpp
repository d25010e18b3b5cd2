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

/// The authority dies with the result saved, before the player has heard so.
void expect_verdicts_from_the_result(bool misses_final_state, Duration within) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Player& stalled = *match.players[1];
  fault::isolate(story, stalled.node(), 400ms, fault::From::kAll, fault::Way::kOutOnly);
  match.end();
  for (int step = 0; !misses_final_state && step < 350 && !stalled.experience().saw_final; ++step)
    story.run_for(1ms);
  // It misses the authority's word of the result, which has those verdicts.
  fault::isolate(story, stalled.node(), misses_final_state ? 500ms : 200ms, fault::From::kAll,
                 fault::Way::kInOnly);
  ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().closed.has_value(); }, 400ms));
  story.run_for(20ms);
  ASSERT_GT(unanswered(stalled), 0U);
  ASSERT_EQ(stalled.experience().saw_final, !misses_final_state);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(within);
  EXPECT_EQ(stalled.experience().closed, TW_CLOSE_SAVED);
  EXPECT_EQ(unanswered(stalled), 0U);
  story.conclude();
}

TEST(LastInputs, AreRefusedThoughTheAuthorityDiesOnceTheMatchIsSaved) {
  expect_verdicts_from_the_result(false, 3s);
}

/// It waits for that state until the standbys have gone, and then for as long as an authority may be silent.
TEST(LastInputs, AreRefusedLaterIfTheFinalStateDiedWithIt) {
  expect_verdicts_from_the_result(true, 6s);
}

}  // namespace
}  // namespace tw::sim
