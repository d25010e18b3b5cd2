#include "mesh/placement.h"

#include <gmock/gmock.h>

#include <map>

#include "mesh/cells.h"
#include "mesh/scatter.h"

namespace tw {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::Pair;

constexpr RelayId kUs{1};
constexpr RelayId kEast{2};
constexpr RelayId kWest{3};
constexpr RelayId kMiddling{4};
constexpr RelayId kFar{5};
constexpr int kMatches = 1000;

/// Five sites on a line, with a relay each, and every one idle.
class Placement : public testing::Test {
 protected:
  static std::shared_ptr<const Mesh> make_mesh() {
    auto mesh = std::make_shared<Mesh>();
    for (const char* name : {"us", "east", "west", "middling", "far"}) {
      mesh->relays.push_back(
          {static_cast<RelayId>(mesh->sites.size() + 1), name, static_cast<SiteIndex>(mesh->sites.size())});
      mesh->sites.push_back({name});
    }
    return mesh;
  }

  Placement() {
    constexpr std::array kPositionsMs{0, 7, -8, 18, 160};
    for (std::size_t a = 0; a < 5; ++a) {
      view.relays[a].load = {.leading = 100, .room = 400, .free_millicores = 800, .costs = {1000, 300}};
      for (std::size_t b = 0; b < 5; ++b) {
        view.site_rtt_ms[a * 5 + b] = static_cast<std::uint16_t>(std::abs(kPositionsMs[a] - kPositionsMs[b]));
      }
    }
  }

  RelayCondition& condition(RelayId id) { return view.relays[static_cast<std::size_t>(id) - 1]; }

  /// How many of many matches get each answer.
  std::map<RelayId, int> poll(const std::function<std::optional<RelayId>(const Placing&)>& question,
                              const std::vector<RelayId>& standbys, const std::vector<RelayId>& avoid = {}) {
    std::map<RelayId, int> answers;
    Recruits recruits;
    for (std::uint64_t number = 0; number < kMatches; ++number) {
      MatchId match;
      const std::uint64_t word = scatter(number);
      std::memcpy(match.bytes.data(), &word, sizeof word);
      if (const std::optional<RelayId> answer = question(
              {view, match, spec, standbys, avoid, now, regrouping, regrouping ? &recruits : nullptr}))
        ++answers[*answer];
    }
    return answers;
  }

  static std::optional<RelayId> first_heir(const Placing& placing) { return rank_standbys(placing).front(); }
  static std::optional<RelayId> let_go(const Placing& placing) { return rank_standbys(placing).back(); }
  static auto about(int count) { return testing::AllOf(testing::Gt(count - 60), testing::Lt(count + 60)); }

  MeshView view{make_mesh(), kUs};
  MatchSpec spec{.sites = {{"us", {10}}, {"east", {17}}, {"west", {17}}, {"middling", {28}}}};
  Instant now{1h};
  bool regrouping = false;  ///< All the matches have lost a seat, and ask at once.
};

TEST_F(Placement, ARelayThatSaysItHasLeftTheAllowedSitesGetsNoSeat) {
  spec.allowed_sites = {"us", "east", "far"};
  condition(kEast).own_site = "east";
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Key(kEast)));
  condition(kEast).own_site = "abroad";
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Key(kFar)));
  spec.allowed_sites.clear();
  EXPECT_THAT(poll(choose_standby, {kWest, kMiddling, kFar}), ElementsAre(Key(kEast)));
}

TEST_F(Placement, NearRelaysShareStandbysByWhatTheyCanSpare) {
  condition(kWest).load.free_millicores = 200;
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Pair(kEast, about(800)), Pair(kWest, about(200))));
}

TEST_F(Placement, TheMatchesOfOneBeatShareAStandbyAndAllBeatsTogetherKeepTheShares) {
  condition(kWest).load.free_millicores = 200;
  std::map<RelayId, int> all;
  std::size_t pairs = 0;
  for (int beat = 0; beat < 8; ++beat) {
    const auto on_that_beat = [&](Placing placing) {
      placing.beat = {beat / 8.0, (beat + 1) / 8.0};
      return choose_standby(placing);
    };
    for (const auto& [relay, matches] : poll(on_that_beat, {})) {
      all[relay] += matches;
      ++pairs;
    }
  }
  EXPECT_EQ(pairs, 9U);
  EXPECT_NEAR(all[kEast], 8 * 800, 60);
}

