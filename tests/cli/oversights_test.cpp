// What `mesh check` must find in a mesh file, the files that it names, and its relays.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "api/relay_json.h"
#include "api/server.h"
#include "cli/commands.h"
#include "cli/exposure.h"
#include "cli/findings.h"
#include "game/module.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

using testing::Contains;
using testing::IsEmpty;

MeshFile three_sites() {
  MeshFile file{.sites = {"lima", "oslo", "rome"}};
  for (const std::string& site : file.sites)
    file.relays.push_back(
        {.id = static_cast<RelayId>(file.relays.size() + 1), .name = site + "-1", .site = site});
  return file;
}

/// Of relays that are 5 ms apart and well, but for what `status` says.
std::vector<api::Json> statuses_of(const MeshFile& file, const GameList& games, reply::Status status = {},
                                   std::shared_ptr<const api::Certificate> certificate = {}) {
  for (const RelayEntry& relay : file.relays) {
    status.peers.push_back({.seat = {relay.id, relay.name, relay.site},
                            .up = true,
                            .same_mesh = true,
                            .rtt = 5ms,
                            .spare_millicores = 400});
  }
  const api::Context context{.keyring = api::Keyring(file),
                             .games = games,
                             .certificate = std::move(certificate),
                             .mesh_file = file.fingerprint()};
  std::vector<api::Json> statuses;
  for (const reply::Status::Peer& peer : status.peers) {
    status.self = peer.seat;
    statuses.push_back(api::status_json(status, context));
  }
  return statuses;
}

/// One that signs itself.
void issue(const TlsFiles& files, std::string_view names, int days) {
  const std::string command = fmt::format(
      "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -subj /CN=relay "
      "-addext subjectAltName={} -days {} -out '{}' -keyout '{}' 2>/dev/null",
      names, days, files.certificate.string(), files.key.string());
  ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
}

TEST(Oversights, ASiteOfEntryRelaysIsNotOneOfTheThreeThatAMatchNeeds) {
  MeshFile file = three_sites();
  ASSERT_THAT(find_weaknesses(file, {}), IsEmpty());
  file.relays[2].entry = true;
  const std::vector<std::string> weaknesses = find_weaknesses(file, {});
  EXPECT_THAT(weaknesses, Contains(HasSubstr("2 of the 3 sites")));
}

TEST(Oversights, AnEntryRelayIsNoStandbyAndNeedsNone) {
  MeshFile file = three_sites();
  file.relays[2].entry = true;
  std::vector<api::Json> statuses = statuses_of(file, {load_game(HEAVY_BRAWL).game});
  statuses[0]["peers"][1]["rtt_ms"] = 200;
  for (api::Json& peer : statuses[2]["peers"]) peer["rtt_ms"] = 200;
  const std::vector<std::string> weaknesses = find_weaknesses(file, statuses);
  EXPECT_THAT(weaknesses, Contains(HasSubstr("lima has no near standby")));
  EXPECT_THAT(weaknesses, testing::Not(Contains(HasSubstr("rome has no near standby"))));
}

TEST(Oversights, ARelayThatCannotStoreRecordingsIsNamed) {
  const MeshFile file = three_sites();
  reply::Status status;
  ASSERT_THAT(find_weaknesses(file, statuses_of(file, {}, status)), IsEmpty());
  status.recordings.usage.trouble = "its format is too new";
  const std::vector<std::string> weaknesses = find_weaknesses(file, statuses_of(file, {}, status));
  EXPECT_THAT(weaknesses, Contains(HasSubstr("its format is too new")));
}

TEST(Oversights, ARelayThatMissedItsRenewedCertificateIsNamed) {
  const ScratchFolder scratch;
  const TlsFiles files{scratch.path / "relay.pem", scratch.path / "relay.key"};
  MeshFile file = three_sites();
  file.relays[0].tls = files;
  issue(files, "DNS:lima.test", 1);
  const std::vector<api::Json> statuses =
      statuses_of(file, {}, {}, std::make_shared<api::Certificate>(files));
  const auto older = Contains(HasSubstr("lima-1 serves an older certificate"));
  EXPECT_THAT(find_weaknesses(file, statuses), testing::Not(older));
  issue(files, "DNS:oslo.test", 90);
  EXPECT_THAT(find_weaknesses(file, statuses), testing::Not(older));
  issue(files, "DNS:lima.test", 90);
  EXPECT_THAT(find_weaknesses(file, statuses), older);
  issue(files, "DNS:lima.test,DNS:api.test", 90);
  EXPECT_THAT(find_weaknesses(file, statuses), older);

  // The one in force was issued a day before, for a year.
  std::vector<api::Json> long_lived = statuses;
  api::Json& served = long_lived[0].at("certificate");
  constexpr std::int64_t kDay = 86'400;
  served["begins_s"] = served.at("expires_s").get<std::int64_t>() - 2 * kDay;
  served["expires_s"] = served.at("expires_s").get<std::int64_t>() + 363 * kDay;
  issue(files, "DNS:lima.test", 90);
  EXPECT_THAT(find_weaknesses(file, long_lived), older);
}

