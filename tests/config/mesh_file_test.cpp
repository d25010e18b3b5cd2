#include "config/mesh_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/toml_reader.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSecret = "7c1f9a42e6b3d8057a9ec2415fd0b86e39a7c4f1028d5be6a3179c0e4db2f855";
constexpr std::string_view kToken = "hT3xq9LmZ0vB7cKe2RwY5nUa8sDf1GjP";

std::string good_file() {
  return fmt::format(R"(secret = "{}"
token = "{}"
[[sites]]
name = "paris"
[[sites]]
name = "london"
[[relays]]
id = 7
name = "paris-1"
site = "paris"
threads = 2
address = "127.0.0.1:7000"
api = "127.0.0.1:7080"
[[relays]]
id = 3
name = "london-1"
site = "london"
address = "127.0.0.1:7003"
api = "127.0.0.1:7081"
)",
                     kSecret, kToken);
}

std::string replaced(std::string text, std::string_view from, std::string_view to) {
  for (std::size_t at = text.find(from); at != std::string::npos; at = text.find(from, at + to.size())) {
    text.replace(at, from.size(), to);
  }
  return text;
}

MeshFile parse(const std::string& text) {
  return parse_mesh_file(text, "/etc/tidewater/mesh.toml");
}

std::string complaint_about(const std::string& text) {
  try {
    parse(text);
  } catch (const ConfigError& error) {
    return error.what();
  }
  return "";
}

TEST(MeshFile, AGatewayNeedsTlsBeyondLoopbackAndComesBackFromItsText) {
  const std::string gateway = good_file() + "gateway = 'London.example:443'\n";
  EXPECT_THAT(complaint_about(gateway), HasSubstr("set gateway_certificate and gateway_key"));
  EXPECT_THAT(complaint_about(good_file() + "gateway_key = 'k'"),
              HasSubstr("only for a relay with a `gateway`"));
  for (const char* const origins : {"[]", "['a.example']", "['https://a.example/']", "['https://*.example']"})
    EXPECT_THAT(complaint_about(fmt::format("origins = {}\n{}", origins, good_file())),
                HasSubstr("origins must"));
  EXPECT_EQ(parse(good_file() + "gateway = 'localhost:81'").mesh().relays[0].gateway, "ws://localhost:81");

  const MeshFile file = parse("origins = ['https://a.example', 'http://[::1]:80']\n" + gateway +
                              "gateway_certificate = 'c'\ngateway_key = 'k'");
  EXPECT_EQ(file.mesh().relays[0].gateway, "wss://london.example:443");
  EXPECT_EQ(file.find("london-1")->gateway->bind, Address::parse("[::]:443"));
  EXPECT_EQ(parse(to_toml(file)), file);
  EXPECT_EQ(key_needing_restart(parse(good_file()), file, "london-1"), "gateway");
  EXPECT_EQ(key_needing_restart(parse(good_file()), file, "paris-1"), std::nullopt);
}

TEST(MeshFile, FillsInDefaults) {
  const MeshFile file = parse(good_file());
  const RelayEntry& london = *file.find("london-1");
  EXPECT_EQ(file.seats, 3);
  EXPECT_EQ(london.threads, 1);
  EXPECT_EQ(london.bind, london.address);
  EXPECT_EQ(london.trunk_address, london.address);
  EXPECT_EQ(london.data, "/etc/tidewater/data/london-1");
  EXPECT_EQ(london.api_url(), "http://127.0.0.1:7081");
}

