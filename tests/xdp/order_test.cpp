// An AF_XDP port reads a ring and a socket, and must give what they hold in the order that it came.
#include <arpa/inet.h>
#include <poll.h>
#include <sched.h>
#include <sys/wait.h>

#include <fstream>

#include "net/descriptor.h"
#include "net/xdp/receive_ring.h"
#include "tests/xdp/fixture.h"

namespace tw::testing {
namespace {

TEST_F(Xdp, ABacklogOfMalformedPacketsDoesNotStopTime) {
  const auto ports = open();
  net::Port& port = *ports[0];
  send_until(true, port, *player);
  port.receive();

  const Instant before = net::now();
  const net::Descriptor raw(socket(AF_INET, SOCK_DGRAM, 0));
  sockaddr_in to{.sin_family = AF_INET, .sin_port = htons(shard(0).port)};
  std::memcpy(&to.sin_addr, &shard(0).ip[12], sizeof to.sin_addr);
  const Bytes too_long(net::kPayloadBytesMax + 1);
  for (std::size_t sent = 0; sent < 2 * net::ReceiveRing::kBatch; ++sent) {
    ASSERT_GT(
        sendto(raw.get(), too_long.data(), too_long.size(), 0, reinterpret_cast<sockaddr*>(&to), sizeof to),
        0);
  }
  net::sleep_until(net::now() + 100ms);

  const net::Port::Batch first = port.receive();
  ASSERT_GT(port.counters().malformed, 0U);
  EXPECT_TRUE(first.datagrams.empty());
  EXPECT_GE(first.heard_until, before);
}

/// The exit status of a child that runs `body`.
int status_of_child(const auto& body) {
  const pid_t child = fork();
  if (child == 0) _exit(body());
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

TEST_F(Xdp, ArrivalsAreByTheClockOfTheRelaysTimeNamespace) {
  constexpr int kNoNamespaces = 77;
  for (const char* const offset : {"boottime -3 0", "boottime 3 0"}) {
    const int status = status_of_child([&] {
      if (unshare(CLONE_NEWTIME) != 0 ||
          !(std::ofstream("/proc/self/timens_offsets") << offset << std::flush))
        return kNoNamespaces;
      return status_of_child([&] {
        const auto ports = open(shard(0), 1);
        pollfd waiting{.fd = ports[0]->descriptor(), .events = POLLIN};
        const Instant before = net::now() + 10ms;
        net::sleep_until(before + 1ms);
        send_now(*player, shard(0), pattern(9));
        EXPECT_EQ(poll(&waiting, 1, static_cast<int>(to_ms(kPatience))), 1);
        const Instant queued = net::now();
        const Instant arrival = receive(*ports[0], 1)[0].arrival;
        EXPECT_GE(arrival, before);
        EXPECT_LE(arrival, queued);
        return HasFailure() ? 1 : 0;
      });
    });
    if (status == kNoNamespaces) GTEST_SKIP() << "it needs time namespaces";
    EXPECT_EQ(status, 0) << offset;
  }
}

}  // namespace
}  // namespace tw::testing
