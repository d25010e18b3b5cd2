// A match that is displaced comes back to the relay that it prefers, by one move, and not to a mate of it.
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

using testing::Each;
using testing::Le;

/// Site "a" has three relays. They share one cell if each other site has only one, and have one each if it
/// has three.
class Preferring : public Story {
 public:
  static constexpr Node kPreferred = 1;

  explicit Preferring(std::uint8_t elsewhere = 1) : Story(with_mates(elsewhere)) { run_for(4s); }

  void open(const std::string& pin = "") {
    MatchPlan plan = wired(2);
    plan.prefer = mesh->relays[kPreferred].name;
    plan.pin = pin;
    plan.via = 3;
    for (int count = 0; count < 8; ++count) host(plan);
    run_for(3s);
  }
  [[nodiscard]] std::vector<Node> authorities() const {
    std::vector<Node> nodes;
    for (const auto& match : fixtures) nodes.push_back(match->authority());
    return nodes;
  }
  [[nodiscard]] std::vector<std::size_t> moves() const {
    std::vector<std::size_t> counts;
    for (const auto& match : fixtures) counts.push_back(match->roll().authorities().size() - 1);
    return counts;
  }
  void expect_all_home(std::size_t moves_max) {
    run_for(30s);
    EXPECT_THAT(authorities(), Each(kPreferred));
    EXPECT_THAT(moves(), Each(Le(moves_max)));
    for (const auto& match : fixtures) EXPECT_EQ(match->roll().newest().seats.size(), 3);
    conclude();
  }

 private:
  static Layout with_mates(std::uint8_t elsewhere) {
    Layout mated = region();
    mated.sites.resize(4);
    for (Layout::Site& site : mated.sites) site.relays = elsewhere;
    mated.sites[0].relays = 3;
    return mated;
  }
};

TEST(APreferredRelay, F1852GetsItsMatchesBackAfterAPause) {
  Preferring story;
  story.open();
  ASSERT_THAT(story.authorities(), Each(Preferring::kPreferred));
  fault::pause(story, Preferring::kPreferred, 2s);
  story.expect_all_home(2);
}

TEST(APreferredRelay, GetsThemBackAfterADrain) {
  Preferring story;
  story.open();
  fault::drain(story, Preferring::kPreferred, 10s);
  story.run_for(10s);
  story.expect_all_home(2);
}

TEST(APreferredRelay, F1908ThatKeepsStoppingDoesNotGetThemBackEachTime) {
  Preferring story;
  story.open();
  for (int stop = 0; stop < 3; ++stop) {
    fault::pause(story, Preferring::kPreferred, 1500ms);
    story.run_for(15s);
  }
  KNOWN_BUG("F1908") EXPECT_THAT(story.moves(), Each(Le(4)));
  story.conclude();
}

TEST(APreferredRelay, IsWaitedForWhenTheRestOfItsSiteIsBackFirst) {
  Preferring story;
  story.open();
  for (const Node relay : std::vector<Node>{0, 1, 2})
    fault::crash(story, relay, relay == Preferring::kPreferred ? 15s : 3s, fault::Disk::kEmpty);
  story.run_for(15s);
  story.expect_all_home(2);
}

TEST(APreferredRelay, GetsTheMatchesThatItsMatesFoundedWhileItWasDown) {
  for (const char* const pin : {"", "a"}) {
    Preferring story;
    fault::crash(story, Preferring::kPreferred, 6s);
    story.run_for(2s);
    story.open(pin);
    ASSERT_THAT(story.authorities(), Each(testing::AnyOf(0, 2)));
    story.expect_all_home(1);
  }
}

TEST(APreferredRelay, TakesNoMatchOutOfItsCell) {
  Preferring story(3);
  fault::crash(story, Preferring::kPreferred, 6s);
  story.run_for(2s);
  story.open();
  story.run_for(20s);
  EXPECT_THAT(story.moves(), Each(0));
  story.conclude();
}

TEST(APreferredRelay, ThatStaysAwayLosesItsMatchesToItsMatesForGood) {
  Preferring story;
  story.open();
  fault::crash(story, Preferring::kPreferred, 140s);
  story.run_for(170s);
  EXPECT_THAT(story.authorities(), Each(testing::AnyOf(0, 2)));
  EXPECT_THAT(story.moves(), Each(2));
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