TEST(MeshFile, ARelayMayBePrivateBehindAnEntryRelay) {
  const std::string hidden =
      replaced(good_file(), "address = \"127.0.0.1:7000", "trunk_address = \"10.0.0.1:7000");
  EXPECT_THAT(complaint_about(hidden), HasSubstr("address is missing"));
  const std::string entry = hidden + "entry = true\ntrunk_address = \"10.0.0.2:7003\"\n";
  const MeshFile file = parse(entry + "trunk_bind = \"10.0.0.2:7003\"");
  EXPECT_TRUE(file.find("paris-1")->is_private);
  EXPECT_EQ(file.find("paris-1")->bind.to_string(), "10.0.0.1:7000");
  EXPECT_FALSE(file.mesh().sites[1].holds_seats);
  EXPECT_EQ(parse(to_toml(file)), file);
  EXPECT_THAT(complaint_about(entry + "trunk_bind = \"0.0.0.0:7004\""), HasSubstr("overlaps bind"));
  EXPECT_THAT(complaint_about(replaced(good_file(), "api =", "entry = true\napi =")), HasSubstr("all entry"));
}

TEST(MeshFile, GivesAMeshInOrderOfId) {
  const Mesh mesh = parse(good_file()).mesh();
  ASSERT_EQ(mesh.relays.size(), 2U);
  EXPECT_EQ(mesh.relays[0].name, "london-1");
  EXPECT_EQ(mesh.sites[mesh.find(RelayId{7})->site].name, "paris");
  EXPECT_EQ(to_hex(mesh.secret), kSecret);
}

TEST(MeshFile, ReadsTheSameAsWindowsSavesIt) {
  EXPECT_EQ(parse("\xEF\xBB\xBF" + replaced(good_file(), "\n", "  \r\n")), parse(good_file()));
}

TEST(MeshFile, NamesEachMistakeAndItsLine) {
  struct Mistake {
    std::string_view from, to, complaint;
  };
  const std::string zeros(64, '0');
  const std::vector<Mistake> mistakes{
      {"threads = 2", "thread = 2", ":11: relays.thread is an unknown key"},
      {"threads = 2", "threads = \"2\"",
       ":11: relays.threads must be an integer from 1 to 64, without quotes"},
      {"threads = 2", "threads = 2\ncpus = [1]", ":12: relays.cpus must name 2 CPUs"},
      {"threads = 2", "threads = 3", ":18: relays.address overlaps line 12 at 127.0.0.1:7003"},
      {"threads = 2", "io = \"xdp\"", ":7: relays.interface is missing"},
      {"threads = 2", "io = \"dpdk\"", R"(:11: relays.io must be one of "sockets", "xdp")"},
      {"threads = 2", "data = \"data/./london-1/\"", ":14: relays.data is the same as on line 11"},
      {"threads = 2", "tls_key = \"key.pem\"", ":7: relays.tls_certificate is missing"},
      {"id = 3", "id = 7", ":15: relays.id is the same as on line 8"},
      {"id = 3", "id = 0", ":15: relays.id must be an integer from 1"},
      {"london-1", "paris-1", ":16: relays.name is the same as on line 9"},
      {"london-1", "../london", ":16: relays.name must be 1 to 48 ASCII letters"},
      {"name = \"paris\"", "name = \"paris\"\nlatitude = 49", ":3: sites.longitude is missing"},
      {"site = \"london\"", "site = \"londn\"", ":17: relays.site \"londn\" is not one of [[sites]]"},
      {"site = \"london\"", "site = \"paris\"", ":6: sites.name \"london\" has no relay"},
      {"127.0.0.1:7003", "127.0.0.256:7003", ":18: relays.address must be a numeric address"},
      {"127.0.0.1:7003", "0.0.0.0:7003", ":18: relays.address must be an address that others can send to"},
      {"127.0.0.1:7003", "127.0.0.1:65535", ":18: relays.address needs 2 ports"},
      {"127.0.0.1:7081", "127.0.0.1:7080", ":19: relays.api is the same as on line 13"},
      {"127.0.0.1:7081", "[::]:7081", ":19: relays.api is not loopback"},
      {"[[sites]]\nname = \"paris\"", "seats = 4", ":3: seats must be 3 or 5"},
      {"token =", "version = 2\nfuture = 1\ntoken =", ":2: version is newer than 1"},
      {"secret =", "# secret =", ":1: secret is missing"},
      {kSecret, "changeme", ":1: secret must be 64 hexadecimal digits"},
      {kSecret, zeros, ":1: secret is weak"},
      {kSecret, "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f", ":1: secret is weak"},
      {kToken, "hunter2", ":2: token must be 32 to 256 printable characters"},
      {kToken, "MyTidewaterT0kenMyTidewaterT0ken", ":2: token is weak"},
      {kToken, kSecret, ":2: token must differ from the secret"},
      {"id = 3", "id 3", ":15: not valid TOML"},
  };
  for (const auto& [from, to, complaint] : mistakes) {
    const std::string said = complaint_about(replaced(good_file(), from, to));
    EXPECT_THAT(said, HasSubstr("mesh.toml" + std::string(complaint)));
    EXPECT_THAT(said, Not(HasSubstr(kSecret)));
    EXPECT_THAT(said, Not(HasSubstr(kToken)));
  }
}

