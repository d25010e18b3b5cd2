// A group that is called whole would outlive the loss of any one site.
#include <set>

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

std::size_t sites_seated(const Story& story, const Fixture& match) {
  std::set<SiteIndex> sites;
  for (const RelayId seat : match.roll().newest().seats) sites.insert(story.mesh->find(seat)->site);
  return sites.size();
}

TEST(Whole, AStandbyThatFallsSilentAndItsSiteMateAreNotBothSeated) {
  for (Duration away = 500ms; away < 1s; away += 20ms) {
    SCOPED_TRACE(to_ms(away));
    Layout layout = region();
    layout.seats = 5;
    layout.sites[1].relays = 2;
    Story story(layout);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    Fixture& match = story.play(plan);
    const Node doubled = (match.roll().nodes() & 2) != 0 ? 1 : 2;
    fault::crash(story, 5, 5s);
    story.run_for(1s);
    fault::pause(story, doubled, away);
    story.run_for(3s);
    EXPECT_FALSE(match.roll().newest().whole);
    story.run_for(5s);
    EXPECT_TRUE(match.roll().newest().whole);
    EXPECT_EQ(sites_seated(story, match), 5);
    story.conclude();
  }
}

TEST(Whole, ARelayThatWasLeftForItsTroubleIsSeatedSoonAfterARestartIfNoOtherCanBe) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  Fixture& match = story.play(wired(2));
  const Node troubled = match.authority();
  for (const auto& player : match.players) fault::cut(story, player->node(), troubled, 1500ms);
  story.run_for(1500ms);
  ASSERT_NE(match.authority(), troubled);
  fault::crash(story, troubled, 100ms);
  ASSERT_TRUE(story.run_until([&] { return !match.roll().newest().whole; }, 1s));
  EXPECT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 2s));
}

TEST(Whole, AGroupOfFiveWithFourSitesUpHasThreeSeatsUntilTheFifthReturns) {
  Layout layout = region();
  layout.seats = 5;
  Story story(layout);
  fault::crash(story, 4, 8s);
  story.run_for(3s);
  Fixture& match = story.host(via_first_relay(wired(2)));
  ASSERT_TRUE(story.run_until([&] { return match.is_created(); }, 2s));
  story.run_for(2s);
  EXPECT_EQ(sites_seated(story, match), 3);
  EXPECT_FALSE(match.roll().newest().whole);
  story.run_for(6s);
  EXPECT_EQ(sites_seated(story, match), 5);
  EXPECT_TRUE(match.roll().newest().whole);
  story.conclude();
}

TEST(Whole, OperatorsAreToldOfALackingSeatOnlyIfItLasts) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  const Fixture& match = story.play(wired(2));
  const auto lacking = [&] {
    std::uint32_t sum = 0;
    for (const report::Load& load : story.loads()) sum += load.lacking_a_seat;
    return sum;
  };
  story.run_for(3s);
  fault::crash(story, node_of(match.roll().newest().seats[1]), 6s);
  story.run_for(1s);
  ASSERT_FALSE(match.roll().newest().whole);
  EXPECT_EQ(lacking(), 0);
  story.run_for(3s);
  EXPECT_EQ(lacking(), 1);
  story.run_for(4s);
  EXPECT_EQ(lacking(), 0);
}

TEST(Whole, IsNotSaidByAnAuthorityThatHearsNoStandby) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  Fixture& match = story.play(wired(2));
  for (const RelayId seat : std::span(match.roll().newest().seats).subspan(1))
    fault::pause(story, node_of(seat), 2s);
  story.run_for(1500ms);
  EXPECT_FALSE(match.roll().newest().whole);
  story.run_for(3s);
  EXPECT_TRUE(match.roll().newest().whole);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
