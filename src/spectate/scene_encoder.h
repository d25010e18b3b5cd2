// One audience's scenes of one showing, encoded once for all the spectators who hold the same past.
#pragma once

#include <array>

#include "match/event_batches.h"
#include "session/event_stream.h"
#include "spectate/backlog.h"
#include "spectate/figures.h"
#include "spectate/letters.h"

namespace tw::spectate {

class SceneEncoder {
 public:
  /// Nothing if the game has no view for the audience. `key` is kept up to date by the caller, and it and
  /// `game` outlive the channel.
  static std::optional<SceneEncoder> open(const Game& game, const Key& key, tw_audience audience);

  /// The tick just stepped is one that spectators get, and its view has not been made.
  [[nodiscard]] bool wants_capture(bool in_mid_record) const;
  /// Makes and keeps that view. Any may be left out, and then that scene is. The last waits until it is made.
  void capture();
  /// After a whole record, whose hash has matched: moves on to the newest scene that may be shown.
  void reveal();

  /// 0 before the first.
  [[nodiscard]] FrameNumber shown() const { return shown_; }
  [[nodiscard]] bool is_final() const { return final_; }
  /// No later scene will be. It is the final one, unless a broken game left its last ticks without states.
  [[nodiscard]] bool is_last() const { return last_; }
  /// The events before this belong to the ticks shown.
  [[nodiscard]] EventNumber events_end() const { return events_end_; }
  /// The game crashed in making a view.
  [[nodiscard]] bool failed() const { return failed_; }

  /// The down::Message for a spectator who holds this much. Good until the next call.
  ByteView scene_for(FrameNumber held, EventNumber next_event, Figures& figures);
  /// That scene would leave some events out, or they are too large to go in every scene until acknowledged.
  [[nodiscard]] bool is_far_behind(EventNumber next_event) const;
  [[nodiscard]] EventStream::Source events_for(EventNumber next_event, std::size_t kept_bytes_max) const;
  /// One with as many events as `backlog` allows, and as fit a message of `room` bytes. It is noted there.
  ByteView large_scene_for(FrameNumber held, EventNumber next_event, Backlog& backlog, std::size_t room,
                           Instant now, Figures& figures);
  /// The usual scene for one who has not acknowledged a large scene that stood alone, and has no baseline
  /// yet. It is the same message for a while, so that its pieces add up.
  ByteView repeat_for(FrameNumber held, EventNumber next_event, Instant now, Figures& figures);
  [[nodiscard]] bool has_baseline(FrameNumber held) const { return baseline_for(held) != nullptr; }

 private:
  /// Baselines, and the views that are captured but not yet shown.
  static constexpr std::size_t kViewsKept = kFramesRemembered + 8;
  static constexpr std::size_t kEncodingsMax = 8;
  static constexpr std::size_t kUsualEventsPerScene = 64;

  struct Shot {
    FrameNumber number;
    Tick tick;
    Bytes view;
  };

  struct Encoding {
    std::uint8_t baseline_age = 0;
    EventNumber next_event;
    Bytes bytes;
  };

  struct Repeat {
    FrameNumber number;
    EventNumber next_event;
    Instant made_at;
    Bytes bytes;
  };

  SceneEncoder(const Game& game, const Key& key);

  [[nodiscard]] const Shot* shot(FrameNumber number) const;
  [[nodiscard]] const Shot* baseline_for(FrameNumber held) const {
    return held < shown_ && shown_ - held < kFramesRemembered ? shot(held) : nullptr;
  }
  /// The one shown, without events. Its delta is good until the next call.
  down::Scene bare_scene(FrameNumber held, Figures& figures);
  [[nodiscard]] std::uint8_t baseline_age(FrameNumber held) const {
    return static_cast<std::uint8_t>(has_baseline(held) ? shown_ - held : 0);
  }
  [[nodiscard]] bool may_hear(tw_audience audience) const;
  [[nodiscard]] std::optional<down::EventBatch> events_from(EventNumber wanted, std::size_t bytes) const;

  const Game* game_;
  const Replica* replica_;
  std::uint32_t stride_;
  std::optional<tw_audience> viewer_;  ///< Nothing for the public view of a game whose views differ.
  std::optional<std::uint8_t> team_;   ///< Whose private events it gets.
  std::optional<PlayerIndex> player_;

  std::array<Shot, kViewsKept> shots_;
  FrameNumber shown_;
  EventNumber events_end_;
  bool last_ = false;
  bool final_ = false;
  bool failed_ = false;

  std::array<Encoding, kEncodingsMax> encodings_;
  std::size_t encoded_ = 0;      ///< Of this scene. Past kEncodingsMax, the oldest is overwritten.
  std::vector<Repeat> repeats_;  ///< No more than kEncodingsMax.
  Bytes zeros_;
  Bytes delta_;
  Bytes large_;
};

}  // namespace tw::spectate
