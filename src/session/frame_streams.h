// Which of a match's frames each player is sent, and what they lean on.
//
// A frame that may not go is skipped, never queued. A client holds its last 32 frame numbers, so each player
// has numbers of its own: skipping uses none up, and its baseline stays in reach through a stall or a long
// round trip. They are the match's numbers whenever they can be, since only then do players share a body.
// A frame is planned once for all who keep step with the match.
#pragma once

#include <memory>

#include "protocol/up.h"
#include "session/frame_bodies.h"
#include "session/paced_frame.h"
#include "session/row.h"

namespace tw {

class FrameStreams {
 public:
  /// What the match asks of every player's next frame.
  struct Terms {
    Tick head;  ///< One that the gate allows.
    std::uint8_t stride = 1;
    bool one_path = false;
    Instant lease_end;
    bool lossy = false;      ///< Many frames are being lost, so some confirmed views should lean on no other.
    std::uint8_t turns = 1;  ///< It goes to one in so many players.
  };

  FrameStreams(FrameBodies& bodies, std::span<Row> rows, std::uint32_t tick_rate);

  /// The player has another client, which holds nothing.
  void restart(PlayerIndex player);
  /// The same client has left a path that died, or may go on. It must still be told of every correction since
  /// its last frame.
  void start_over(PlayerIndex player);
  /// Its frames go another way from now on, and those before may have gone nowhere.
  void reroute(PlayerIndex player, Instant now);
  /// That way may be so much longer, which is no queue.
  void allow_longer_way(PlayerIndex player, Duration by);
  /// Whether that was news.
  bool acknowledge(PlayerIndex player, FrameNumber number, Duration held, Instant arrival);
  /// Whether a client that says it holds nothing after `number` should have had more by now.
  [[nodiscard]] bool has_missed_frames(PlayerIndex player, FrameNumber number, Instant arrival) const;
  /// How long ago that frame was sent, if it is remembered.
  [[nodiscard]] std::optional<Duration> age_of_frame(PlayerIndex player, FrameNumber number,
                                                     Instant now) const;
  /// Whether a client has held that frame for longer than our clock says that it has existed.
  [[nodiscard]] bool belies_our_clock(PlayerIndex player, FrameNumber number, Duration held,
                                      Instant arrival) const;
  void take_report(PlayerIndex player, const up::Report& report, Instant arrival);
  /// About how many datagrams of frames it has been sent since the last call.
  std::int64_t take_datagram_count(PlayerIndex player);
  void confirm_less(PlayerIndex player) {
    rows_[player].stream.confirms_less = true;
    rows_[player].stream.note_trouble();
  }
  void note_named_pieces(PlayerIndex player, Instant arrival);
  /// Pieces are reaching it one by one. So its path works, and whatever else is sent would wait behind them.
  [[nodiscard]] bool is_gathering(PlayerIndex player, Instant now) const {
    return is_gathering(rows_[player].stream, now);
  }

  /// Call it before each frame begins: copies aside the views that are about to be forgotten, but needed.
  void keep_views();
  /// How the newest frame is to be made for a player, or nothing if it is skipped. If so, call sent().
  /// `behind` is as in the Shape.
  [[nodiscard]] std::optional<FrameBodies::Shape> plan(PlayerIndex player, const Terms& terms, Instant now,
                                                       bool has_room, std::uint8_t behind = 0);
  /// Follows sent(), if the frame was large or settled. Once a few frames of several pieces have gone in
  /// vain, the next is settled, and is kept. It is then returned, to be paced.
  [[nodiscard]] ByteView keep_for_repeats(PlayerIndex player, const FrameBodies::Shape& shape, ByteView body,
                                          ByteView tail);
  /// Follows that. Whether a frame in pieces should go twice, so that a little loss does not cost it too.
  [[nodiscard]] bool should_double(PlayerIndex player, const FrameBodies::Shape& shape, const Terms& terms,
                                   Instant now);
  /// Until that frame is acknowledged the player is sent no other, since only the pieces of one add up. This
  /// is what goes instead: the frame, for its link to pace, or no bytes if the link should have it by now.
  [[nodiscard]] std::optional<ByteView> repeat(PlayerIndex player, Instant now);
  [[nodiscard]] bool is_repeating(PlayerIndex player) const {
    const Stream& stream = rows_[player].stream;
    return stream.troubles && !stream.troubles->paced_frame.empty();
  }
  /// Pieces add up only on one link, so the frame follows a client to another only every few rounds.
  [[nodiscard]] bool may_change_link(PlayerIndex player) const {
    constexpr int kRoundsPerLink = 4;
    return rows_[player].stream.rounds % kRoundsPerLink == 0;
  }
  /// Call it once each frame has begun. Every player must be told of its corrections, even by a later one.
  void begin_frame(const Terms& terms);
  /// Another way to make that frame, which is less sure to be of use and may be much smaller.
  [[nodiscard]] std::optional<FrameBodies::Shape> alternative(PlayerIndex player,
                                                              FrameBodies::Shape shape) const;
  void sent(PlayerIndex player, const FrameBodies::Shape& shape, std::size_t body_bytes, std::size_t bytes,
            Instant now);
  /// Bytes that went beside the frames, which the next frame's acknowledgement will cover.
  void sent_apart(PlayerIndex player, std::size_t bytes, Instant now) {
    rows_[player].stream.controller.sent(bytes, now);
  }

