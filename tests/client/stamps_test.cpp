// The ticks that a game is given to stamp, when the match's clock slips.
#include "tests/client/player.h"

namespace tw::client::testing {
namespace {

TEST(Stamps, NoneIsGivenTwiceOrSkippedForLongWhenTheMatchClockSlips) {
  for (const Duration outage : {1100ms, 1500ms, 10'000ms}) {
    SCOPED_TRACE(to_ms(outage));
    FakeMesh mesh({});
    Player player(mesh);
    player.run(2s);
    mesh.relays[0].up = false;
    player.run(outage);
    mesh.match.origin += outage - 52 * Duration{1s} / 60;
    mesh.promote(1, {1, 2, 3});
    player.run(500ms);
    const std::size_t resumed = player.verdicts.size();
    player.run(1s);

    EXPECT_NEAR(static_cast<double>(player.verdicts.size() - resumed), 60, 2);
    for (std::size_t at = 1; at < player.verdicts.size(); ++at) {
      ASSERT_GT(player.verdicts[at].stamp, player.verdicts[at - 1].stamp);
      ASSERT_TRUE(at < resumed || player.verdicts[at].fate == TW_FATE_APPLIED);
    }
  }
}

}  // namespace
}  // namespace tw::client::testing
