// A figure that an earlier release did not keep is unknown, and not 0.
#include <gtest/gtest.h>

#include "api/match_json.h"

namespace tw::api {
namespace {

TEST(ResultsOfRelease07, ReadWholeAndClaimNoFigureThatTheyLack) {
  MatchResult stored{.outcome = "{}"};
  const Bytes start = encode(stored.match, stored.reference, stored.game_name, stored.game, stored.seed,
                             stored.reason, stored.final_tick, stored.outcome);
  ByteView before = start;
  const std::array<std::uint8_t, 9> figures{25, 2, 100, 41, 63, 0, 1, 1, 3};
  const Bytes bytes = encode(Rest{before}, std::size_t{1}, std::string("ada"), std::uint8_t{0}, figures);
  const MatchResult read = decode<MatchResult>(bytes).value();
  EXPECT_EQ(encode(read), bytes);

  const Json json = result_json(read);
  const Json& network = json.at("players").at(0).at("network");
  EXPECT_EQ(network.at("late_inputs"), 41);
  EXPECT_EQ(network.at("disconnects"), 3);
  for (const char* const key :
       {"downlink_loss_permille", "failover_inputs", "failover_refusals", "skipped_frames", "waits",
        "waited_ms", "own_waited_ms", "longest_wait", "unmeasured_ticks", "relayed"})
    EXPECT_TRUE(network.at(key).is_null()) << key;
  for (const char* const key : {"failovers", "handoffs", "authority_changes", "thinned_ticks"})
    EXPECT_TRUE(json.at(key).is_null()) << key;
}

TEST(ResultsOfThisRelease, CountEveryChangeOfAuthorityAndListTheLast) {
  MatchResult result{
      .players = {{.figures = {.rtt_ms = 9, .downlink_loss_permille = 300, .failover_inputs = 7}}}};
  result.reigns.add({AuthorityChange::Cause::kBirth});
  for (std::uint32_t tick = 1; tick <= 40; ++tick)
    result.reigns.add({AuthorityChange::Cause::kFailover, {tick}, 200});
  result.reigns.add({AuthorityChange::Cause::kHandoff, {50}, 9, RelayId{2}, HandoffWhy::kDrain});

  const Json json = result_json(decode<MatchResult>(encode(result)).value());
  EXPECT_EQ(json.at("players").at(0).at("network").at("downlink_loss_permille"), 300);
  EXPECT_EQ(json.at("players").at(0).at("network").at("failover_inputs"), 7);
  EXPECT_EQ(json.at("failovers"), 40);
  EXPECT_EQ(json.at("handoffs"), 1);
  ASSERT_EQ(json.at("authority_changes").size(), 32U);
  EXPECT_EQ(json.at("authority_changes").back(),
            Json::parse(R"({"after_tick":50,"cause":"handoff","why":"drain","pause_ms":9})"));
}

}  // namespace
}  // namespace tw::api
