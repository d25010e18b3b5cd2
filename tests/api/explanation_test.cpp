// Whose doing an explanation says that a player's lag was.
#include "api/explanation.h"

#include <gmock/gmock.h>

#include "api/match_json.h"
#include "match/entries.h"

namespace tw::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr PlayerFigures kSound{.rtt_ms = 20, .inputs = 1000, .joins = 1};

PlayerFigures sound_but(const auto& change) {
  PlayerFigures figures = kSound;
  change(figures);
  return figures;
}

MatchResult result_of(std::initializer_list<PlayerFigures> players) {
  MatchResult result{.final_tick = {1000}, .reigns = {.known = true}};
  for (const PlayerFigures& figures : players) result.players.push_back({.name = "<b>", .figures = figures});
  return result;
}

std::vector<std::string> verdicts(const MatchResult& result) {
  const Json json = explanation_json(decode<MatchResult>(encode(result)).value(), Mesh{});
  std::vector<std::string> all;
  for (const Json& player : json.at("players")) all.push_back(player.at("verdict"));
  return all;
}

TEST(Explanation, BlamesEachWaitOnItsCause) {
  const auto waiting = [](std::uint32_t own_ms) {
    return sound_but([=](PlayerFigures& figures) { figures.lag = {0, 2, 500, own_ms, {300, {40}}}; });
  };
  EXPECT_THAT(verdicts(result_of({kSound, waiting(500), waiting(0), waiting(300), {}})),
              ElementsAre("fine", "own_path", "mesh", "both", "unknown"));
}

TEST(Explanation, LossThatMostPlayersShareIsNoneOfTheirs) {
  const PlayerFigures lossy = sound_but([](PlayerFigures& figures) { figures.downlink_loss_permille = 80; });
  EXPECT_THAT(verdicts(result_of({lossy, kSound, kSound})), ElementsAre("own_path", "fine", "fine"));
  EXPECT_THAT(verdicts(result_of({lossy, lossy, kSound})), ElementsAre("mesh", "mesh", "fine"));
}

TEST(Explanation, F1810AdmitsThatTheFaultMayBeAnEntryRelays) {
  const auto words = [](const PlayerFigures& figures) {
    return to_text(explanation_json(result_of({figures}), Mesh{}));
  };
  const auto admits = HasSubstr("may be that relay's");
  PlayerFigures figures = sound_but([](PlayerFigures& sound) { sound.was_relayed = true; });
  EXPECT_THAT(words(figures), testing::Not(admits));
  figures.lag = {0, 1, 1000, 1000, {1000, {40}}};
  EXPECT_THAT(words(figures), admits);
  figures.was_relayed = false;
  EXPECT_THAT(words(figures), testing::Not(admits));
}

TEST(Explanation, F1812ARelayThatFailsEverybodyAlsoMakesSomeWaitAlone) {
  const auto waiting = [](std::uint32_t own_ms) {
    return sound_but([=](PlayerFigures& figures) { figures.lag = {0, 8, 1500, own_ms, {300, {40}}}; });
  };
  MatchResult thinned = result_of({waiting(400), waiting(1000)});
  thinned.reigns.thinned_ticks = 170;
  EXPECT_THAT(verdicts(thinned), ElementsAre("mesh", "both"));
  EXPECT_THAT(to_text(explanation_json(thinned, Mesh{})), HasSubstr("may be the mesh's too"));

  MatchResult lossy = result_of({waiting(400), waiting(1000)});
  for (MatchResult::Player& player : lossy.players) player.figures.downlink_loss_permille = 40;
  EXPECT_THAT(verdicts(lossy), ElementsAre("mesh", "both"));
}

TEST(Explanation, F1813DoesNotCallThePathOfAPlayerWhoLeftNarrow) {
  const MatchResult result = result_of({sound_but([](PlayerFigures& figures) {
    figures.lag.skipped_frames = 265;
    figures.disconnects = 1;
  })});
  EXPECT_THAT(to_text(explanation_json(result, Mesh{})), HasSubstr("265 frames, or it had already gone."));
}

