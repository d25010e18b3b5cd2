#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>
#include <mutex>

#include "config/resolver.h"
#include "config/toml_reader.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Relay 1 is "a.test:7000". `second` is the rest of relay 2.
MeshFile file_with(std::string_view second = "address = 'b.test:7000'\napi = '127.0.0.1:7080'") {
  return parse_mesh_file(fmt::format(R"(
secret = "7c1f9a42e6b3d8057a9ec2415fd0b86e39a7c4f1028d5be6a3179c0e4db2f855"
token = "hT3xq9LmZ0vB7cKe2RwY5nUa8sDf1GjP"
sites = [{{name = "paris"}}]
[[relays]]
id = 1
name = "a"
site = "paris"
address = "a.test:7000"
api = "localhost:7080"
[[relays]]
id = 2
name = "b"
site = "paris"
{})",
                                     second),
                         "/mesh.toml");
}

MeshFile file_at(std::string_view address) {
  return file_with(fmt::format("address = '{}'\napi = '127.0.0.1:7080'", address));
}

TEST(DnsNames, StandForAddressesAndAreWrittenBack) {
  const MeshFile file = file_with(
      "address = 'B.test:7000'\ntrunk_address = 'b-0.relays.svc.:7000'\napi = 'b.test:80'\napi_plain_http = "
      "true");
  EXPECT_EQ(file.relays[0].api.to_string(), "127.0.0.1:7080");
  EXPECT_EQ(file.relays[1].bind.to_string(), "[::]:7000");
  EXPECT_EQ(file.relays[1].api.to_string(), "[::]:80");
  EXPECT_EQ(file.relays[1].api_url(), "http://b.test:80");
  EXPECT_EQ(parse_mesh_file(to_toml(file), "/mesh.toml"), file);
}

TEST(DnsNames, MistakesAreRefused) {
  for (const char* address :
       {"b.test", "b.test:0", "b..test:1", "http://b.test:1", "10.0.0:1", ":1", "::1:1", "é.test:1"})
    EXPECT_THAT([&] { file_at(address); }, ThrowsMessage<ConfigError>(HasSubstr("or a DNS name"))) << address;
  EXPECT_THAT([] { file_at("A.test:7001"); },
              ThrowsMessage<ConfigError>(HasSubstr("overlaps line 9 at a.test:7001")));
  EXPECT_THAT([] { file_with("address = 'b.test:1'\nbind = 'b.test:1'"); },
              ThrowsMessage<ConfigError>(HasSubstr("bind must be a numeric address")));
  EXPECT_THAT([] { file_with("address = 'b.test:1'\napi = 'b.test:1'"); },
              ThrowsMessage<ConfigError>(HasSubstr("unencrypted")));
}

TEST(DnsNames, AreInTheFingerprintAsWritten) {
  EXPECT_EQ(file_at("b.test:7000").fingerprint(), file_at("B.TEST:7000").fingerprint());
  EXPECT_NE(file_at("b.test:7000").fingerprint(), file_at("c.test:7000").fingerprint());
}

class Resolving : public testing::Test {
 protected:
  /// Shared, since a look-up may outlast the test.
  struct Zone {
    std::mutex mutex;
    std::map<std::string, std::vector<Address>> records;
    std::map<std::string, int> questions;
  };

  /// Returns once the resolver, if it follows the name, has noted the new answer.
  void answer(const std::string& name, const std::vector<std::string>& ips) {
    std::unique_lock lock(zone->mutex);
    zone->records[name].clear();
    for (const std::string& ip : ips) zone->records[name].push_back(Address::parse(ip + ":0").value());
    const int asked = zone->questions[name];
    lock.unlock();
    ASSERT_TRUE(eventually([&] {
      const std::scoped_lock again(zone->mutex);
      return zone->questions[name] >= asked + 2;
    }));
  }

  [[nodiscard]] std::string where(const Mesh& before = {}) const {
    return resolver.locate(file, before).relays[1].trunk_address.to_string();
  }

