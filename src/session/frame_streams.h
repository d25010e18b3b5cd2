// Which of a match's frames each player is sent, and what they lean on.
//
// A frame that may not go is skipped, never queued. A client holds its last 32 frame numbers, so each player
// has numbers of its own: skipping uses none up, and its baseline stays in reach through a stall or a long
// round trip. They are the match's numbers whenever they can be, since only then do players share a body.
// A frame is planned once for all who keep step with the match.
#pragma once

#include <memory>

#include "congestion/controller.h"
#include "protocol/up.h"
#include "session/frame_bodies.h"
#include "session/paced_frame.h"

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

  FrameStreams(FrameBodies& bodies, std::size_t players, std::uint32_t tick_rate);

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
  /// Whether a client has held that frame for longer than our clock says that it has existed.
  [[nodiscard]] bool belies_our_clock(PlayerIndex player, FrameNumber number, Duration held,
                                      Instant arrival) const;
  void take_report(PlayerIndex player, const up::Report& report, Instant arrival);
  /// About how many datagrams of frames it has been sent since the last call.
  std::int64_t take_datagram_count(PlayerIndex player);
  void confirm_less(PlayerIndex player) { streams_[player].confirms_less = true; }
  void note_named_pieces(PlayerIndex player, Instant arrival);
  /// Pieces are reaching it one by one. So its path works, and whatever else is sent would wait behind them.
  [[nodiscard]] bool is_gathering(PlayerIndex player, Instant now) const {
    return is_gathering(streams_[player], now);
  }

  /// Call it before each frame begins: copies aside the views that are about to be forgotten, but needed.
  void keep_views();
  /// How the newest frame is to be made for a player, or nothing if it is skipped. If so, call sent().
  [[nodiscard]] std::optional<FrameBodies::Shape> plan(PlayerIndex player, const Terms& terms, Instant now,
                                                       bool has_room);
  /// Follows sent(). Once a few frames of several pieces have gone in vain, the next is settled, and is kept.
  /// It is then returned, to be paced.
  [[nodiscard]] ByteView keep_for_repeats(PlayerIndex player, const FrameBodies::Shape& shape, ByteView body,
                                          ByteView tail);
  /// Follows that. Whether a frame in pieces should go twice, so that a little loss does not cost it too.
  [[nodiscard]] bool should_double(PlayerIndex player, const FrameBodies::Shape& shape, const Terms& terms,
                                   Instant now) {
    return streams_[player].last_was_large && take_double(player, shape, terms, now);
  }
  /// Until that frame is acknowledged the player is sent no other, since only the pieces of one add up. This
  /// is what goes instead: the frame, for its link to pace, or no bytes if the link should have it by now.
  [[nodiscard]] std::optional<ByteView> repeat(PlayerIndex player, Instant now);
  [[nodiscard]] bool is_repeating(PlayerIndex player) const { return !streams_[player].paced_frame.empty(); }
  /// Pieces add up only on one link, so the frame follows a client to another only every few rounds.
  [[nodiscard]] bool may_change_link(PlayerIndex player) const {
    constexpr int kRoundsPerLink = 4;
    return streams_[player].rounds % kRoundsPerLink == 0;
  }
  /// Call it once each frame has begun. Every player must be told of its corrections, even by a later one.
  void begin_frame(const Terms& terms);
  /// Another way to make that frame, which is less sure to be of use and may be much smaller.
  [[nodiscard]] std::optional<FrameBodies::Shape> alternative(PlayerIndex player,
                                                              FrameBodies::Shape shape) const;
  void sent(PlayerIndex player, const FrameBodies::Shape& shape, std::size_t bytes, Instant now);
  /// Bytes that went beside the frames, which the next frame's acknowledgement will cover.
  void sent_apart(PlayerIndex player, std::size_t bytes, Instant now) {
    streams_[player].controller.sent(bytes, now);
  }

  /// When its last frame went.
  [[nodiscard]] Instant sent_at(PlayerIndex player) const { return streams_[player].last_at; }
  /// The match's number for the newest frame that it is known to have.
  [[nodiscard]] FrameNumber acknowledged(PlayerIndex player) const {
    const Stream& stream = streams_[player];
    return stream.acked.own > stream.first ? stream.acked.frame : FrameNumber{};
  }
  /// Its frames are not known to be arriving.
  [[nodiscard]] bool is_wanting(PlayerIndex player) const {
    return !streams_[player].proven || streams_[player].controller.is_stalled();
  }
  /// Some frame that had a baseline took several datagrams.
  [[nodiscard]] bool has_had_large_delta(PlayerIndex player) const {
    return streams_[player].had_large_delta;
  }
  /// Its first frame is large, and the pieces have yet to be given their chance to add up.
  [[nodiscard]] bool is_gathering_first_view(PlayerIndex player) const {
    const Stream& stream = streams_[player];
    return stream.acked.own == stream.first && stream.vain_tries > 0 && !stream.repeated_in_vain &&
           stream.rounds < PacedFrame::kRoundsMax / 2;
  }
  [[nodiscard]] const congestion::Controller& controller(PlayerIndex player) const {
    return streams_[player].controller;
  }

  void trace(Footprint& footprint) const;
  void trace_rings(Footprint& footprint) const;

 private:
  /// One frame, by the player's number and by the match's. A settled frame has none of the match's, since its
  /// head is not that of the match's frame.
  struct Numbers {
    FrameNumber own;
    FrameNumber frame;
  };
  struct Sent {
    Numbers numbers;
    std::uint32_t bytes = 0;  ///< These two are its congestion::Mark.
    std::uint32_t at_us = 0;
  };

  struct Stream {
    congestion::Controller controller;
    FrameNumber first{};  ///< The numbers up to this were not sent to this client.
    Numbers last{};
    Numbers acked{};
    /// What heads are coded against. Until it is `proven` to be held, it is the last that stood alone.
    Numbers baseline{};
    /// The oldest in flight that the match has forgotten. It is kept, to be the next baseline.
    Numbers candidate{};
    /// The last that leaned on nothing newer than the baseline. The next few may lean on it unacknowledged.
    Numbers key{};
    FrameNumber unbroken_from{};    ///< It has been sent every frame since this, under consecutive numbers.
    FrameNumber doubted_through{};  ///< The last of its own numbers that went down a path which had failed.
    Tick last_head{};
    Tick corrected_from{};  ///< The earliest tick simulated again in the frames skipped since.
    std::uint32_t last_bytes = 0;
    std::uint32_t alone_bytes = 0;  ///< Of the last frame that stood alone.
    bool proven = false;
    bool confirms_less = false;
    bool leaning_is_dear = false;    ///< The last frame that had a baseline was large all the same.
    bool rerouted = false;           ///< Since the last frame.
    std::uint8_t baseline_slot = 0;  ///< Of its two kept views. The other is the candidate's.
    std::uint8_t alone_count = 0;    ///< Frames that stood alone since a baseline was proven.
    std::uint8_t wanted_stride = 1;
    std::uint8_t unreported = 0;  ///< Datagrams acknowledged since loss was last counted.
    Instant last_at = kLongAgo;
    Instant alone_at = kLongAgo;  ///< When the last stood alone, or the player last acknowledged any.
    Duration alone_took{};        ///< For the first frame to be acknowledged, once it has been.
    Instant wanted_at = kLongAgo;
    Bytes paced_frame{};           ///< The baseline as it was sent, while it is being repeated.
    std::uint8_t first_tries = 0;  ///< Frames that stood alone, up to a few.
    std::uint8_t rounds = 0;       ///< That `paced_frame` has begun.
    std::uint8_t vain_tries = 0;   ///< Large frames that stood alone, since a baseline was proven.
    bool last_was_large = false;   ///< Its view made it several datagrams.
    bool had_large_delta = false;
    bool repeated_in_vain = false;
    bool came_by_repeats = false;      ///< The last frame that it acknowledged had to go more than once.
    Instant overflowed_at = kLongAgo;  ///< When its line last showed that it cannot buffer a frame.
    Instant repeated_at = kLongAgo;  ///< When a client that names its pieces last acknowledged a paced frame.
    FrameNumber longer_after{};      ///< Later frames of its own may take `longer_by` more.
    Duration longer_by{};
    Instant doubled_at = kLongAgo;
    Instant named_pieces_at = kLongAgo;
    /// These two are kept if it `confirms_less`. A bit for each remembered frame that may confirm nothing.
    std::uint32_t cheap_frames = 0;
    FrameNumber counted_through{};      ///< Its own. See take_datagram_count().
    Instant confirming_since = kNever;  ///< None of the other frames has been acknowledged since.
  };

  /// What it takes to keep step at the newest frame, and the plan for those who do.
  struct Step {
    FrameNumber last_frame{};
    FrameNumber acked_min{};
    FrameNumber reference{};
    std::optional<FrameBodies::Shape> shape{};
  };

  [[nodiscard]] Stream fresh_stream() const;
  [[nodiscard]] bool keeps_step(const Stream& stream) const;
  [[nodiscard]] std::optional<FrameBodies::Shape> plan_for(PlayerIndex player, const Terms& terms,
                                                           Instant now, bool has_room);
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
  bool take_double(PlayerIndex player, const FrameBodies::Shape& shape, const Terms& terms, Instant now);
  [[nodiscard]] bool may_lean_on_key(const Stream& stream) const;
  [[nodiscard]] bool follows_key(const Stream& stream) const;
  void lean(PlayerIndex player, Numbers baseline, FrameBodies::Shape& shape) const;
  [[nodiscard]] bool must_confirm(const Stream& stream, std::int64_t stride) const;
  void adopt_baseline(Stream& stream, Numbers held) const;
  void choose_reference(PlayerIndex player, const Terms& terms, FrameBodies::Shape& shape) const;
  /// The newest that the player was sent and may still hold, among the frames up to `frame`.
  [[nodiscard]] std::optional<Numbers> sent_by(PlayerIndex player, FrameNumber frame) const;

  [[nodiscard]] std::size_t place_of(PlayerIndex player, FrameNumber own) const {
    return own.value % kFramesRemembered * players_ + player;
  }
  [[nodiscard]] ByteSpan kept_view(PlayerIndex player, unsigned slot) const {
    return {&kept_views_[(2 * std::size_t{player} + slot) * bodies_.view_bytes()], bodies_.view_bytes()};
  }

  FrameBodies& bodies_;
  std::uint32_t tick_rate_;
  std::size_t players_;
  Duration near_;  ///< A shorter round trip thins no frames.
  Step step_;
  std::vector<Stream> streams_;
  std::vector<Sent> sent_;  ///< A row for each number, so that players who keep step share cache lines.
  std::unique_ptr<std::uint8_t[]> kept_views_;  // NOLINT(*-avoid-c-arrays): untouched until it is needed.
};

}  // namespace tw
