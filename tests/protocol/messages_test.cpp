#include <gtest/gtest.h>

#include "protocol/down.h"
#include "protocol/spectating.h"
#include "protocol/up.h"
#include "tests/base/dice.h"

namespace tw {
namespace {

template <class Message>
bool decodes(const Message& message) {
  return decode<Message>(encode(message)).has_value();
}

auto scalars(const down::FrameBody& body) {
  return std::tuple(body.epoch, body.number, body.head, body.corrected_ticks, body.stride, body.one_path,
                    body.final, body.baseline_age, body.confirmed, body.reference_age);
}

auto scalars(const up::Inputs& inputs) {
  return std::tuple(inputs.primary, inputs.epoch, inputs.frame, inputs.held_ms, inputs.next_event,
                    inputs.first_open, inputs.skipped);
}

TEST(Window, CoversAtLeast150MsAtEveryTickRate) {
  for (std::uint32_t rate = TW_TICK_RATE_MIN; rate <= TW_TICK_RATE_MAX; ++rate) {
    EXPECT_GE(window_ticks(rate) * 1000, 150 * rate);
    EXPECT_LT((window_ticks(rate) - 1) * 1000, 150 * rate);
  }
}

TEST(Messages, AFramesPackedFieldsComeBackOverTheirWholeRanges) {
  Dice dice(1);
  for (int round = 0; round < 2000; ++round) {
    const Bytes head_delta = dice.bytes(dice.below(200));
    const Bytes confirmed_delta = dice.bytes(dice.below(20));
    const Tick head{dice.any<std::uint32_t>()};
    const down::FrameBody body{.epoch = {dice.any<std::uint32_t>()},
                               .number = {dice.any<std::uint32_t>()},
                               .head = head,
                               .corrected_ticks = dice.below<std::uint8_t>(64),
                               .stride = static_cast<std::uint8_t>(1 + dice.below(7)),
                               .one_path = dice.chance(50),
                               .final = dice.chance(50),
                               .baseline_age = dice.below<std::uint8_t>(kFramesRemembered),
                               .head_delta = head_delta,
                               .confirmed = head - std::int64_t{dice.any<std::uint32_t>()},
                               .reference_age = dice.below<std::uint8_t>(kFramesRemembered),
                               .confirmed_delta = confirmed_delta};
    const Bytes bytes = encode(body);
    const down::FrameBody read = decode<down::FrameBody>(bytes).value();
    ASSERT_EQ(scalars(read), scalars(body));
    ASSERT_EQ(copy_of(read.head_delta), head_delta);
    ASSERT_EQ(copy_of(read.confirmed_delta), confirmed_delta);
  }
}

TEST(Messages, InputsComeBackOverTheirWholeRanges) {
  Dice dice(2);
  for (int round = 0; round < 2000; ++round) {
    const Bytes run = dice.bytes(dice.below(100));
    const up::Inputs inputs{.primary = dice.chance(50),
                            .epoch = {dice.any<std::uint32_t>()},
                            .frame = {dice.any<std::uint32_t>()},
                            .held_ms = dice.any<std::uint8_t>(),
                            .next_event = {dice.any<std::uint32_t>()},
                            .first_open = {dice.any<std::uint32_t>()},
                            .skipped = dice.below<std::uint8_t>(kOpenInputsMax),
                            .run = run};
    const Bytes bytes = encode(up::Message{inputs});
    const auto read = std::get<up::Inputs>(decode<up::Message>(bytes).value());
    ASSERT_EQ(scalars(read), scalars(inputs));
    ASSERT_EQ(copy_of(read.run), run);
  }
}

TEST(Messages, AFrameIsRefusedPastItsLimits) {
  EXPECT_TRUE(decodes(down::FrameBody{.head = {5}, .confirmed = {5}}));
  EXPECT_FALSE(decodes(down::FrameBody{.head = {5}, .confirmed = {6}}));
  EXPECT_FALSE(decodes(down::FrameBody{.stride = 0}));
  EXPECT_FALSE(decodes(down::FrameBody{.reference_age = kFramesRemembered}));
  EXPECT_TRUE(decodes(down::FrameTail{.verdict_count = kOpenInputsMax, .heard_count = kOpenInputsMax}));
  EXPECT_FALSE(decodes(down::FrameTail{.verdict_count = 2, .heard_count = 1}));
  EXPECT_FALSE(decodes(down::FrameTail{.heard_count = kOpenInputsMax + 1}));
  EXPECT_TRUE(decodes(MatchEvent{.player = TW_PLAYERS_MAX - 1, .bytes = Bytes(TW_EVENT_BYTES_MAX)}));
  EXPECT_FALSE(decodes(MatchEvent{.player = TW_PLAYERS_MAX}));
  EXPECT_FALSE(decodes(MatchEvent{.bytes = Bytes(TW_EVENT_BYTES_MAX + 1)}));
}

TEST(Messages, NoneReachesPastTheOpenInputs) {
  const auto standing = [](std::uint32_t next_seq, std::size_t verdicts) {
    return down::Standing{.next_seq = {next_seq}, .earlier_verdicts = std::vector<Verdict>(verdicts)};
  };
  EXPECT_TRUE(decodes(standing(kOpenInputsMax, kOpenInputsMax)));
  EXPECT_FALSE(decodes(standing(2, 3)));
  EXPECT_FALSE(decodes(standing(1000, kOpenInputsMax + 1)));
  EXPECT_FALSE(decodes(up::Inputs{.skipped = kOpenInputsMax}));
}

TEST(Verdicts, AreOnTimeButForTheExceptions) {
  constexpr Verdict kMoved{Fate::kMoved, 12};
  std::array<Verdict, kOpenInputsMax> verdicts;
  verdicts.fill({Fate::kTooLate, 1});
  const Bytes exceptions = encode(down::VerdictException{1, kMoved});
  ASSERT_TRUE(down::read_verdicts({.verdict_count = 3, .exceptions = exceptions}, verdicts));
  EXPECT_EQ(std::vector(verdicts.begin(), verdicts.begin() + 3), (std::vector<Verdict>{{}, kMoved, {}}));

  EXPECT_FALSE(down::read_verdicts({.verdict_count = 1, .exceptions = exceptions}, verdicts));
  EXPECT_FALSE(
      down::read_verdicts({.verdict_count = 3, .exceptions = ByteView{exceptions}.first(2)}, verdicts));
}

TEST(Scenes, F1225NumbersRiseWithEveryTickThatCanBeRead) {
  constexpr Tick kLast{UINT32_MAX - 1};
  EXPECT_TRUE(decodes(down::Scene{.tick = kLast}));
  EXPECT_FALSE(decodes(down::Scene{.tick = kLast + 1}));
  for (const std::uint32_t stride : {1, 2, 5})
    EXPECT_GT(watch::scene_number(kLast, stride), watch::scene_number(kLast - stride, stride)) << stride;
}

}  // namespace
}  // namespace tw
