#include "protocol/ticket.h"
#include "tests/cli/program.h"
#include "tests/net/port_testing.h"

namespace tw::cli {
namespace {

TEST_F(Program, ServesIpv6PlayersAndIpv4TrunksWhileBoundToNeitherAddress) {
  if (!tw::testing::has_ipv6_loopback()) GTEST_SKIP() << "this machine has no IPv6";
  for (RelayEntry& relay : file_.relays) {
    relay.address.ip = Address::parse("[::1]:1").value().ip;
    relay.bind.ip = Address::parse("[::]:1").value().ip;
  }
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  const api::Answer created = client("london-1").create(lobby_near("paris"));
  const std::string text = created.body.at("players").at(0).at("ticket");
  const Ticket ticket = std::get<Ticket>(ticket_from_text(text));
  for (const TicketRelay& named : ticket.relays)
    EXPECT_THAT(named.address.to_string(), ::testing::StartsWith("[::1]:"));
  EXPECT_TRUE(can_join(created));
}

}  // namespace
}  // namespace tw::cli
