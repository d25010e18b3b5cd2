#include "gateway/quic_frames.h"

#include <utility>

#include "gateway/requests.h"

namespace tw::gateway {
namespace {

constexpr std::size_t kPathTokenBytes = 8;
constexpr std::size_t kResetTokenBytes = 16;

/// Gives zeros and empty views once the bytes have run out.
struct FrameFields {
  ByteView rest;
  bool is_whole = true;

  std::uint64_t number() {
    const std::optional<std::uint64_t> taken = take_varint(rest);
    is_whole &= taken.has_value();
    return taken.value_or(0);
  }

  ByteView bytes(std::uint64_t count) {
    is_whole &= count <= rest.size();
    return is_whole ? std::exchange(rest, rest.subspan(count)).first(count) : ByteView{};
  }

  std::uint8_t byte() {
    const ByteView taken = bytes(1);
    return is_whole ? taken[0] : 0;
  }
};

}  // namespace

std::optional<QuicFrame> take_frame(ByteView& payload) {
  FrameFields in{payload};
  QuicFrame frame{.type = in.byte()};
  switch (frame.type >= QuicFrame::kStream && frame.type < QuicFrame::kMaxData
              ? std::uint8_t{QuicFrame::kStream}
              : frame.type) {
    case QuicFrame::kPadding:
    case QuicFrame::kPing:
    case QuicFrame::kHandshakeDone:
      break;
    case QuicFrame::kAck:
    case QuicFrame::kAck + 1:
      frame.numbers = {in.number(), in.number(), in.number(), in.number()};
      // Two for each further range, and the second form has three counts of congestion marks.
      for (auto left = 2 * frame.numbers[2] + (frame.type == QuicFrame::kAck ? 0 : 3);
           left > 0 && in.is_whole; --left)
        in.number();
      break;
    case QuicFrame::kMaxData:
    case QuicFrame::kMaxStreams:
    case QuicFrame::kMaxStreams + 1:
    case QuicFrame::kDataBlocked:
    case QuicFrame::kStreamsBlocked:
    case QuicFrame::kStreamsBlocked + 1:
    case QuicFrame::kRetireConnectionId:
      frame.numbers = {in.number()};
      break;
    case QuicFrame::kStopSending:
    case QuicFrame::kMaxStreamData:
    case QuicFrame::kStreamDataBlocked:
      frame.numbers = {in.number(), in.number()};
      break;
    case QuicFrame::kResetStream:
      frame.numbers = {in.number(), in.number(), in.number()};
      break;
    case QuicFrame::kStream:
      frame.numbers = {in.number(), (frame.type & QuicFrame::kHasOffset) != 0 ? in.number() : 0};
      frame.data = in.bytes((frame.type & QuicFrame::kHasLength) != 0 ? in.number() : in.rest.size());
      break;
    case QuicFrame::kCrypto:
    case QuicFrame::kConnectionClose:
    case QuicFrame::kConnectionClose + 1:
      frame.numbers = {in.number(), frame.type == QuicFrame::kConnectionClose ? in.number() : 0};
      frame.data = in.bytes(in.number());
      break;
    case QuicFrame::kNewConnectionId:
      frame.numbers = {in.number(), in.number()};
      frame.data = in.bytes(in.byte());
      in.bytes(kResetTokenBytes);
      break;
    case QuicFrame::kPathChallenge:
    case QuicFrame::kPathResponse:
      frame.data = in.bytes(kPathTokenBytes);
      break;
    case QuicFrame::kDatagram:
      frame.data = in.bytes(in.rest.size());
      break;
    case QuicFrame::kDatagram + 1:
    case QuicFrame::kNewToken:
      frame.data = in.bytes(in.number());
      break;
    default:
      return std::nullopt;
  }
  if (!in.is_whole) return std::nullopt;
  payload = in.rest;
  return frame;
}

}  // namespace tw::gateway
