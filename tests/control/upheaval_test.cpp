// What a fleet did when a saved result went unread (K2): a site dies and a disk is emptied together.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// Saves a result on its first `reached` homes, of which one then dies and another comes back empty.
void read_after_two_losses(std::size_t reached, std::size_t dead, std::size_t emptied) {
  SCOPED_TRACE(testing::Message() << reached << " reached, " << dead << " dead, " << emptied << " emptied");
  World world(europe(8));
  const MatchId match = numbered_match(1);
  const std::vector<RelayId> homes = world.homes_of(match);
  const std::span missed = std::span(homes).subspan(reached);
  for (const RelayId home : missed) world.machine(home).cut_off = true;
  world.finish(homes[0], match);
  world.run_for(3s);
  ASSERT_TRUE(world.shards().saved().contains(match));
  ASSERT_EQ(world.copies_of(match), reached);

  world.kill(homes[dead]);
  world.restart(homes[emptied], {});
  for (const RelayId home : missed) world.machine(home).cut_off = false;
  const auto read_everywhere = [&](bool may_be_unavailable) {
    for (const Relay& relay : world.mesh().relays) {
      if (!world.machine(relay.id).plane) continue;
      const Reply reply = world.ask(relay.id, request::ReadResult{match});
      EXPECT_TRUE(is<reply::Saved>(reply) || (may_be_unavailable && is<reply::Unavailable>(reply)))
          << reply.index();
    }
  };
  read_everywhere(true);
  world.run_for(3s);
  read_everywhere(reached == 2);
  world.start(homes[dead]);
  world.run_for(3s);
  read_everywhere(false);
}

TEST(Upheaval, ASavedResultIsReadWhileAnyCopyIsInReachAndIsNeverDenied) {
  for (std::size_t reached = 2; reached <= kHomesMax; ++reached) {
    for (std::size_t dead = 0; dead < reached; ++dead) {
      for (std::size_t emptied = 0; emptied < reached; ++emptied) {
        if (emptied != dead) read_after_two_losses(reached, dead, emptied);
      }
    }
  }
}

}  // namespace
}  // namespace tw::test
