#include <set>

#include "tests/control/fixture.h"

namespace tw::test {
namespace {

constexpr RelayId kLondon{1};
constexpr RelayId kMilan{5};

Inspection inspect(World& world, const request::Inspect& request) {
  return std::get<reply::Inspected>(world.ask(kMilan, request)).inspection;
}

TEST(Inspection, ListsAnotherRelaysMatchesPageByPage) {
  World world;
  world.surge("london", 60);
  std::set<MatchId> listed;
  request::Inspect request{.relay = kLondon};
  for (bool more = true; more;) {
    const Inspection page = inspect(world, request);
    ASSERT_THAT(page.matches.size(), testing::AllOf(testing::Gt(0), testing::Le(Inspection::kMatchesMax)));
    for (const Whereabouts& match : page.matches) EXPECT_TRUE(listed.insert(match.match).second);
    request.filter.after = page.matches.back().match;
    more = page.more_matches;
  }
  EXPECT_GT(listed.size(), Inspection::kMatchesMax);
  EXPECT_EQ(listed.size(), world.led_at("london"));
}

TEST(Inspection, FindsOneMatchsFailoverAmongOtherEvents) {
  using Kind = report::Activity::Kind;
  World world;
  world.report(kLondon, 1,
               report::Activity{.kind = Kind::kTookOver, .match = numbered_match(0), .other = kMilan});
  for (unsigned number = 0; number < 100; ++number) {
    world.report(kLondon, 1, report::Activity{.kind = Kind::kTally, .match = numbered_match(0)});
    world.report(kLondon, 1, report::Activity{.kind = Kind::kSeatLost, .match = numbered_match(number + 1)});
  }
  EXPECT_EQ(inspect(world, {.relay = kLondon}).events.size(), Inspection::kEventsMax);
  const Inspection one = inspect(world, {.relay = kLondon, .filter = {.about = numbered_match(0)}});
  ASSERT_EQ(one.events.size(), 1);
  EXPECT_EQ(one.events[0].other, kMilan);
}

TEST(Inspection, OfADeadRelayIsUnavailable) {
  World world;
  world.kill(kLondon);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(kMilan, request::Inspect{.relay = kLondon})));
}

TEST(Inspection, DrainsOnlyTheRelayThatItNamesAndOnlyIfAsked) {
  World world;
  EXPECT_FALSE(inspect(world, {.relay = kLondon}).draining);
  EXPECT_TRUE(inspect(world, {.relay = kLondon, .drain = true}).draining);
  EXPECT_FALSE(inspect(world, {.relay = kMilan}).draining);
}

}  // namespace
}  // namespace tw::test
