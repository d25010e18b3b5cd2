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

TEST_F(Program, RelaysFindEachOtherByNameAndTakeSecretsFromFilesAtEachReload) {
  for (RelayEntry& relay : file_.relays) relay.address_name = relay.trunk_name = relay.api_name = "localhost";
  file_.secret_file = folder_ / "secret";
  file_.token_file = folder_ / "token";
  file_.signing_key_file = folder_ / "signing-key";
  std::ofstream(file_.signing_key_file) << to_hex(file_.signing_key.value()) << '\n';
  fs::permissions(file_.signing_key_file, fs::perms{0600});
  std::ofstream(file_.secret_file) << to_hex(file_.secret) << '\n';
  std::ofstream(file_.token_file) << file_.token << '\n';
  write_mesh_file(file_, path_, IfExists::kReplace);
  fs::permissions(path_, fs::perms{0644});
  fs::permissions(file_.secret_file, fs::perms{0600});
  fs::permissions(file_.token_file, fs::perms{0644});
  EXPECT_THAT(
      run({"mesh", "check", "--offline"}).output,
      ::testing::AllOf(HasSubstr("token holds the mesh's secrets"), Not(HasSubstr("mesh.toml holds"))));
  start_relays();
  EXPECT_TRUE(can_join(client("london-1").create(lobby_near("paris"))));

  std::ofstream(file_.token_file).flush();
  EXPECT_THAT(reload("paris-1"), HasSubstr("token_file names a file that is empty"));
  file_.token = to_hex(fresh_secret());
  std::ofstream(file_.token_file) << file_.token;
  reload_with_new_token("paris-1");
}

}  // namespace
}  // namespace tw::cli
