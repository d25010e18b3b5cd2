// One showing at a relay that has spectators for it: the replay, and a channel for each audience.
#pragma once

#include <map>

#include "spectate/intake.h"
#include "spectate/scene_encoder.h"

namespace tw::spectate {

/// All that is kept for a spectator beyond its link. Nothing is queued for it but its events, if it is far
/// behind.
struct Spectator {
  ConnectionId pass{};
  FrameNumber held;
  EventNumber next_event;
  bool has_final = false;
  FrameNumber sent;
  bool was_sent_large = false;
  bool owes_large =
      false;  ///< It was sent a large scene that stood alone, and has acknowledged nothing since.
  Instant heard;
  Instant progressed;  ///< When `held` last rose.
  Instant sent_at = kLongAgo;
  Instant told_at = kLongAgo;   ///< Of its last Programme.
  Instant named_at = kLongAgo;  ///< When the sources that it names were last heeded.
  bool sends_receipts = false;
  std::unique_ptr<EventStream> stream;  ///< If it does, once it has been far behind.
  Backlog backlog;                      ///< If it does not.
  /// Since when it has been sent scenes that a narrow path might drop, and has acknowledged nothing.
  Instant starved_since = kNever;
  std::uint8_t size_step = 0;  ///< Among up::kDatagramSteps.
  Instant resized_at = kLongAgo;
};

/// The spectators of one audience.
struct Stand {
  std::optional<SceneEncoder> channel;  ///< Absent without a replay, or if the game has no such view.
  std::map<std::uint32_t, Spectator> spectators;  ///< By their links' handles.
  bool in_round = false;
  Instant round_at = kLongAgo;
  FrameNumber round_scene;
};

/// A tw_audience's scope and index.
using Audience = std::pair<std::uint8_t, std::uint8_t>;

class Broadcast {
 public:
  Broadcast(Host& host, Mail& mail, const Showing& showing)
      : intake(host, mail, showing), host_(host), showing_(showing) {}
  Broadcast(const Broadcast&) = delete;
  Broadcast& operator=(const Broadcast&) = delete;

  Stand& add_stand(Audience audience);
  /// The homes' word that the match is no more, or nothing if they say that it lives.
  void hear_homes(std::optional<down::Closed> closed, Instant now);
  /// Replays what has come, stopping soon after `deadline`, and asks for more. All spectators together have
  /// `time_share` of the thread.
  void tend(Instant now, Instant deadline, double time_share = 1);

  /// Scenes may be sent.
  [[nodiscard]] bool is_live() const { return is_concluded() || (key_ && intake.caught_up()); }
  [[nodiscard]] down::Programme programme(const Stand& stand, Instant now) const;
  /// The end of the match, once this spectator has seen all that it will.
  [[nodiscard]] const down::Closed* end_for(const Stand& stand, const Spectator& spectator,
                                            Instant now) const;

  Intake intake;
  std::map<Audience, Stand> stands;

 private:
  void start(ByteView key);
  void replay(ByteView payload);
  /// Makes the views that are wanted, in turn, as far as their share of the time allows. Whether it made any.
  bool capture(bool in_mid_record = false);
  void reveal();
  void stop();
  void tune(Audience audience, Stand& stand);
  [[nodiscard]] bool is_concluded() const { return key_ && key_->replica.ledger.outcome(); }
  /// It has nothing more to show, and its site is cut off.
  [[nodiscard]] bool is_stranded(const Intake::Outlook& outlook, Instant now) const;
  /// When the homes' word may be passed on although the replay has not reached the end.
  [[nodiscard]] Instant closed_ripens_at() const;

  Host& host_;
  Showing showing_;
  std::shared_ptr<const Game> game_;
  std::optional<Key> key_;  ///< Its replica is the replay.
  int failures_ = 0;        ///< In a row.
  std::optional<down::Closed> closed_;
  Instant closed_at_;
  double time_share_ = 1;
  Instant views_paid_at_ = kLongAgo;
  Audience next_to_capture_;
  Instant began_ = kNever;
  Instant sought_ = kLongAgo;
};

}  // namespace tw::spectate