TEST_F(Placement, ASeatAcrossAnOceanGoesToTheNearestShore) {
  constexpr std::array kPositionsMs{0, 20, 157, 162, 174};
  for (std::size_t a = 0; a < 5; ++a) {
    for (std::size_t b = 0; b < 5; ++b)
      view.site_rtt_ms[a * 5 + b] = static_cast<std::uint16_t>(std::abs(kPositionsMs[a] - kPositionsMs[b]));
  }
  EXPECT_THAT(poll(choose_standby, {kEast}),
              ElementsAre(Pair(kWest, about(500)), Pair(kMiddling, about(500))));
}

/// Three near sites of two relays each. Ours is in a cell with the first of each.
class TwoCells : public Placement {
 protected:
  static constexpr RelayId kOtherWest{6};

  TwoCells() {
    auto mesh = std::make_shared<Mesh>(Mesh{.sites = {{"us"}, {"east"}, {"west"}}});
    for (int id = 1; id <= 6; ++id)
      mesh->relays.push_back({static_cast<RelayId>(id), "", static_cast<SiteIndex>((id - 1) % 3)});
    CellMap map = *CellMap{}.revised(*mesh, [](SiteIndex /*a*/, SiteIndex /*b*/) { return 10; });
    for (const Relay& relay : mesh->relays) map.runs.push_back({relay.id, relay.id <= kWest ? 0U : 1U});
    view = MeshView(mesh, kUs, std::make_shared<Cells>(mesh, map));
    std::ranges::fill(view.site_rtt_ms, 10);
  }
};

TEST_F(TwoCells, NoLoadOrFailedInvitationTakesASeatOutOfTheCell) {
  EXPECT_THAT(poll(choose_standby, {kEast}), ElementsAre(Pair(kWest, kMatches)));
  condition(kWest).load = {.standing_by = 1000, .pressed = true};
  EXPECT_THAT(poll(choose_standby, {kEast}), ElementsAre(Pair(kWest, kMatches)));
  EXPECT_THAT(poll(better_standby, {kEast, kWest}), ElementsAre());
  EXPECT_THAT(poll(choose_standby, {kEast}, {kWest}), ElementsAre());
}

TEST_F(TwoCells, ASpareStandsInOnlyWhileTheMemberIsDown) {
  condition(kWest).up = false;
  EXPECT_THAT(poll(choose_standby, {kEast}), ElementsAre(Pair(kOtherWest, kMatches)));
  EXPECT_THAT(poll(better_standby, {kEast, kOtherWest}), ElementsAre());
  condition(kWest).up = true;
  EXPECT_THAT(poll(better_standby, {kEast, kOtherWest}), ElementsAre(Key(kWest)));
  EXPECT_THAT(poll(let_go, {kEast, kOtherWest, kWest}), ElementsAre(Key(kOtherWest)));
}

TEST_F(TwoCells, OnlyAPinHandsAMatchOutOfItsCell) {
  condition(kWest).up = false;
  spec.sites = {{"west", {3}}, {"us", {30}}};
  view.shedding.overloaded.set(1);
  EXPECT_THAT(poll(better_authority, {kEast}), ElementsAre());
  spec.pinned_site = "west";
  EXPECT_THAT(poll(better_authority, {kEast}), ElementsAre(Key(kOtherWest)));
}

TEST_F(Placement, ARelayWithFarMoreSeatsThanItsNeighboursIsPassedOverUnlessTheyHaveNoTime) {
  condition(kWest).load.standing_by = 300;
  condition(kEast).load.free_millicores = 50;
  condition(kMiddling).up = false;
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Key(kEast)));
  condition(kEast).load.free_millicores = 0;
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Key(kWest)));
}

TEST_F(Placement, AStandbyIsNeverDeadDrainingAvoidedOrWithoutTheGame) {
  condition(kEast).up = false;
  condition(kWest).draining = true;
  condition(kMiddling).games = std::make_shared<std::vector<GameVersion>>(1, GameVersion{1});
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Pair(kFar, kMatches)));
  EXPECT_THAT(poll(choose_standby, {}, {kFar}), ElementsAre());
  EXPECT_THAT(poll(choose_standby, {kFar}), ElementsAre());
}