TEST(Explanation, F1814ARoundTripUnderAMillisecondWasMeasured) {
  const auto near = [](std::uint32_t lost, bool in_full) {
    const entry::Metered metered{.round_trips_us = 200'000, .ticks = 1000, .received = 1000, .lost = lost};
    return sound_but([&](PlayerFigures& figures) { metered.put_into(figures, in_full); });
  };
  const auto match = [&](bool in_full) {
    const PlayerFigures sound = near(0, in_full);
    const PlayerFigures lossy = near(50, in_full);
    return result_of({sound, sound, sound, lossy, lossy});
  };
  EXPECT_THAT(verdicts(match(true)), ElementsAre("fine", "fine", "fine", "own_path", "own_path"));
  // A replay must repeat the result of 0.7, which has 0.
  EXPECT_EQ(near(0, false).rtt_ms, 0U);
  EXPECT_THAT(to_text(explanation_json(match(false), Mesh{})), testing::Not(HasSubstr("Most players")));
}

TEST(Explanation, F1816GivesOnlyAFloorForTheLossOfAClientThatDoesNotCountIt) {
  const auto old = [](std::uint32_t permille) {
    return sound_but([=](PlayerFigures& figures) {
      figures.downlink_loss_permille = permille;
      figures.downlink_uncounted = true;
    });
  };
  const MatchResult result = result_of({old(0), old(6), old(63), kSound});
  EXPECT_THAT(verdicts(result), ElementsAre("unknown", "unknown", "own_path", "fine"));
  EXPECT_THAT(to_text(explanation_json(result, Mesh{})),
              testing::AllOf(HasSubstr("was at least 20 ms. Loss was 0.0% up and unknown down"),
                             HasSubstr("at least 0.6% down"),
                             HasSubstr("was 20 ms. Loss was 0.0% up and 0.0% down")));
  EXPECT_TRUE(result_json(result).at("players").at(2).at("network").at("downlink_loss_permille").is_null());
}

TEST(Explanation, InputsThatAFailoverMadeLateAreNotThePlayers) {
  PlayerFigures late = sound_but([](PlayerFigures& figures) { figures.late_inputs = 200; });
  EXPECT_THAT(verdicts(result_of({late})), ElementsAre("own_path"));
  late.failover_inputs = 190;
  EXPECT_THAT(verdicts(result_of({late})), ElementsAre("fine"));
}

TEST(Explanation, SaysWhatIsUnknown) {
  MatchResult old = result_of({kSound});
  old.reigns = {};
  EXPECT_THAT(verdicts(old), ElementsAre("unknown"));
  // F1811: it has 0 for a player behind an entry relay too, and does not say who was.
  EXPECT_THAT(to_text(explanation_json(old, Mesh{})), HasSubstr("unknown up and unknown down"));
  old.players[0].figures.loss_permille = 5;
  EXPECT_THAT(to_text(explanation_json(old, Mesh{})), HasSubstr("0.5% up and unknown down"));

  const MatchResult relayed = result_of({sound_but([](PlayerFigures& figures) {
    figures.was_relayed = true;
    figures.unmeasured_ticks = 70;
  })});
  EXPECT_THAT(to_text(explanation_json(relayed, Mesh{})),
              testing::AllOf(HasSubstr("unknown up and 0.0% down"), HasSubstr("unknown for 70 ticks")));
}

TEST(Explanation, TellsOnlyTheLongestOfManyChanges) {
  MatchResult result = result_of({kSound});
  for (std::uint32_t tick = 1; tick <= 40; ++tick)
    result.reigns.add({AuthorityChange::Cause::kCrash, {tick}, tick == 20 ? 900U : 50U, RelayId{7}});
  const Json summary = explanation_json(result, Mesh{}).at("summary");
  EXPECT_EQ(summary.size(), 7U);
  EXPECT_EQ(summary.front(), "In 1000 ticks there were 40 failovers and 0 handoffs.");
  EXPECT_EQ(summary.back(),
            "After tick 20, a relay that is no longer in the mesh crashed. Play paused for 900 ms.");
}

}  // namespace
}  // namespace tw::api