TEST(Oversights, ARelayWhoseCertificateIsRefusedIsAProblemAndNotAnUnknown) {
  const ScratchFolder scratch;
  MeshFile file = fresh_mesh_file();
  file.sites = {"lima", "oslo"};
  std::deque<api::Server> servers;
  for (const std::string& site : file.sites) {
    const TlsFiles files{scratch.path / (site + ".pem"), scratch.path / (site + ".key")};
    issue(files, "IP:127.0.0.1", 1);
    const reply::Status status{.self = {static_cast<RelayId>(servers.size() + 1), site + "-1", site}};
    const api::Server& server = servers.emplace_back(
        Address::from_v4({127, 0, 0, 1}, 0),
        std::make_shared<api::Context>(api::Context{
            .keyring = api::Keyring(file), .certificate = std::make_shared<api::Certificate>(files)}),
        [status](const Request&, const auto& done) { done(status); });
    const Address address = Address::from_v4({127, 0, 0, 1}, server.port());
    file.relays.push_back({.id = static_cast<RelayId>(servers.size()),
                           .name = site + "-1",
                           .site = site,
                           .address = address,
                           .trunk_address = address,
                           .bind = address,
                           .api = address});
    file.relays.back().tls = files;
  }
  const Target target{.mesh = scratch.path / "mesh.toml", .ca_file = scratch.path / "lima.pem"};
  write_mesh_file(file, target.mesh, IfExists::kFail);

  testing::internal::CaptureStdout();
  EXPECT_FALSE(check_mesh(target, false));
  const std::string said = testing::internal::GetCapturedStdout();
  EXPECT_THAT(said, HasSubstr("problem: oslo-1 serves a certificate"));
  EXPECT_THAT(said, testing::Not(HasSubstr("lima-1 serves a certificate")));
}

TEST_F(Program, F290AGatewaysCertificateThatBrowsersWouldRefuseIsNamed) {
  const TlsFiles files{folder_ / "gateway.pem", folder_ / "gateway.key"};
  issue(files, "DNS:*.lima.test,IP:::1", 1);
  const api::Certificate certificate(files);
  const std::time_t now = std::time(nullptr);
  EXPECT_EQ(certificate.flaw_for("play.lima.test:443", now), std::nullopt);
  EXPECT_EQ(certificate.flaw_for("[::1]:443", now), std::nullopt);
  EXPECT_EQ(certificate.flaw_for("play.lima.test:443", certificate.facts().expires_s + 1), "it has expired");

  // A gateway needs its port for both TCP and UDP, so a claim can only make its host unique.
  const std::uint16_t claim = ports_.tcp();
  const Address bind = Address::from_v4(
      {127, 1, static_cast<std::uint8_t>(claim >> 8), static_cast<std::uint8_t>(claim)}, 7443);
  file_.relays.front().gateway = {"oslo.test:443", bind, files};
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  EXPECT_TRUE(eventually([&] {
    return contents(folder_ / file_.relays.front().name).find("does not list oslo.test") != std::string::npos;
  }));
}

TEST(Oversights, ATlsKeyThatEveryUserCanReadIsNamed) {
  const ScratchFolder scratch;
  for (const char* const name : {"token", "relay.key"}) {
    std::ofstream(scratch.path / name) << "secret";
    fs::permissions(scratch.path / name, fs::perms::owner_read | fs::perms::others_read);
  }
  MeshFile file{.relays = {{.name = "oslo-1"}}};
  file.token_file = scratch.path / "token";
  file.relays[0].tls = TlsFiles{scratch.path / "relay.pem", scratch.path / "relay.key"};
  const std::vector<std::string> exposures = exposures_of(file, scratch.path / "mesh.toml");
  ASSERT_THAT(exposures, Contains(HasSubstr("/token")));
  EXPECT_THAT(exposures, Contains(HasSubstr("/relay.key")));
}

TEST(Oversights, RelaysThatMissedANewBuildOfAGameAreNamed) {
  const ScratchFolder scratch;
  for (const char* const build : {"v1", "v2"}) {
    fs::create_directory(scratch.path / build);
    std::ofstream(scratch.path / build / "game.so", std::ios::binary) << contents(HEAVY_BRAWL) << build;
  }
  MeshFile file = three_sites();
  file.games = {{.path = scratch.path / "v1/game.so"}};
  const std::vector<api::Json> statuses = statuses_of(file, {load_game(file.games[0].path).game});
  ASSERT_THAT(find_weaknesses(file, statuses), IsEmpty());

  file.games[0].path = scratch.path / "v2/game.so";
  const std::vector<std::string> weaknesses = find_weaknesses(file, statuses);
  EXPECT_THAT(weaknesses, Contains(HasSubstr("lima-1")));
}

}  // namespace
}  // namespace tw::cli
