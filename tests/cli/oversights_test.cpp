// What `mesh check` must find in the files that a mesh file names.
#include <gmock/gmock.h>

#include "api/relay_json.h"
#include "cli/exposure.h"
#include "cli/findings.h"
#include "game/module.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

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
  KNOWN_BUG("F35") EXPECT_THAT(exposures, Contains(HasSubstr("/relay.key")));
}

TEST(Oversights, RelaysThatMissedANewBuildOfAGameAreNamed) {
  const ScratchFolder scratch;
  for (const char* const build : {"v1", "v2"}) {
    fs::create_directory(scratch.path / build);
    std::ofstream(scratch.path / build / "game.so", std::ios::binary) << contents(HEAVY_BRAWL) << build;
  }
  MeshFile file{.sites = {"lima", "oslo", "rome"}};
  file.games = {{.path = scratch.path / "v1/game.so"}};
  std::vector<reply::Status::Peer> peers;
  for (const std::string& site : file.sites) {
    const auto id = static_cast<RelayId>(peers.size() + 1);
    file.relays.push_back({.id = id, .name = site + "-1", .site = site});
    peers.push_back({.seat = {id, site + "-1", site},
                     .up = true,
                     .same_mesh = true,
                     .rtt = 5ms,
                     .spare_millicores = 400});
  }
  const api::Context context{.keyring = api::Keyring(file),
                             .games = {load_game(file.games[0].path).game},
                             .mesh_file = file.fingerprint()};
  std::vector<api::Json> statuses;
  for (const auto& peer : peers)
    statuses.push_back(api::status_json({.self = peer.seat, .peers = peers}, context));
  ASSERT_THAT(find_weaknesses(file, statuses), IsEmpty());

  file.games[0].path = scratch.path / "v2/game.so";
  const std::vector<std::string> weaknesses = find_weaknesses(file, statuses);
  KNOWN_BUG("F55") EXPECT_THAT(weaknesses, Contains(HasSubstr("lima-1")));
}

}  // namespace
}  // namespace tw::cli