  std::shared_ptr<Zone> zone = std::make_shared<Zone>();
  MeshFile file = file_with();
  Resolver resolver{[zone = zone](const std::string& name) {
                      const std::scoped_lock lock(zone->mutex);
                      ++zone->questions[name];
                      return Resolution{zone->records[name], "no such name"};
                    },
                    5ms};
};

TEST_F(Resolving, FollowsANameThatComesMovesAndFails) {
  resolver.follow(file);
  resolver.await_first_answers(1min);
  EXPECT_EQ(resolver.take_changes().size(), 2U);
  EXPECT_EQ(where(), "0.0.0.0:7000");
  answer("b.test", {"192.0.2.1"});
  EXPECT_EQ(where(), "192.0.2.1:7000");
  answer("b.test", {"[2001:db8::2]"});
  EXPECT_EQ(where(), "[2001:db8::2]:7000");
  EXPECT_EQ(resolver.take_changes().size(), 1U);
  answer("b.test", {});
  EXPECT_EQ(where(), "[2001:db8::2]:7000");
  EXPECT_EQ(resolver.take_changes().at(0).failure, "no such name");
  EXPECT_THAT(resolver.failing(), testing::ElementsAre("a.test", "b.test"));
  answer("b.test", {"0.0.0.0"});
  EXPECT_EQ(where(), "[2001:db8::2]:7000");
  EXPECT_TRUE(resolver.take_changes().empty());
}

TEST_F(Resolving, F69KeepsToIpv4WhileAnyRelayIsBoundToIt) {
  file.relays[0].bind = Address::from_v4({}, 7000);
  resolver.follow(file);
  answer("b.test", {"192.0.2.1", "[2001:db8::2]"});
  answer("b.test", {"[2001:db8::2]"});
  EXPECT_EQ(where(), "192.0.2.1:7000");
  EXPECT_THAT(resolver.failing(), testing::Contains("b.test"));
  resolver.follow(file_with());
  answer("b.test", {"[2001:db8::2]"});
  EXPECT_EQ(where(), "[2001:db8::2]:7000");
}

TEST_F(Resolving, F69AndTakesNoIpv6AddressAtItsStartEither) {
  file.relays[0].bind = Address::from_v4({}, 7000);
  resolver.follow(file);
  answer("b.test", {"[2001:db8::2]"});
  EXPECT_EQ(where(), "0.0.0.0:7000");
  EXPECT_THAT(resolver.failing(), testing::Contains("b.test"));
  answer("b.test", {"192.0.2.1", "[2001:db8::2]"});
  EXPECT_EQ(where(), "192.0.2.1:7000");
}

TEST_F(Resolving, PrefersIpv4AndThenTheAddressInUse) {
  resolver.follow(file);
  answer("b.test", {"[::1]", "192.0.2.9"});
  EXPECT_EQ(where(), "192.0.2.9:7000");
  answer("b.test", {"192.0.2.1", "192.0.2.9"});
  EXPECT_EQ(where(), "192.0.2.9:7000");
}

TEST_F(Resolving, ARelayThatIsGivenANameKeepsItsAddressUntilThatResolves) {
  const Mesh before = file_at("192.0.2.5:7000").mesh();
  EXPECT_EQ(where(before), "192.0.2.5:7000");
  resolver.follow(file);
  answer("b.test", {"192.0.2.6"});
  EXPECT_EQ(where(before), "192.0.2.6:7000");
}

TEST(Resolver, ALookUpThatHangsHoldsUpNeitherOtherNamesNorTheEnd) {
  std::promise<void> release;
  Resolver resolver([released = release.get_future().share()](const std::string& name) {
    if (name == "a.test") released.wait();
    return Resolution{{Address::from_v4({192, 0, 2, 2}, 0)}};
  });
  resolver.follow(file_with());
  resolver.await_first_answers(1ms);
  EXPECT_TRUE(eventually([&] { return !resolver.take_changes().empty(); }));
  const Mesh mesh = resolver.locate(file_with());
  EXPECT_EQ(mesh.relays[0].address.to_string(), "0.0.0.0:7000");
  EXPECT_EQ(mesh.relays[1].address.to_string(), "192.0.2.2:7000");
}

}  // namespace
}  // namespace tw