TEST_F(Placement, ACrowdedRelayIsPassedOverButNotForAnOcean) {
  condition(kWest).load.free_millicores = 0;
  EXPECT_THAT(poll(choose_standby, {kEast}), ElementsAre(Key(kMiddling)));
  condition(kMiddling).load.free_millicores = 0;
  EXPECT_THAT(poll(choose_standby, {kEast}), ElementsAre(Key(kWest), Key(kMiddling)));
}

TEST_F(Placement, SeatsLostAtOnceDoNotAllFallOnTheNearestRelay) {
  condition(kEast).up = false;
  condition(kUs).load.costs = {5000, 555};  // West can spare 800 millicores, and three threads ask it alike.
  condition(kMiddling).load.free_millicores = 100'000;
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Key(kWest)));
  regrouping = true;
  EXPECT_THAT(poll(choose_standby, {}), ElementsAre(Pair(kWest, about(480)), Key(kMiddling)));
}

TEST_F(Placement, AfterAFailureNoHerdGoesToASitesIdlestRelay) {
  constexpr SiteIndex kLarge = 3;
  constexpr RelayId kIdlest{4};
  auto mesh = std::make_shared<Mesh>();
  mesh->sites = {{"us"}, {"east"}, {"west"}, {"large"}};
  mesh->relays = {{kUs, "us", 0}, {kEast, "east", 1}, {kWest, "west", 2}};
  for (unsigned id = 4; id < 9; ++id) mesh->relays.push_back({static_cast<RelayId>(id), "large", kLarge});
  view = {mesh, kUs};
  std::ranges::fill(view.site_rtt_ms, 10);
  for (RelayCondition& relay : view.relays) relay.load = {.free_millicores = 680, .costs = {5000, 1500}};
  condition(kIdlest).load.free_millicores = 740;
  condition(kEast).up = false;
  regrouping = true;
  EXPECT_THAT(poll(choose_standby, {kWest}),
              testing::AllOf(testing::SizeIs(5), testing::Each(Pair(testing::_, about(200)))));
}

TEST_F(Placement, HeirsAreSpreadAndFavourThePlayers) {
  EXPECT_THAT(poll(first_heir, {kEast, kWest}),
              ElementsAre(Pair(kEast, about(500)), Pair(kWest, about(500))));
  EXPECT_THAT(poll(first_heir, {kFar, kEast}), ElementsAre(Key(kEast)));
  condition(kEast).draining = true;
  EXPECT_THAT(poll(first_heir, {kEast, kFar}), ElementsAre(Key(kFar)));
}

TEST_F(Placement, AnHeirHasRoomForWhatOurSiteWouldLeaveIt) {
  condition(kEast).load.reserves = {{{kUs, 800}}};
  condition(kWest).load.reserves = {{{kFar, 800}}};
  EXPECT_THAT(poll(first_heir, {kEast, kWest}), ElementsAre(Key(kWest)));
  EXPECT_THAT(poll(choose_standby, {kEast}), ElementsAre(Key(kMiddling)));
}

TEST_F(Placement, AnOverbookedHeirIsRelievedOfNoMoreThanItsExcess) {
  const auto relieved = [](const Placing& placing) {
    return heir_is_overbooked(placing, kEast) ? first_heir(placing) : std::nullopt;
  };
  condition(kEast).load.reserves = {{{kUs, 800}}};
  EXPECT_THAT(poll(relieved, {kEast, kWest}), ElementsAre());
  condition(kEast).load.reserves = {{{kUs, 1000}}};
  EXPECT_THAT(poll(relieved, {kEast, kWest}), ElementsAre(Pair(kWest, about(100))));

  condition(kWest).load.reserves = {{{kUs, 1000}}};
  EXPECT_THAT(poll(relieved, {kEast, kWest}), ElementsAre());
  EXPECT_THAT(poll(better_standby, {kEast, kWest}), ElementsAre(Pair(kMiddling, testing::Lt(100))));
  EXPECT_THAT(poll(let_go, {kEast, kWest, kMiddling}), testing::Not(testing::Contains(Key(kMiddling))));
}

