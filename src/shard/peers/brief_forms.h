// Shorter encodings of the routine append and its answer, which are nine in ten of a trunk's messages.
//
// The first byte, which for any other message is the index of its kind, holds the form and the epoch.
#pragma once

#include "shard/peers/messages.h"

namespace tw::between {
namespace brief {

inline constexpr unsigned kAppend = 0x80;
inline constexpr unsigned kAck = 0xc0;
inline constexpr unsigned kEpochMask = 0x3f;
static_assert(std::variant_size_v<Message> <= kAppend);

/// An append's second byte holds the standby's tag, and above it how far the commit is from the least.
inline constexpr unsigned kTagBits = 6;
inline constexpr unsigned kTagMask = (1 << kTagBits) - 1;
inline constexpr std::int32_t kCommittedMin = -2;
inline constexpr std::int32_t kCommittedMax = 1;

inline bool fits(const seat::Append& append) {
  const seat::Heading& heading = append.heading;
  return heading.epoch.value <= kEpochMask && heading.tag <= kTagMask && !heading.introduces &&
         append.run.previous.epoch == heading.epoch && append.committed_from_previous >= kCommittedMin &&
         append.committed_from_previous <= kCommittedMax;
}

inline bool fits(const seat::Ack& ack) {
  return ack.epoch.value <= kEpochMask && ack.tag <= kTagMask && !ack.gap && !ack.pledge;
}

}  // namespace brief

/// A ToSeat, in its brief form if it has one. The message is not copied.
inline ByteView encode_to_seat(Encoder& encoder, SeatToken to, const seat::Message& message) {
  const auto byte = [](unsigned value) { return static_cast<std::uint8_t>(value); };
  const auto token = Fixed<kSeatTokenBytes>(to);
  if (const auto* const append = std::get_if<seat::Append>(&message);
      append != nullptr && brief::fits(*append)) {
    const auto committed = static_cast<unsigned>(append->committed_from_previous - brief::kCommittedMin);
    ByteView records = append->run.records;
    return encoder(byte(brief::kAppend | append->heading.epoch.value),
                   byte(committed << brief::kTagBits | append->heading.tag), token,
                   append->run.previous.index, Rest{records});
  }
  if (const auto* const ack = std::get_if<seat::Ack>(&message); ack != nullptr && brief::fits(*ack))
    return encoder(byte(brief::kAck | ack->epoch.value), ack->tag, token, ack->index, ack->condition);
  static_assert(std::is_same_v<std::variant_alternative_t<0, Message>, ToSeat>);
  return encoder(byte(0), token, message);
}

/// Any message, in either form. Nothing if it is malformed.
inline std::optional<Message> decode_message(ByteView bytes) {
  if (bytes.empty() || bytes[0] < brief::kAppend) return decode_hot<Message>(bytes);
  Reader reader(bytes);
  const auto first = reader.read<std::uint8_t>();
  const auto second = reader.read<std::uint8_t>();
  const Epoch epoch{first & brief::kEpochMask};
  const auto tag = static_cast<std::uint8_t>(second & brief::kTagMask);
  SeatToken to{};
  LogIndex index;
  reader(Fixed<kSeatTokenBytes>(to), index);
  if (!reader.ok()) return std::nullopt;
  if (first < brief::kAck) {
    const std::int32_t committed = brief::kCommittedMin + (second >> brief::kTagBits);
    return ToSeat{to, seat::Append{{epoch, tag}, committed, {{epoch, index}, reader.rest()}}};
  }
  const auto condition = reader.read<seat::Condition>();
  if (!reader.ok() || !reader.empty() || second != tag) return std::nullopt;
  return ToSeat{to, seat::Ack{.epoch = epoch, .tag = tag, .index = index, .condition = condition}};
}

}  // namespace tw::between
