#include "lab/fleet/slowdown.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "lab/mesh/child.h"
#include "lab/network/namespace.h"
#include "net/socket_address.h"

namespace tw::lab::fleet {
namespace {

TEST(Slowdown, AThiefStopsItsVictimAgainAndAgainAndLeavesItRunning) {
  const Child victim({"/bin/sleep", "600"}, "/dev/null");
  int status = 0;
  {
    const Thief thief({victim.pid()}, 0.4, 1);
    for (int stops = 0; stops < 3; ++stops) {
      ASSERT_EQ(waitpid(victim.pid(), &status, WUNTRACED), victim.pid());
      ASSERT_TRUE(WIFSTOPPED(status));
    }
  }
  ASSERT_EQ(waitpid(victim.pid(), &status, WUNTRACED | WCONTINUED), victim.pid());
  EXPECT_TRUE(WIFCONTINUED(status));
}

/// Of a burst of 100 on loopback, how many have come at once.
int arrivals_at(std::uint16_t port) {
  const net::Descriptor fd(net::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "socket"));
  const auto own = net::SocketAddress::of(Address::from_v4({127, 0, 0, 1}, port));
  net::checked(bind(fd.get(), &own.any, own.size()), "bind");
  char byte = 0;
  for (int sent = 0; sent < 100; ++sent) sendto(fd.get(), &byte, 1, 0, &own.any, own.size());
  int count = 0;
  while (recv(fd.get(), &byte, 1, 0) == 1) ++count;
  return count;
}

TEST(Slowdown, ANarrowLinkHoldsBackOnlyTheFleetsPacketsAndOnlyWhileItLives) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root";
  const NetworkNamespace network = NetworkNamespace::make();
  network.run("ip link set lo up");
  network.inside([] {
    {
      const NarrowLink link("lo", 8);
      EXPECT_LT(arrivals_at(7101), 50);
      EXPECT_GT(arrivals_at(9000), 50);
    }
    EXPECT_GT(arrivals_at(7001), 50);
  });
}

}  // namespace
}  // namespace tw::lab::fleet