TEST_F(Placement, TheFarthestIsLetGoUnlessItShouldLead) {
  EXPECT_THAT(poll(let_go, {kFar, kEast, kWest}), ElementsAre(Key(kFar)));
  spec.pinned_site = "far";
  EXPECT_THAT(poll(let_go, {kFar, kEast, kWest}), ElementsAre(Key(kWest)));
}

TEST_F(Placement, OnlyAClearlyWorseStandbyIsReplaced) {
  EXPECT_THAT(poll(better_standby, {kEast, kMiddling}), ElementsAre());
  EXPECT_THAT(poll(better_standby, {kWest, kFar}), ElementsAre(Key(kEast)));
}

TEST_F(Placement, StandbysTrickleOffARelayWithNoReserve) {
  condition(kWest).load.free_millicores = 0;
  EXPECT_THAT(poll(better_standby, {kEast, kWest}), ElementsAre(Pair(kMiddling, testing::Lt(100))));
  EXPECT_THAT(poll(let_go, {kEast, kWest, kMiddling}), ElementsAre(Key(kWest)));
}

TEST_F(Placement, AMatchMovesOnlyForAClearGain) {
  spec.sites = {{"east", {6}}, {"us", {10}}};
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre());
  spec.sites[0].rtt_ms = {5};
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre(Pair(kEast, about(500))));
}

TEST_F(Placement, MovesAreRationedByTheRoomThatIsLeft) {
  spec.sites = {{"east", {3}}, {"us", {10}}};
  condition(kUs).load.leading = kMatches;
  condition(kEast).load.room = 20;
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre(Pair(kEast, testing::Le(20))));
}

TEST_F(Placement, AMatchWaitsForItsBestSiteRatherThanMoveTwice) {
  spec.sites = {{"east", {3}}, {"west", {10}}, {"us", {20}}};
  condition(kEast).up = false;
  condition(kEast).since = now;
  EXPECT_THAT(poll(better_authority, {kWest, kMiddling}), ElementsAre());
  now += 1h;
  EXPECT_THAT(poll(better_authority, {kWest, kMiddling}), ElementsAre());
  condition(kEast).up = true;
  condition(kEast).load.room = 0;
  EXPECT_THAT(poll(better_authority, {kWest, kMiddling}), ElementsAre());
  condition(kEast).load.room = 400;
  condition(kEast).steady_at = now + 1s;
  EXPECT_THAT(poll(better_authority, {kWest, kMiddling}), ElementsAre());
  now += 1s;
  EXPECT_THAT(poll(better_authority, {kWest, kMiddling}), ElementsAre(Key(kEast)));
}

TEST_F(Placement, AMatchWhoseBestSiteHasLeftTheMeshGoesToTheNextBest) {
  spec.sites = {{"gone", {3}}, {"west", {10}}, {"us", {20}}};
  EXPECT_THAT(poll(better_authority, {kWest, kMiddling}), ElementsAre(Key(kWest)));
}

TEST_F(Placement, AMatchGoesHomeFromAPressedRelayThoughTheMeshHasNoRoomForMore) {
  spec.sites = {{"east", {3}}, {"us", {20}}};
  condition(kEast).load.room = 0;
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre());
  condition(view.self).load.pressed = true;
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre(Key(kEast)));
}

/// Its own take up to three seconds to come back over full links, and it seems to have room for others too.
TEST_F(Placement, ARelayThatIsBackRelievesNobodyWhileItsOwnMatchesMayBeOnTheirWay) {
  view.shedding.short_of_link.set(1);
  for (RelayCondition& each : view.relays) each.steady_at = now - 3s;
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre());
  now += 1s;
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre(Key(kEast)));
}

TEST_F(Placement, AFullLinkIsRelievedByAPressedRelayThatHasRoom) {
  for (RelayCondition& each : view.relays) each.pressed_at = now;
  view.shedding.overloaded.set(1);
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre());
  view.shedding.short_of_link.set(1);
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre(Pair(kEast, testing::Lt(200))));
  for (RelayCondition& each : view.relays) each.load.free_millicores = 0;
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre());
}

TEST_F(Placement, AnOverloadedThreadShedsAFewMatchesButNoPinnedOne) {
  view.shedding.overloaded.set(1);
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre(Pair(kEast, testing::Lt(100))));
  spec.pinned_site = "us";
  EXPECT_THAT(poll(better_authority, {kEast, kWest}), ElementsAre());
}

}  // namespace
}  // namespace tw
