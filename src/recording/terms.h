// The words that all parts of recording share.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/wire.h"

namespace tw::recording {

/// A recorded match says so in its id. Every seat and home then knows, for good and without being told,
/// and no snapshot, result or message has to carry the fact.
inline constexpr std::array<std::uint8_t, 4> kMark{0x2e, 0xc0, 0x2d, 0xed};
inline constexpr std::size_t kMarkAt = 8;

inline bool is_recorded(const MatchId& match) {
  return std::equal(kMark.begin(), kMark.end(), match.bytes.begin() + kMarkAt);
}

/// `match` is a freshly drawn id.
inline MatchId marked(MatchId match, bool recorded) {
  if (recorded) {
    std::ranges::copy(kMark, match.bytes.begin() + kMarkAt);
  } else if (is_recorded(match)) {
    match.bytes[kMarkAt] ^= 1;
  }
  return match;
}

/// A recording is a row of items. Item 0 is the Opening, and item `n` is the payload of the log's record
/// `n`. Committed records never change, so an item is the same whichever seat it came from.
using Position = std::uint32_t;

/// No piece reaches across a multiple of this, so seats that began at different times soon cut alike, and
/// a download can ask for many pieces at once without knowing where each ends.
inline constexpr Position kBlockItems = 256;

constexpr Position block_of(Position position) {
  return position - position % kBlockItems;
}

/// The items from `first` up to, but not including, `end`.
struct Span {
  Position first = 0;
  Position end = 0;

  auto operator<=>(const Span&) const = default;
  void fields(auto& io) {
    io(first, end);
    io.require(first <= end);
  }
};

/// Where the items that the spans hold from `from` on first have a gap.
inline Position reach(std::vector<Span> spans, Position from) {
  std::ranges::sort(spans);
  for (const Span& span : spans) {
    if (span.first <= from) from = std::max(from, span.end);
  }
  return from;
}

/// Names a piece: the unit that is compressed, sent and stored.
struct Label {
  MatchId match;
  Span span;
  bool last = false;  ///< The match's conclusion is before `span.end`. The span may be empty.

  auto operator<=>(const Label&) const = default;
  void fields(auto& io) {
    io(match, span, last);
    io.require(span.end - block_of(span.first) <= kBlockItems);
  }
};

/// A piece as it leaves its seat, not yet compressed.
struct Cut {
  Label label;
  bool leading = false;  ///< Its seat is the authority, whose relay sends it first.
  /// Each after its length. The outbox lets go of them once the piece is placed, which its tape can see.
  std::shared_ptr<const Bytes> items;
};

/// A piece as it is sent and stored.
struct Piece {
  /// Above the longest record, and low enough that whatever is kept fits in a message again.
  static constexpr std::size_t kFrameBytesMax = 63 * 1024;

  Label label;
  Bytes frame;

  void fields(auto& io) {
    io(label, frame);
    io.require(!frame.empty() && frame.size() <= kFrameBytesMax);
  }
};

/// How full a relay's file of recordings is.
struct Room {
  /// With less than this, it takes no pieces.
  static constexpr std::uint64_t kUsefulBytesMin = 256 * 1024;

  std::uint64_t bytes = 0;
  std::uint64_t allowed_bytes = 0;

  [[nodiscard]] bool takes_pieces() const { return allowed_bytes >= kUsefulBytesMin; }
  /// It can take more without evicting anything.
  [[nodiscard]] bool has_spare() const { return bytes < allowed_bytes / 8 * 7; }
  /// Its budget or its disk has become too small for what it has, so any of that may go.
  [[nodiscard]] bool is_shrinking() const { return bytes > allowed_bytes; }
  [[nodiscard]] std::uint64_t size() const { return std::max(bytes, allowed_bytes); }

  void fields(auto& io) { io(bytes, allowed_bytes); }
};

/// What a relay's disk holds.
struct Usage {
  std::uint64_t bytes = 0;
  std::uint64_t allowed_bytes = 0;  ///< The budget, or less if the disk is nearly full.
  std::uint64_t recordings = 0;
  std::uint64_t evictions = 0;  ///< Since the relay started, like the next.
  std::uint64_t damages = 0;
  std::uint64_t losses = 0;  ///< Times that it found pieces to be gone that it had not evicted.
  std::string trouble;       ///< Why the disk last failed. Empty if it has worked since.
  bool crowded_out = false;  ///< It has a budget, but what the disk has left is kept for results.
  bool salvaging = false;    ///< A damaged file has pages that could not be read yet.
  /// The latest Holdings::written among the evictions.
  std::int64_t evicted_through = INT64_MIN;
  bool dated = false;  ///< As in Holdings, like the next.
  bool seems_younger = false;

  [[nodiscard]] Room room() const { return {bytes, allowed_bytes}; }
  /// Why it stores nothing, for an operator. Empty if it does, or is not meant to.
  [[nodiscard]] std::string complaint() const {
    return trouble.empty() && crowded_out ? "the rest of its disk is kept for results" : trouble;
  }
};

/// Totals since the relay started, but for the last three.
struct Figures {
  std::uint64_t bytes_sent = 0;      ///< Of pieces, to homes.
  std::uint64_t pieces_kept = 0;     ///< Cut here, and known to be on two sites.
  std::uint64_t pieces_short = 0;    ///< Cut here, and given up on with fewer copies than that.
  std::uint64_t pieces_refused = 0;  ///< As a home: its disk was full, failing or too slow.
  std::uint64_t pieces_mended = 0;   ///< Offered again from its disk, for want of a second copy.
  std::uint64_t bytes_downloaded = 0;
  std::uint64_t waiting_bytes = 0;
  bool mending = false;
  Usage usage;
};

}  // namespace tw::recording