TEST(MeshFile, RelaysOnDifferentMachinesMayShareBindApiAndFolder) {
  std::string text = replaced(good_file(), "7081", "7080");
  text = replaced(text, "127.0.0.1:7000", "192.0.2.1:7000");
  text = replaced(text, "127.0.0.1:7003", "192.0.2.2:7000");
  text = replaced(text, "api =", "bind = \"[::]:7000\"\ndata = \"/var/lib/tidewater\"\napi =");
  EXPECT_EQ(complaint_about(text), "");
}

TEST(MeshFile, RefusesHugeAndDeepFilesQuickly) {
  EXPECT_THAT(complaint_about(std::string(kTomlBytesMax + 1, '\n')), HasSubstr("larger than"));
  EXPECT_THAT(complaint_about(replaced(std::string(100'000, 'a'), "a", "a.") + "a = 1"),
              HasSubstr("longer than"));
  EXPECT_THAT(complaint_about("a = " + std::string(5000, '[')), HasSubstr("not valid TOML"));
}

TEST(MeshFile, TakesRandomSecretsAndTokens) {
  Random random(Secret{1});
  MeshFile file = parse(good_file());
  for (int i = 0; i < 300; ++i) {
    std::array<std::uint8_t, 16> token{};
    random.fill(token);
    random.fill(file.secret);
    file.token = to_hex(token);
    ASSERT_EQ(complaint_about(to_toml(file)), "");
  }
}

TEST(MeshFile, ReadsBackEveryKeyThatItWrites) {
  MeshFile file = parse(good_file());
  file.seats = 5;
  file.places = {{"london", {51.5, -0.1}}, {"paris", {49, 2}}};
  file.other_secret = fresh_secret();
  file.tokens = {{"dashboards", Scope::kRead, to_hex(fresh_secret())},
                 {"studio", Scope::kMatchmake, to_hex(fresh_secret()), {}, {"lantern", "a \"b\""}}};
  file.games = {{"/games/a \"b\"\\c.so", "first line\nid = 'ü'"}};
  RelayEntry& relay = file.relays[0];
  relay.cpus = {4, 5};
  relay.trunk_address = *Address::parse("[::1]:9000");
  relay.bind = *Address::parse("[::]:7000");
  relay.tls = TlsFiles{"/tls/chain.pem", "/tls/key.pem"};
  relay.egress_mbit_s = 12.5;
  relay.datagrams_s = 250'000;
  relay.xdp_interface = "eth0";
  file.relays[1].proves_xdp = true;
  file.relays[1].api_plain_http = true;
  EXPECT_EQ(parse(to_toml(file)), file);
}

TEST(MeshFile, ATokensNameAndBothItsValuesAreInTheFingerprint) {
  const MeshFile file = parse_mesh_file(
      good_file() + fmt::format("[[tokens]]\nname = 'a'\nscope = 'read'\ntoken = '{}'\nother_token = '{}'\n",
                                to_hex(derive({}, "old")), to_hex(derive({}, "new"))),
      "mesh.toml");
  EXPECT_EQ(parse_mesh_file(to_toml(file), "mesh.toml").tokens, file.tokens);
  for (const auto key : {&ScopedToken::name, &ScopedToken::token, &ScopedToken::other_token}) {
    MeshFile changed = file;
    changed.tokens.back().*key += "2";
    EXPECT_NE(changed.fingerprint(), file.fingerprint());
  }
}

TEST(MeshFile, LimitsATokenToSomeGamesOrRefusesTo) {
  const auto with = [](const std::string& scope, const std::string& games) {
    return good_file() + fmt::format("[[tokens]]\nname = 'a'\nscope = '{}'\ngames = {}\ntoken = '{}'\n",
                                     scope, games, to_hex(derive({}, "token")));
  };
  EXPECT_THAT(complaint_about(with("read", "[]")), testing::HasSubstr("tokens.games must name"));
  EXPECT_THAT(complaint_about(with("operate", "['x']")), testing::HasSubstr("tokens.games cannot limit"));
  const MeshFile limited = parse(with("read", "['x']"));
  MeshFile unlimited = limited;
  unlimited.tokens.back().games.clear();
  EXPECT_NE(limited.fingerprint(), unlimited.fingerprint());
  EXPECT_TRUE(limited.mesh().limits_tokens);
  EXPECT_FALSE(unlimited.mesh().limits_tokens);
}

TEST(MeshFile, IsWrittenPrivatelyAndNeverOverAnother) {
  namespace fs = std::filesystem;
  const ScratchFolder folder;
  const fs::path path = folder.path / "mesh.toml";
  const MeshFile first = parse(good_file());
  MeshFile second = first;
  second.secret = fresh_secret();

  write_mesh_file(first, path, IfExists::kFail);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THROW(write_mesh_file(second, path, IfExists::kFail), ConfigError);
  EXPECT_EQ(read_mesh_file(path), first);
  write_mesh_file(second, path, IfExists::kReplace);
  EXPECT_EQ(read_mesh_file(path), second);
  EXPECT_THROW(read_mesh_file(folder.path), ConfigError);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder.path), {}), 1) << "a draft was left behind";
}

