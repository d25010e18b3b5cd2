// What the client does about a wall clock, an old caller, and a silence of its authority.
#include "tests/client/player.h"

namespace tw::client::testing {
namespace {

TEST(WallClock, AnArrivalThatItMisdatesCostsNoInput) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  const auto take = player.endpoint->take;
  bool misdated = false;
  player.endpoint->take = [&](ByteView datagram) {
    if (std::exchange(misdated, true)) return take(datagram);
    tw_client_receive(player.client, (mesh.now - 1h).time_since_epoch().count(), datagram.data(),
                      static_cast<std::uint32_t>(datagram.size()));
  };
  player.run(1s);
  player.forget();
  player.run(1s);
  EXPECT_GE(player.verdicts.size(), 58U);
  EXPECT_EQ(player.share_on_tick(), 1);
}

TEST(Stats, TheUnsizedCallWritesNoFurtherThanItEverDid) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  static_assert(offsetof(tw_client_stats, frame_stride) == 96);
  tw_client_stats stats{.frame_stride = 99};
  (tw_client_get_stats)(player.client, &stats);
  EXPECT_EQ(stats.frame_stride, 99U);
  EXPECT_EQ(stats.target_lead_us, player.stats().target_lead_us);
  EXPECT_EQ(player.stats().frame_stride, 1U);
}

TEST(Alarm, DoesNotMultiplyTheUplink) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(2s);
  const auto bytes_in = [&](Duration span) {
    const tw_client_stats before = player.stats();
    player.run(span);
    const tw_client_stats after = player.stats();
    return after.bytes_sent - before.bytes_sent + 28 * (after.datagrams_sent - before.datagrams_sent);
  };
  const std::uint64_t usual = bytes_in(3s);
  mesh.match.commits = false;
  EXPECT_LT(bytes_in(3s), 2 * usual);
}

}  // namespace
}  // namespace tw::client::testing
