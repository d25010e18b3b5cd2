#include "shard/peers/brief_forms.h"

#include <gtest/gtest.h>

#include "tests/base/dice.h"

namespace tw::between {
namespace {

constexpr SeatToken kSeat{0xfedc'ba98'7654};
constexpr std::array<std::uint8_t, 3> kRecords{2, 4, 9};

Bytes sent_as(const seat::Message& message) {
  Encoder encoder;
  return copy_of(encode_to_seat(encoder, kSeat, message));
}

/// Also checks that it arrives as it was.
std::size_t bytes_saved(const seat::Message& message) {
  const Bytes in_full = encode(Message{ToSeat{kSeat, message}});
  const Bytes sent = sent_as(message);
  EXPECT_EQ(encode(decode_message(sent).value()), in_full);
  return in_full.size() - sent.size();
}

seat::Append append_in(Epoch epoch, std::uint8_t tag = 63, std::int32_t committed = 0) {
  return {{epoch, tag}, committed, {{epoch, LogIndex{70'000}}, kRecords}};
}

seat::Ack ack_in(Epoch epoch, std::uint8_t tag = 63) {
  return {.epoch = epoch, .tag = tag, .index = LogIndex{70'000}, .condition = {true, false, 32}};
}

TEST(BriefForms, SaveSixBytesOfARoutineAppendAndItsAnswer) {
  for (const Epoch epoch : {Epoch{0}, Epoch{1}, Epoch{63}}) {
    for (const std::uint8_t tag : {std::uint8_t{0}, std::uint8_t{63}}) {
      for (const std::int32_t committed : {-2, -1, 0, 1})
        EXPECT_EQ(bytes_saved(append_in(epoch, tag, committed)), 4U);
      EXPECT_EQ(bytes_saved(ack_in(epoch, tag)), 2U);
    }
  }
}

TEST(BriefForms, LeaveAnythingElseInFull) {
  seat::Append introduces = append_in(Epoch{2});
  introduces.heading = {Epoch{2}, 1, true, kSeat};
  seat::Append follows_another_epoch = append_in(Epoch{2});
  follows_another_epoch.run.previous.epoch = Epoch{1};
  seat::Ack gap = ack_in(Epoch{2});
  gap.gap = true;
  seat::Ack pledges = ack_in(Epoch{2});
  pledges.pledge.emplace();
  for (const seat::Message& message : std::initializer_list<seat::Message>{
           append_in(Epoch{64}), append_in(Epoch{1}, 64), append_in(Epoch{1}, 0, -3),
           append_in(Epoch{1}, 0, 2), introduces, follows_another_epoch, ack_in(Epoch{64}), gap, pledges,
           seat::Dismiss{}})
    EXPECT_EQ(bytes_saved(message), 0U);
}

TEST(BriefForms, AreRefusedIfCutShortOrTooLong) {
  Bytes ack = sent_as(ack_in(Epoch{1}));
  const Bytes append = sent_as(append_in(Epoch{1}));
  for (std::size_t size = 0; size < ack.size(); ++size)
    EXPECT_FALSE(decode_message(ByteView{ack}.first(size)));
  for (std::size_t size = 0; size < append.size() - kRecords.size(); ++size)
    EXPECT_FALSE(decode_message(ByteView{append}.first(size)));
  ack.push_back(0);
  EXPECT_FALSE(decode_message(ack));
}

}  // namespace
}  // namespace tw::between
