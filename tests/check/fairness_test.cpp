// The checker excuses lateness after a change of authority for as long as a relay may, and no longer.
#include <gmock/gmock.h>

#include "lab/check/rules.h"
#include "lab/sim/witness/witness.h"

namespace tw::check {
namespace {

using namespace history;

constexpr std::uint32_t kFirstHead = 400;  ///< Of the successor.

/// A lone player plays half a second from `first_late` on a window late, having seen each tick. That is
/// more than its allowance, so if it was charged, a later such input convicts the relay.
bool is_convicted(std::uint32_t tick_rate, std::uint32_t first_late) {
  const sim::WitnessRules rules{.tick_rate = tick_rate};
  const auto window = static_cast<std::uint32_t>(window_ticks(tick_rate));
  const std::uint32_t last_late = first_late + tick_rate / 2 + 2 * window;
  MatchHistory match{.setup = {7, sim::witness_setup(rules), {1, GameSetup::Player{}}}};
  Diary& diary = match.diaries.emplace_back(PlayerIndex{0});
  diary.write(Instant{1s}, Joined{});
  for (std::uint32_t tick = 1; tick <= std::max(last_late, kFirstHead); ++tick) {
    const Instant now{1s + Duration{1s} * tick / tick_rate};
    const InputSeq seq{tick - 1};
    const bool is_late = (first_late <= tick && tick < first_late + tick_rate / 2) || tick == last_late;
    if (!is_late) diary.write(now, Submitted{seq, {{tick}}});
    diary.write(now, Provisional{{tick < kFirstHead ? 1U : 2U}, {tick}});
    if (is_late) diary.write(now, Submitted{seq, {{tick}}});
    diary.write(now, Judged{seq, {Fate::kApplied, is_late ? window : 0}});
  }
  const std::shared_ptr<const Game> game = sim::make_witness_game(rules);
  Notebook notebook(match.match);
  const Facts facts = gather_facts(match, *game, notebook);
  EXPECT_THAT(notebook.findings.violations, testing::IsEmpty());
  check_fairness(facts, notebook);
  return !notebook.findings.violations.empty();
}

TEST(FairnessCheck, F1862ExcusesAWindowTheLongestPauseAndASecondAtAnyTickRate) {
  for (const auto& [tick_rate, excused] : {std::pair{30U, 87U}, {60U, 121U}, {120U, 190U}}) {
    const std::uint32_t first_charged = kFirstHead + excused + 1;
    EXPECT_FALSE(is_convicted(tick_rate, first_charged - tick_rate / 2)) << tick_rate;
    EXPECT_TRUE(is_convicted(tick_rate, first_charged)) << tick_rate;
  }
}

TEST(FairnessCheck, F1906ExcusesNothingAtAMatchsBirth) {
  EXPECT_TRUE(is_convicted(60, 10));
}

}  // namespace
}  // namespace tw::check
