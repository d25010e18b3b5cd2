#include "cli/findings.h"

#include <gmock/gmock.h>

#include "api/relay_json.h"
#include "game/module.h"

namespace tw::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Three healthy relays, 5 ms apart.
class FindingsTest : public testing::Test {
 protected:
  FindingsTest() {
    std::vector<reply::Status::Peer> peers;
    for (const std::string& site : file_.sites) {
      file_.relays.push_back(
          {.id = static_cast<RelayId>(peers.size() + 1), .name = site + "-1", .site = site});
      peers.push_back({.seat = {{}, site + "-1", site},
                       .up = true,
                       .same_mesh = true,
                       .rtt = 5ms,
                       .spare_millicores = 400});
    }
    const api::Context context{.keyring = api::Keyring(file_),
                               .games = {load_game(HEAVY_BRAWL).game},
                               .mesh_file = file_.fingerprint()};
    for (const auto& peer : peers)
      statuses_.push_back(api::status_json({.self = peer.seat, .peers = peers}, context));
  }

  [[nodiscard]] std::vector<std::string> findings() const { return find_weaknesses(file_, statuses_); }

  MeshFile file_{.sites = {"lima", "oslo", "rome"}};
  std::vector<api::Json> statuses_;
};

TEST_F(FindingsTest, AHealthyMeshHasNone) {
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(FindingsTest, NamesASiteWithNoNearStandby) {
  statuses_[0]["peers"][1]["rtt_ms"] = 210;
  EXPECT_THAT(findings(), IsEmpty());
  statuses_[0]["peers"][2]["rtt_ms"] = 190;
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("lima has no near standby: rome-1 is 190 ms")));
}

TEST_F(FindingsTest, NamesARelayWithNoRoomOnce) {
  for (api::Json& status : statuses_) status["peers"][1]["spare_cores"] = 0.0;
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("oslo-1 has no room")));
}

TEST_F(FindingsTest, NamesARelayWhoseMatchesLackASeat) {
  statuses_[1].at("lacking_a_seat") = 7;
  EXPECT_THAT(findings(), ElementsAre("oslo-1 lacks a seat for 7 of the matches that it leads"));
}

TEST_F(FindingsTest, F1309NamesAnAilingRelayAndWhy) {
  statuses_[1].at("ailing") = "clock";
  EXPECT_THAT(findings(), ElementsAre("oslo-1 is ailing: its clock runs at the wrong rate"));
}

TEST_F(FindingsTest, F189NamesAClosedPort) {
  statuses_[1]["closed_ports"].push_back(7002);
  EXPECT_THAT(findings(), ElementsAre("oslo-1 cannot be reached at UDP port 7002; open it both ways"));
}

TEST_F(FindingsTest, NamesARelayThatIsShortOfMemory) {
  statuses_[0].at("memory") = {{"booked_bytes", 50 << 20}, {"limit_bytes", 100 << 20}};
  statuses_[1].at("memory") = {{"booked_bytes", 99 << 20}, {"limit_bytes", 100 << 20}};
  EXPECT_THAT(findings(), ElementsAre("oslo-1 is short of memory: its matches have booked 99 of 100 MiB"));
}

TEST_F(FindingsTest, TellsADeadRelayFromACutTrunk) {
  statuses_[0]["peers"][2]["up"] = false;
  EXPECT_THAT(findings(), ElementsAre("rome-1 is not heard by lima-1"));
  statuses_[1]["peers"][2]["up"] = false;
  statuses_.pop_back();
  EXPECT_THAT(findings(), ElementsAre("rome-1 is down"));
}

TEST_F(FindingsTest, NamesRelaysThatDisagreeOrCannotWrite) {
  statuses_[0]["mesh_file"] = "another";
  statuses_[1]["games"][0]["version"] = "another";
  statuses_[2]["results"]["trouble"] = "disk full";
  EXPECT_THAT(findings(),
              ElementsAre(HasSubstr("lima-1 runs with another mesh file"),
                          HasSubstr("oslo-1 offers other game"), "rome-1 cannot write results: disk full"));
}

TEST_F(FindingsTest, NamesARelayThatAwaitsOneWhichWasRemoved) {
  statuses_[0]["results"]["awaited"] = {"#4", "rome-1"};
  statuses_[0]["peers"][2]["up"] = false;
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("lima-1 cannot catch up without #4, which"),
                                      "rome-1 is not heard by lima-1"));
}

TEST_F(FindingsTest, NamesADnsNameThatFails) {
  statuses_[1]["unresolved_names"].push_back("rome.test");
  EXPECT_THAT(findings(), ElementsAre("oslo-1 cannot resolve rome.test"));
}

TEST_F(FindingsTest, CountsSitesWithoutAskingARelay) {
  file_.seats = 5;
  EXPECT_THAT(find_weaknesses(file_, {}), ElementsAre(HasSubstr("only 3 sites")));
  file_.sites.pop_back();
  file_.relays.pop_back();
  EXPECT_THAT(find_weaknesses(file_, {}), ElementsAre(HasSubstr("2 of the 3 sites")));
}

TEST_F(FindingsTest, NamesARelayWhosePlayersGoRoundAfXdp) {
  const api::Context context{.keyring = api::Keyring(file_), .network = [] {
                               return api::Network{"xdp-copy", "", {.bypassed = true}};
                             }};
  statuses_[1]["io_refusal"] = api::status_json({}, context).at("io_refusal");
  EXPECT_THAT(findings(),
              ElementsAre(HasSubstr("oslo-1 is not using AF_XDP: players' datagrams do not arrive")));
}

}  // namespace
}  // namespace tw::cli
