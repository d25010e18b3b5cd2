#include <gtest/gtest.h>

#include "crypto/keys.h"
#include "relay/relay.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

TEST(OpenRequests, LookUpsThatWaitForAbsentHomesCrowdNothingOut) {
  const auto mesh = std::make_shared<Mesh>();
  mesh->secret = fresh_secret();
  // All of 127/8 is loopback, so an address from our process id keeps tests that run at once apart.
  const auto process = static_cast<unsigned>(getpid());
  const Address first =
      Address::from_v4({127, static_cast<std::uint8_t>(128 + (process >> 16) % 127),
                        static_cast<std::uint8_t>(process >> 8), static_cast<std::uint8_t>(process)},
                       1100);
  for (std::uint8_t index = 0; index < 3; ++index) {
    const std::string name(1, static_cast<char>('a' + index));
    const Address address = first.plus_ports(2 * index);
    mesh->sites.push_back({name});
    mesh->relays.push_back({static_cast<RelayId>(index + 1), name, index, 1, address, address});
  }
  const ScratchFolder scratch;
  RelayProcess relay({.self = RelayId{1}, .bind = first, .data = scratch.path}, mesh, {});
  ASSERT_TRUE(std::holds_alternative<reply::Status>(relay.ask(request::Status{})));

  // Each stays open for seconds.
  for (std::uint64_t number = 0; number < 6000; ++number) {
    MatchId match;
    std::memcpy(match.bytes.data(), &number, sizeof number);
    relay.ask(request::ReadResult{match}, [](const Reply& /*reply*/) {});
  }
  const Reply reply = relay.ask(request::PingTicket{});
  EXPECT_TRUE(std::holds_alternative<reply::PingTicket>(reply));
}

}  // namespace
}  // namespace tw