  /// When its last frame went.
  [[nodiscard]] Instant sent_at(PlayerIndex player) const { return rows_[player].stream.last_at; }
  /// The match's number for the newest frame that it is known to have.
  [[nodiscard]] FrameNumber acknowledged(PlayerIndex player) const {
    const Stream& stream = rows_[player].stream;
    return stream.acked.own > stream.first ? stream.acked.frame : FrameNumber{};
  }
  /// Its frames are not known to be arriving.
  [[nodiscard]] bool is_wanting(PlayerIndex player) const {
    return !rows_[player].stream.proven || rows_[player].stream.controller.is_stalled();
  }
  /// Some frame that had a baseline took several datagrams.
  [[nodiscard]] bool has_had_large_delta(PlayerIndex player) const {
    return rows_[player].stream.had_large_delta;
  }
  /// Its first frame is large, and the pieces have yet to be given their chance to add up.
  [[nodiscard]] bool is_gathering_first_view(PlayerIndex player) const {
    const Stream& stream = rows_[player].stream;
    return stream.acked.own == stream.first && stream.vain_tries > 0 && !stream.repeated_in_vain &&
           stream.rounds < PacedFrame::kRoundsMax / 2;
  }
  [[nodiscard]] const congestion::Controller& controller(PlayerIndex player) const {
    return rows_[player].stream.controller;
  }

  void trace(Footprint& footprint) const;

 private:
  using Numbers = FrameNumbers;
  struct Sent {
    Numbers numbers;
    std::uint32_t bytes = 0;  ///< These two are its congestion::Mark.
    std::uint32_t at_us = 0;
  };

  /// What it takes to keep step at the newest frame, and the plan for those who do.
  struct Step {
    FrameNumber last_frame{};
    FrameNumber acked_min{};
    FrameNumber reference{};
    FrameBodies::Shape shape{};
  };

  static void acknowledge_in_trouble(Stream& stream, FrameNumber number, Duration took, Instant arrival);
  [[nodiscard]] bool keeps_step(const Stream& stream) const;
  [[nodiscard]] std::optional<FrameBodies::Shape> plan_for(PlayerIndex player, const Terms& terms,
                                                           Instant now, bool has_room, std::uint8_t behind);
  void keep_view(PlayerIndex player, FrameNumber leaving);
  void take_as_baseline(PlayerIndex player, const FrameBodies::Shape& shape, Numbers numbers, Instant now);
  [[nodiscard]] std::int64_t overdue_frames() const;
  [[nodiscard]] std::int64_t stride_of(Stream& stream, Instant now) const;
  [[nodiscard]] static bool owes_first_view(const Stream& stream, Instant now);
  [[nodiscard]] static bool lives_on_repeats(const Stream& stream, Instant now);
  [[nodiscard]] static bool is_gathering(const Stream& stream, Instant now);
  [[nodiscard]] static bool may_send(Stream& stream, Instant now);
  [[nodiscard]] bool may_stand_alone(const Stream& stream, Instant now) const;
  [[nodiscard]] Duration unacknowledged_for(PlayerIndex player, Instant now) const;
  [[nodiscard]] bool leans_in_vain(PlayerIndex player, Instant now) const;
  [[nodiscard]] std::int64_t ticks_per(std::int64_t per_s) const { return (tick_rate_ + per_s - 1) / per_s; }
  [[nodiscard]] static bool confirms_in_vain(const Stream& stream, Instant now);
  /// Only a settled frame, which can be paced and repeated, is likely to help.
  [[nodiscard]] bool is_stuck(PlayerIndex player, const Terms& terms, Instant now) const;
  [[nodiscard]] bool may_lean_on_key(const Stream& stream) const;
  [[nodiscard]] bool follows_key(const Stream& stream) const;
  void lean(PlayerIndex player, Numbers baseline, FrameBodies::Shape& shape) const;
  [[nodiscard]] bool must_confirm(const Stream& stream, const FrameBodies::Shape& shape) const;
  void adopt_baseline(Stream& stream, Numbers held) const;
  void choose_reference(PlayerIndex player, const Terms& terms, FrameBodies::Shape& shape) const;
  /// The newest that the player was sent and may still hold, among the frames up to `frame`.
  [[nodiscard]] std::optional<Numbers> sent_by(PlayerIndex player, FrameNumber frame) const;

  [[nodiscard]] std::size_t place_of(PlayerIndex player, FrameNumber own) const {
    return own.value % kFramesRemembered * rows_.size() + player;
  }
  [[nodiscard]] ByteSpan kept_view(PlayerIndex player, unsigned slot) const {
    return {&kept_views_[(2 * std::size_t{player} + slot) * bodies_.view_bytes()], bodies_.view_bytes()};
  }

  FrameBodies& bodies_;
  std::uint32_t tick_rate_;
  Duration near_;  ///< A shorter round trip thins no frames.
  Step step_;
  std::span<Row> rows_;
  std::vector<Sent> sent_;  ///< A row for each number, so that players who keep step share cache lines.
  std::unique_ptr<std::uint8_t[]> kept_views_;  // NOLINT(*-avoid-c-arrays): untouched until it is needed.
};

}  // namespace tw
