#include "gateway/quic_filter.h"

#include <functional>

#include "gateway/quic_frames.h"

namespace tw::gateway {
namespace {

using Nonce = QuicFilter::Nonce;

/// The last key, the present one and the next, and ngtcp2 makes one more before it drops the last.
constexpr std::size_t kKeysKept = 4;

/// `bytes` is a number, most significant first.
Nonce exclusive_or(Nonce nonce, ByteView bytes) {
  const ByteSpan end = ByteSpan{nonce}.last(bytes.size());
  std::ranges::transform(end, bytes, end.begin(), std::bit_xor<std::uint8_t>());
  return nonce;
}

}  // namespace

/// A header has only the end of a packet's number, except for the first packet's. The nonce has all of it,
/// just as ngtcp2 read it.
bool QuicFilter::Space::is_newest(ByteView header, const Nonce& nonce) {
  if (!newest) ivs.push_front(exclusive_or(nonce, header.last((header[0] & 3U) + 1)));
  Nonce number = exclusive_or(nonce, ivs.front());
  // Any IV but the right one leaves 96 random bits.
  for (const Nonce& iv : ivs) number = std::min(number, exclusive_or(nonce, iv));
  if (newest && number <= *newest) return false;
  newest = number;
  return true;
}

void QuicFilter::expect_key(const Nonce& iv) {
  established_.ivs.push_back(iv);
  if (established_.ivs.size() > kKeysKept) established_.ivs.pop_front();
}

bool QuicFilter::edit(ByteView header, const Nonce& nonce, ByteSpan payload) {
  constexpr std::uint8_t kTypeBits = 0x30;
  const bool is_established = (header[0] & kLongHeader) == 0;
  Space& early = (header[0] & kTypeBits) == 0 ? initial_ : handshake_;
  const bool is_late = !(is_established ? established_ : early).is_newest(header, nonce);
  // There ngtcp2 heeds the acknowledgements even of a packet that it then discards.
  if (is_late && !is_established && early.has_acknowledged) return false;

  for (ByteView rest = payload; !rest.empty();) {
    const ByteSpan from_here = payload.last(rest.size());
    const std::optional<QuicFrame> frame = take_frame(rest);
    const auto replace_by = [&](std::uint8_t type) {
      std::ranges::fill(from_here.first(from_here.size() - rest.size()), QuicFrame::kPadding);
      from_here[0] = type;
    };
    if (!frame) {
      // ngtcp2 takes many unknown types for streams, and would read on. At this one it stops.
      replace_by(QuicFrame::kUndefined);
      break;
    }
    const bool acknowledges = frame->type == QuicFrame::kAck || frame->type == QuicFrame::kAck + 1;
    if (acknowledges && is_late) replace_by(QuicFrame::kPadding);
    if (acknowledges && !is_established) early.has_acknowledged = true;
    challenged_ |= frame->type == QuicFrame::kPathChallenge;
    if (frame->type != QuicFrame::kNewConnectionId) continue;
    if (const std::uint64_t retires_below = frame->numbers[1]; retires_below > id_in_use_) {
      id_in_use_ = frame->numbers[0];
    } else {
      // An answer to no challenge is ignored. Like the frame that it replaces, it is acknowledged, and does
      // not count as a move to the address that it came from.
      replace_by(QuicFrame::kPathResponse);
    }
  }
  return true;
}

}  // namespace tw::gateway
