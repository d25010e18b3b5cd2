// A deposed authority may have shown inputs that its successor then refused.
#include <gmock/gmock.h>

#include <cstring>

#include "lab/check/check.h"

namespace tw::check {
namespace {

using namespace history;

/// Its one player holds a button, and a view says only whether it does.
struct Button {
  std::uint32_t tick;
  std::uint32_t held;
};

const Game& button_game() {
  static const Game made(
      {.abi = TW_GAME_ABI,
       .struct_bytes = sizeof(tw_game),
       .name = "button",
       .players_max = 1,
       .tick_rate = 60,
       .state_bytes = sizeof(Button),
       .view_bytes = sizeof(Button),
       .init = [](void*, const tw_setup*) -> const char* { return nullptr; },
       .step =
           [](void* memory, const tw_tick* tick, tw_game_event*) {
             Button& button = *static_cast<Button*>(memory);
             button.tick = tick->number;
             if (tick->input_count > 0) button.held = tick->inputs[tick->input_count - 1].bytes[0];
             return 0U;
           },
       .view = [](const void* state, tw_audience, void* view) { std::memcpy(view, state, sizeof(Button)); },
       .result = [](const void*, char*, std::uint32_t*) { return 0; }},
      {});
  return made;
}

ViewHash view(std::uint32_t tick, bool held) {
  const Button button{tick, held ? 1U : 0U};
  return hash_view({reinterpret_cast<const std::uint8_t*>(&button), sizeof button});
}

Instant due_at(std::uint32_t tick) {
  return Instant{1s + Duration{1s} * tick / 60};
}

/// A press at tick 20 is acknowledged, and yet head 23 of epoch 1 shows the button up. The next input is
/// refused, with a frame of epoch `refused_by`.
std::vector<Violation> violations_if_next_is(bool held, std::uint32_t stamp, Epoch refused_by) {
  MatchHistory match{.setup = {.players = {1, GameSetup::Player{}}}};
  Diary& diary = match.diaries.emplace_back(0);
  diary.write(due_at(0), Joined{});
  diary.write(due_at(1), Announced{{0}, {1}, MatchEvent::Kind::kJoined, 0});
  diary.write(due_at(19), Submitted{{0}, {{20}, IfLate::kRefuse, {1, {1}}}});
  diary.write(due_at(20), Submitted{{1}, {{stamp}, IfLate::kRefuse, {1, {static_cast<std::uint8_t>(held)}}}});
  diary.write(due_at(21), Provisional{{1}, {21}, view(21, true)});
  diary.write(due_at(21), Judged{{0}, {Fate::kApplied, 0}});
  diary.write(due_at(23), Provisional{{1}, {23}, view(23, false)});
  diary.write(due_at(50), Provisional{refused_by, {50}, view(50, true)});
  diary.write(due_at(50), Confirmed{{40}, view(40, true)});
  diary.write(due_at(50), Judged{{1}, {Fate::kTooLate, 20}});
  return check_match(match, button_game()).violations;
}

TEST(LostInputs, ExplainAViewThatLooksAsIfItLackedTheOneBefore) {
  EXPECT_THAT(violations_if_next_is(false, 22, Epoch{2}), testing::IsEmpty());
}

TEST(LostInputs, ExcuseNoViewThatTheyCannotHaveGiven) {
  const auto convicted = testing::ElementsAre(
      testing::Field(&Violation::evidence, testing::HasSubstr("head 23 of epoch 1 lacks player 0's seq 0")));
  EXPECT_THAT(violations_if_next_is(true, 22, Epoch{2}), convicted) << "It would have left the button held.";
  EXPECT_THAT(violations_if_next_is(false, 24, Epoch{2}), convicted) << "It was for a later tick.";
  EXPECT_THAT(violations_if_next_is(false, 22, Epoch{1}), convicted) << "That same authority refused it.";
}

}  // namespace
}  // namespace tw::check
