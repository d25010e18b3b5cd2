#include <gtest/gtest.h>

#include "match/referee.h"
#include "tests/base/known_bug.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

TEST(Replacement, FollowsAMovedInputHoweverManyWereRefusedSince) {
  const MatchClock clock{Instant{1h}, 60};
  const Replica start{Ledger(2, 60), Bytes(sizeof(summing::State))};
  Referee referee(summing::game(), start, Referee::Succession::kOrderly, clock, clock.origin);
  referee.join(0, ConnectionId{1});
  for (std::uint32_t tick = 1; tick <= 30; ++tick) {
    referee.advance(clock.due(Tick{tick}));
    referee.written(LogIndex{tick});
    referee.commit_through(LogIndex{tick});
  }

  const Instant now = clock.due(Tick{30});
  referee.admit(0, {Tick{5}, IfLate::kMove}, now);
  const Tick moved_to = referee.ledger().ruling(0, InputSeq{0}).applied_at;
  ASSERT_GE(moved_to, Tick{30});
  for (std::size_t count = 0; count < kOpenInputsMax; ++count) referee.admit(0, {Tick{6}}, now);
  const Receipt receipt = std::get<Receipt>(referee.obey({.key = {1}, .kind = BackendOrder::Kind::kReplace}));
  KNOWN_BUG("F33") EXPECT_GT(receipt.tick.value, moved_to.value);
}

}  // namespace
}  // namespace tw
