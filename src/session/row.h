// All that an authority keeps for one player. A healthy player's datagrams and frames touch only its Row, and
// a match's rows lie side by side. What only trouble, a command or an event needs hangs off the row.
#pragma once

#include <limits>
#include <memory>

#include "base/token_bucket.h"
#include "protocol/up.h"
#include "session/connection_meter.h"
#include "session/event_feed.h"
#include "session/path.h"
#include "session/stream.h"

namespace tw {

/// How long before their ticks a player's last inputs arrived, if this authority timed them.
class Leads {
 public:
  Leads() { units_.fill(kUntimed); }

  void note(InputSeq seq, Duration lead) {
    units_[seq.value % kKept] = static_cast<std::int16_t>(
        std::clamp<std::int64_t>(lead / down::kLeadUnit, kUntimed + 1, Range::max()));
  }
  /// In down::kLeadUnit. `next` follows the player's newest input.
  [[nodiscard]] std::optional<std::int16_t> of(InputSeq seq, InputSeq next) const {
    const std::int16_t units = units_[seq.value % kKept];
    return units != kUntimed && next - seq <= kKept ? std::optional(units) : std::nullopt;
  }

 private:
  using Range = std::numeric_limits<std::int16_t>;
  static constexpr std::int16_t kUntimed = Range::min();
  static constexpr std::int64_t kKept = 16;

  std::array<std::int16_t, kKept> units_;
};

struct Annex {
  EventFeed events;

  // Whoever sets one of these three, or has `events` hold frames, sets Row::needs_care.
  std::optional<Path> detour;  ///< For the next frame alone.
  /// Its clock says that ours has stood still, and so our lease may be over. It gets no frame until this
  /// record, which was written afterwards, has committed. Nobody else waits on one player's word.
  LogIndex vouching_record;

  Path paced_path;  ///< Where the pieces of a paced frame are adding up.
  Instant detoured_at = kLongAgo;
  Instant told_end_at = kLongAgo;
  float reported_loss = 0;  ///< On links of ours, over its last few reports of any.
  Instant losing_at = kLongAgo;
  up::Losses losses;  ///< The last that its client told.
  /// What holds a ticket, whichever client uses it.
  struct {
    TokenBucket commands;
    TokenBucket joins;
    ConnectionId withdrawn{};  ///< The last that left without having joined. Its Join may be on its way.
  } holder;
  struct {
    CommandNumber number;
    std::uint8_t held = 0;  ///< One bit for each part.
    Bytes bytes;
  } partial_command;
};

struct alignas(kCacheLineBytes) Row {
  bool streaming = false;   ///< Its client has said what it holds, so frames can be made for it.
  bool needs_care = false;  ///< If not, nothing in the annex holds its next frame back or sends it elsewhere.
  bool has_kept = true;     ///< Some of its inputs may be among the KeptInputs.
  bool wants_also_heard = false;
  bool awaits_standing = false;
  bool has_its_account = false;  ///< It took its last verdicts from the result.
  bool may_close = false;        ///< To hear that the match is saved would hide nothing from its game.
  InputSeq first_open;
  InputSeq verdicts_sent;  ///< Those before it have gone in some frame.
  EventNumber next_event;  ///< The client has every event before this.
  FrameNumber answered;    ///< The newest that it had acknowledged when its last frame went.
  Path path;
  Instant heard;
  Instant primary_heard = kLongAgo;
  Instant heard_directly = kLongAgo;
  std::uint32_t direct_handle = 0;  ///< Of the link here by which that was.
  TicketNumber direct_ticket = 0;
  Instant acked_at = kLongAgo;
  Instant unanswered_since = kNever;  ///< When the first frame went, after `answered` was acknowledged.
  TokenBucket inputs;
  ConnectionMeter meter;
  Leads leads;
  std::unique_ptr<Annex> annex = std::make_unique<Annex>();
  Stream stream;
};

static_assert(sizeof(Row) <= 7 * kCacheLineBytes, "each line is fetched for every player on every tick");

}  // namespace tw
