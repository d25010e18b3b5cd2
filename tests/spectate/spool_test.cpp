#include "spectate/spool.h"

#include <gtest/gtest.h>

#include "match/referee.h"
#include "tests/match/summing_game.h"

namespace tw::spectate {
namespace {

bool offers_a_state(const Replica& replica) {
  const MatchSpec spec{.setup = {.players = {1, GameSetup::Player{}}}};
  const Log log;
  Spool spool;
  spool.follow({spec, replica, LogIndex{}, log}, 1min, Instant{1h});
  return spool.offer(LogIndex{}, Instant{2h}).key_bytes > 0;
}

TEST(Spool, OffersNoStateOfASeatThatDivergedBeforeTheGameCrashed) {
  const MatchClock clock{Instant{1h}, 60};
  Replica standby{Ledger(1, 60), Bytes(sizeof(summing::State))};
  EXPECT_TRUE(offers_a_state(standby));
  Referee authority(summing::game(), standby, Referee::Succession::kOrderly, clock, clock.origin);
  const auto play = [&](Tick tick) {
    EXPECT_TRUE(standby.replay(summing::game(), authority.advance(clock.due(tick)).payload));
    authority.written(LogIndex{tick.value});
  };
  summing::damage(standby);
  play(Tick{1});
  authority.join(0, ConnectionId{1});
  authority.admit(0, {Tick{2}, IfLate::kRefuse, {1, {summing::kPoison}}}, clock.due(Tick{1}));
  play(Tick{2});
  ASSERT_FALSE(standby.fit);
  ASSERT_EQ(standby.ledger.ending().value().reason, EndReason::kGameFault);

  const Referee successor(summing::game(), standby, Referee::Succession::kTakeover, clock,
                          clock.due(Tick{9}));
  successor.copy_to(standby);
  EXPECT_FALSE(offers_a_state(standby));
}

}  // namespace
}  // namespace tw::spectate
