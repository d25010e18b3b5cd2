// A busy shard's other work makes as few frames late as it can.
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

class Punctuality : public testing::Test {
 protected:
  /// Led at the first of these sites, with standbys at the others. One by one, so that they spread over the
  /// beats.
  std::set<MatchId> host(int count, const std::vector<std::string>& sites) {
    std::set<MatchId> ids;
    while (std::ssize(ids) < count) {
      const Fixture& match =
          story_.host({.entrants = wired(2).entrants, .pin = sites.front(), .sites = sites});
      story_.run_for(300ms);
      ids.insert(match.id());
    }
    return ids;
  }

  /// Once `blow` has struck.
  std::uint32_t late_ticks(const std::set<MatchId>& matches, const auto& blow) {
    story_.run_for(3s);
    std::uint32_t late = 0;
    story_.on_report = [&](Node /*relay*/, const Report& report) {
      const auto* const activity = std::get_if<report::Activity>(&report);
      if (activity != nullptr && matches.contains(activity->match)) late += activity->late_ticks;
    };
    blow();
    story_.run_for(2s);
    story_.on_report = nullptr;
    return late;
  }

  Story story_;
};

TEST_F(Punctuality, ATakeoverMakesNoOtherMatchLate) {
  const std::set<MatchId> bystanders = host(8, {"b", "d", "e"});
  host(24, {"a", "b", "c"});
  story_.machines[1]->step_cost = 60us;
  EXPECT_EQ(late_ticks(bystanders, [&] { fault::crash(story_, 0, kForGood); }), 0U);
  EXPECT_EQ(story_.tally.takeovers, 24);
  story_.conclude();
}

TEST_F(Punctuality, NorDoesOneByStandbysThatHaveFarToCatchUp) {
  std::set<MatchId> bystanders = host(8, {"b", "d", "e"});
  bystanders.merge(host(8, {"c", "d", "e"}));
  host(24, {"a", "b", "c"});
  for (Node heir = 1; heir <= 2; ++heir) {
    fault::crowd(story_, heir, 10s);
    story_.machines[heir]->step_cost = 130us;
  }
  EXPECT_EQ(late_ticks(bystanders, [&] { fault::crash(story_, 0, kForGood); }), 0U);
  EXPECT_EQ(story_.tally.takeovers, 24);
  story_.conclude();
}

// As after a failover. Reading them takes 2 ms, and answering twice as long.
TEST_F(Punctuality, ARushOfQuestionsWaitsBehindFrames) {
  constexpr int kRushes = 20;
  constexpr int kEach = 25;
  const std::set<MatchId> bystanders = host(4, {"b", "d", "e"});
  std::deque<Handmade> askers;
  int answers = 0;
  for (int count = 0; count < 8; ++count) {
    Fixture& match = story_.host({.entrants = wired(2).entrants, .pin = "a", .sites = {"a", "b", "c"}});
    story_.run_for(300ms);
    Handmade& asker = askers.emplace_back(story_, match, 0, 1);
    asker.on_message = [&](const down::Message& told) {
      answers += std::holds_alternative<down::Route>(told);
    };
  }
  const auto rush = [&] {
    for (Handmade& asker : askers) asker.greet(1);
    story_.machines[1]->starvation.per_datagram = 10us;
    for (int count = 0; count < kRushes; ++count) {
      for (Handmade& asker : askers) {
        for (int each = 0; each < kEach; ++each) asker.say(encode(up::Message{up::Where{}}));
      }
      story_.run_for(101ms);
    }
    story_.machines[1]->starvation = {};
  };
  EXPECT_EQ(late_ticks(bystanders, rush), 0U);
  EXPECT_EQ(answers, kRushes * kEach * std::ssize(askers));
}

TEST_F(Punctuality, FramesThatWaitForTimeDoNotKeepLostSeatsFromBeingReplaced) {
  host(24, {"a", "b", "c", "d"});
  int lost = 0;
  int replaced = 0;
  story_.on_report = [&](Node /*relay*/, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity == nullptr) return;
    lost += activity->kind == report::Activity::Kind::kSeatLost ? 1 : 0;
    replaced += activity->kind == report::Activity::Kind::kWhole ? 1 : 0;
  };
  story_.machines[0]->starvation.per_datagram = 100us;
  fault::crash(story_, 1, kForGood);
  story_.run_for(1s);
  EXPECT_GT(lost, 12);
  EXPECT_EQ(replaced, lost);
  story_.on_report = nullptr;
  story_.machines[0]->starvation = {};
  story_.conclude();
}

TEST_F_OVER_SEEDS(Punctuality, AStallCostsOnlyTheFramesThatFellDueInIt) {
  story_.machines[0]->starvation.per_datagram = 60us;
  const std::set<MatchId> matches = host(24, {"a", "b", "c"});
  ASSERT_GT(story_.loads().at(0).busy, 0.7);
  // Four beats of eight.
  const auto late = late_ticks(matches, [&] { fault::pause(story_, 0, 8ms); });
  EXPECT_LE(late, 18U);
  MISSES_AT_MOST(3) EXPECT_LE(late, 12U);
  story_.conclude();
}

}  // namespace
}  // namespace tw::sim
