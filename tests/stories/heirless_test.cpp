// A diverging game's authority has the only right state, and fails.
#include "lab/sim/witness/witness.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// The game is wrong on every relay but the authority's, since it is noisy only while that one is paused.
void pause_the_only_right_seat(Story& story, Node authority, Duration span) {
  fault::pause(story, authority, span);
  fault::diverge(story);
  story.run_for(span - 1ms);
  make_noisy(false);
}

Node a_seat_that_follows(const Fixture& match, Node absent) {
  const std::vector<RelayId>& seats = match.roll().newest().seats;
  return node_of(node_of(seats.at(1)) != absent ? seats.at(1) : seats.at(2));
}

TEST(Heirless, AnAuthorityThatIsBackInTimePlaysOnThoughASiteIsSpare) {
  for (const Duration pause : {1000ms, 2000ms, 2900ms}) {
    SCOPED_TRACE(pause / 1ms);
    Story story;
    Fixture& match = story.play(wired(2));
    const Node authority = match.authority();
    pause_the_only_right_seat(story, authority, pause);
    EXPECT_NE(match.authority(), authority);
    EXPECT_GT(story.during(1s, *match.players[0]).frames, 0);
    story.run_for(3s);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
    EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
  }
}

void expect_it_to_play_on_after_being_benched(Duration pause, bool hears_nothing, bool drains) {
  SCOPED_TRACE(testing::Message() << to_ms(pause) << " ms, " << hears_nothing << ", " << drains);
  Layout layout = region();
  layout.sites.resize(4);
  Story story(layout);
  Fixture& match = story.play(wired(2));
  const Node authority = match.authority();
  if (hears_nothing) fault::isolate(story, authority, pause);
  pause_the_only_right_seat(story, authority, pause);
  EXPECT_THAT(match.roll().newest().seats, testing::Not(testing::Contains(story.mesh->relays[authority].id)));
  if (drains) fault::drain(story, authority, kForGood);
  story.run_for(5s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
}

TEST(Heirless, AnAuthorityThatIsBackInTimePlaysOnThoughItsSeatWentToTheOnlySpareSite) {
  for (const Duration pause : {1000ms, 2900ms}) {
    for (const bool hears_nothing : {false, true})
      expect_it_to_play_on_after_being_benched(pause, hears_nothing, false);
  }
  expect_it_to_play_on_after_being_benched(2s, false, true);
}

TEST(Heirless, AnAuthorityThatHeardNothingMeanwhileKeepsItsState) {
  Story story;
  Fixture& match = story.play(wired(2));
  fault::isolate(story, match.authority(), 2800ms);
  pause_the_only_right_seat(story, match.authority(), 2800ms);
  story.run_for(4s);
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
}

/// A recruit seems fit until it has stepped what its snapshot lacks.
TEST(Heirless, F1521AnAuthorityKeepsItsSeatThoughOneRecruitIsReadyBeforeTheOther) {
  // At some of these moments the heir has stepped all that is committed, and the other standby has not.
  for (Duration after = 0ms; after < 280ms; after += 4ms) {
    SCOPED_TRACE(to_ms(after));
    Story story;
    Fixture& match = story.play(wired(2));
    story.run_for(after);
    fault::pause(story, node_of(match.roll().newest().seats.at(2)), 271ms);
    story.run_for(270ms);
    const RelayId authority = match.roll().newest().seats.front();
    fault::isolate(story, node_of(authority), 1s);
    pause_the_only_right_seat(story, node_of(authority), 1s);
    EXPECT_THAT(match.roll().newest().seats, testing::Contains(authority));
    story.run_for(1s);
    story.conclude();
    EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
  }
}

TEST(Heirless, AnAuthorityThatIsBackInTimeRestoresTheMajority) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Node authority = match.authority();
  story.timeline.after(1500ms, [&] { fault::crash(story, a_seat_that_follows(match, authority), kForGood); });
  pause_the_only_right_seat(story, authority, 2s);
  story.run_for(3s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kEndedByBackend);
}

TEST(Heirless, AMatchEndsWithoutItsAuthorityThoughAnotherSeatDrains) {
  Story story;
  Fixture& match = story.play(wired(2));
  const Node authority = match.authority();
  fault::diverge(story);
  story.run_for(2s);
  fault::crash(story, authority, kForGood);
  story.run_for(1s);
  const Node leaver = a_seat_that_follows(match, authority);
  fault::drain(story, leaver, kForGood);
  ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 4s));
  EXPECT_EQ(match.result().value().reason, EndReason::kNondeterministic);
  EXPECT_TRUE(story.run_until([&] { return !story.machines[leaver]->is_running(); }, 5s));
  story.conclude();
}

TEST(Heirless, PlayersWhoseFramesStoppedLongAgoGetTheResultAtOnce) {
  Story story;
  Fixture& match = story.play(wired(2));
  fault::diverge(story);
  story.run_for(2s);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(3s);
  EXPECT_EQ(match.players[0]->experience().closed, std::nullopt);
  story.run_for(1s);
  for (const auto& player : match.players) EXPECT_EQ(player->experience().closed, TW_CLOSE_SAVED);
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kNondeterministic);
}

}  // namespace
}  // namespace tw::sim