TEST(MeshFile, KnowsWhichChangesNeedARestart) {
  const MeshFile running = parse(good_file());
  MeshFile next = running;
  next.token = "another";
  next.relays[1].threads = 4;
  EXPECT_EQ(key_needing_restart(running, next, "paris-1"), std::nullopt);
  EXPECT_EQ(key_needing_restart(running, next, "london-1"), "threads");
  next.secret = fresh_secret();
  EXPECT_EQ(key_needing_restart(running, next, "paris-1"), "secret");
  next.other_secret = running.secret;
  EXPECT_EQ(key_needing_restart(running, next, "paris-1"), "secret") << "a step of the rotation was skipped";
}

TEST(TomlTable, ReadsNumbersListsAndNestedTables) {
  const TomlTable top = TomlTable::parse("a = 2\nb = [1, 2.5]\nc = nan\n[d]\ne = { f = ['x'] }", "t.toml");
  EXPECT_EQ(top.number("a", 0, 5), 2.0);
  EXPECT_EQ(top.number("absent", 0, 5, 1.5), 1.5);
  EXPECT_THAT(top.numbers("b", 0, 5), testing::ElementsAre(1, 2.5));
  EXPECT_THAT(top.table("d").table("e").texts("f"), testing::ElementsAre("x"));
  EXPECT_TRUE(top.table("absent").keys().empty());
  EXPECT_THROW(static_cast<void>(top.number("c", 0, 5)), ConfigError);
  EXPECT_THROW(static_cast<void>(top.numbers("b", 0, 2)), ConfigError);
  EXPECT_THAT([&] { top.table("d").table("e").allow_only({"g"}); },
              testing::ThrowsMessage<ConfigError>(HasSubstr("t.toml:5: d.e.f is an unknown key")));
}

}  // namespace
}  // namespace tw
