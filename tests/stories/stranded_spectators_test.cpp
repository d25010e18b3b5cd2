// A spectator whose relay is cut off goes on at another, even if the match has ended meanwhile.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

bool sees_an_end_that_its_relay_missed(std::uint16_t delay_s) {
  Story story;
  Fixture& match = story.play(wired(1));
  const Node relay = match.authority();
  Onlookers crowd(story, match, story.place_of(relay));
  const Onlookers::One& one = crowd.add(crowd.ticket(delay_s));
  story.run_for(6s);
  EXPECT_EQ(one.relay(), relay);
  for (const auto& machine : story.machines) {
    if (machine->node() != relay) fault::cut(story, relay, machine->node(), 200s);
  }
  story.run_for(4s);
  match.end();
  story.run_until([&] { return one.closed.has_value(); }, 150s);
  EXPECT_EQ(one.closed, TW_CLOSE_SAVED);
  return one.saw_final && one.gaps == 0;
}

TEST(StrandedSpectators, SeeTheEndOfAMatchThatEndedDuringTheCut) {
  EXPECT_TRUE(sees_an_end_that_its_relay_missed(15));
}

TEST(StrandedSpectators, SeeItAfterALongDelayToo) {
  EXPECT_TRUE(sees_an_end_that_its_relay_missed(35));
}

}  // namespace
}  // namespace tw::sim
