#include "lab/bots/shared_socket.h"

#include <gtest/gtest.h>

#include <set>

#include "lab/mesh/venue.h"
#include "net/clock.h"
#include "net/socket_port.h"

namespace tw::lab {
namespace {

TEST(SharedSocket, EachBotHasItsOwnAddressAndGetsItsOwnReplies) {
  constexpr std::size_t kBots = 3 * SharedSocket::kBatch + 1;
  const Venue venue;
  SharedSocket bots(venue.bots_prefix);
  const auto echo = net::open_socket_port(venue.lab_ip);
  for (std::size_t bot = 0; bot < kBots; ++bot) {
    const auto host = static_cast<HostNumber>(bot * 600);
    bots.send(host, echo->address(), bytes_of(std::to_string(host)));
  }
  bots.flush();

  std::set<Address> seen;
  std::size_t replies = 0;
  for (const Instant deadline = net::now() + 10s; replies < kBots && net::now() < deadline;) {
    echo->receive_turn([&](const net::Datagram& datagram) {
      seen.insert(datagram.from);
      echo->send(datagram.from, datagram.bytes);
    });
    echo->flush();
    for (const SharedSocket::Datagram& reply : bots.receive()) {
      EXPECT_EQ(text_of(reply.bytes), std::to_string(reply.to));
      EXPECT_EQ(reply.from, echo->address());
      ++replies;
    }
  }
  EXPECT_EQ(seen.size(), kBots);
  EXPECT_EQ(replies, kBots);
  EXPECT_EQ(bots.dropped(), 0U);
}

}  // namespace
}  // namespace tw::lab
