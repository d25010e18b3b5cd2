// Clocks a sender by what its receiver confirms. One serves each direction of each path: a client's uplink,
// the authority's frames for a player, and a trunk.
//
// Two things can hold a sender back. A *window* bounds the bytes in flight, so a stalled path is sent only
// probes. A *rate* applies only while the path may be full. A standing queue or heavy loss begins a *trial*,
// in which less is sent than arrived. If the sign goes, the rate grows again from about what arrived, until
// the sign is back or the sender has all it wants. If the sign stays, it is the path's own, and the rate is
// lifted.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "base/traffic.h"

namespace tw::congestion {

/// What suits one kind of traffic. Where two kinds share a queue, the lower target gives way first.
struct Tuning {
  /// About the mean queue on a full path. The path counts as full once one and a half times this stands.
  Duration queue_target = 40ms;
  /// How much of the usual traffic may be unconfirmed beyond its round trip, before only probes go.
  Duration stall_allowance = 200ms;
  /// Loss of messages, beyond the path's own, that may mean a full path even though no queue shows.
  float loss_tolerance = 0.15F;
  std::uint32_t window_min_bytes = 2400;
  std::uint32_t rate_min = 1000;  ///< Bytes a second.
  /// A rate also grows by this many least rates a second, which evens out the shares of senders in one queue.
  float even_growth = 2.5F;
  /// Large probes are spaced by what the path has carried, but no further than this.
  Duration probe_gap_max = 1s;
  /// How far a sender under a rate may catch up. With less than the time between its chances, it never can.
  Duration burst = 20ms;
  /// A trial of a lower rate that has lost nothing ends after this, though too little has gone to judge by.
  Duration clean_trial_max = 1s;
};

/// A place in the stream. The sender keeps it, or has the receiver echo it, until it is confirmed.
struct Mark {
  std::uint32_t bytes = 0;  ///< All that had been sent by then. It wraps.
  Instant sent;
};

class Controller {
 public:
  /// `tuning` must outlive it. Assign a new one when the path is known to be another.
  /// `opening_bytes` more than the least window may go before anything is known of the path.
  explicit Controller(const Tuning& tuning, std::uint32_t opening_bytes = 0)
      : tuning_(&tuning), window_(tuning.window_min_bytes + opening_bytes) {}

  /// Whether a message of any size may go now. Ask only with one to send: a refusal counts as demand.
  [[nodiscard]] bool may_send(Instant now) {
    if (now >= ready_at()) return true;
    held_ = true;
    return false;
  }
  /// The same for a sender that has run out of some window of its own, and so may send only probes.
  [[nodiscard]] bool may_probe(Instant now) {
    if (now >= std::max(paced_at_, probe_at())) return true;
    held_ = true;
    return false;
  }
  /// When may_send will next agree, unless a confirmation comes first.
  [[nodiscard]] Instant ready_at() const {
    return is_stalled() ? std::max(paced_at_, probe_at()) : paced_at_;
  }

  /// Counts bytes that left, including any that were too urgent to ask for. Include the headers.
  Mark sent(std::size_t bytes, Instant now) {
    if (in_flight() == 0) heard_at_ = now;
    sent_ += static_cast<std::uint32_t>(bytes);
    if (rate_ > 0) pace(bytes, now);
    sent_at_ = now;
    last_bytes_ = static_cast<std::uint32_t>(bytes);
    return {sent_, now};
  }
  /// The receiver has what was sent at `mark`, and whatever went before has arrived or is lost. It waited for
  /// `held` before it said so. A mark that is no newer than the last is ignored.
  void confirmed(Mark mark, Duration held, Instant now);
  /// The receiver has got further, though not to any mark that the sender still knows. Probes wait for it.
  void progressed(Instant now);
  /// Nothing is in flight any more, though there is no telling when it arrived.
  void emptied(Instant now);
  /// The path is another, which takes this long with no queue.
  void lengthen_to(Duration round_trip);
  /// What became of some datagrams, for a receiver that tells. Without it only delay is heeded.
  /// Where a message is lost with any of its `pieces` datagrams, that much less loss is borne.
  void count(std::uint32_t arrived, std::uint32_t lost, std::uint8_t pieces = 1) {
    pieces_ = pieces;
    arrived_ += arrived;
    lost_ += lost;
  }

  /// Smoothed; zero until something is confirmed.
  [[nodiscard]] Duration round_trip() const { return smoothed_; }
  /// With no queue.
  [[nodiscard]] Duration base_round_trip() const { return std::min(base_, smoothed_); }
  /// The delay that recent datagrams all had, which leaves jitter out.
  [[nodiscard]] Duration queue_delay() const { return std::max(recent_ - base_, Micros{}); }
  /// The share of datagrams that were lost lately, from 0 to 1.
  [[nodiscard]] float loss() const { return loss_; }
  /// Bytes a second that arrived lately.
  [[nodiscard]] std::uint32_t delivery_rate() const {
    return static_cast<std::uint32_t>(passed_ * (1 - loss_));
  }
  /// Bytes a second that may be sent, or 0 if the path is not known to be full.
  [[nodiscard]] std::uint32_t rate_limit() const { return static_cast<std::uint32_t>(rate_); }
  [[nodiscard]] std::uint32_t window() const { return window_; }
  [[nodiscard]] std::uint32_t in_flight() const { return sent_ - confirmed_; }
  /// The sender has been refused in the last tenth of a second or two.
  [[nodiscard]] bool is_limiting() const { return held_ || was_held_; }
  /// The window is full, so only probes go.
  [[nodiscard]] bool is_stalled() const { return in_flight() >= window_; }
  /// Neither a rate nor the window holds the sender back.
  [[nodiscard]] bool is_free() const { return phase_ == Phase::kFree && !is_stalled(); }
  /// An early sign, well short of what sets a rate. It means little for one path, and much for many at once.
  [[nodiscard]] bool is_worsening() const;

 private:
  using Micros = std::chrono::duration<std::int32_t, std::micro>;
  static constexpr Micros kUnknown = 60s;

  enum class Phase : std::uint8_t { kFree, kTryingQueue, kTryingLoss, kGrowing };

  [[nodiscard]] Instant probe_at() const;
  [[nodiscard]] std::uint32_t window_for(float rate, Duration span) const;
  [[nodiscard]] float tolerance() const { return tuning_->loss_tolerance / static_cast<float>(pieces_); }
  [[nodiscard]] Duration queue_borne() const;
  [[nodiscard]] Duration noise() const;
  [[nodiscard]] bool shows_some_queue() const;
  void pace(std::size_t bytes, Instant now);
  void time_round_trip(Micros sample);
  void end_round(Mark mark, Instant now);
  /// Whether enough had been counted.
  bool judge_loss(Instant now);
  void watch(Duration length, Instant now);
  void begin_trial(Phase phase, Instant from);
  void try_queue(bool shows_trial, Instant now);
  void try_loss(bool judged, Instant now);
  void grow(Duration length, Instant now);
  void enter(Phase phase, float rate, Instant from);
  void set_rate(float rate);
  void lift();

  const Tuning* tuning_;
  Instant paced_at_ = kLongAgo;
  Instant sent_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;   ///< The last confirmation, or the first send since all were confirmed.
  Instant round_began_ = kNever;  ///< A round is just long enough to average over.
  std::uint32_t sent_ = 0;
  std::uint32_t confirmed_ = 0;
  std::uint32_t window_;
  std::uint32_t last_bytes_ = 0;
  Micros heard_gap_{};  ///< Between the last two confirmations.
  Micros base_ = kUnknown;
  Micros recent_{};  ///< Falls at once and rises slowly.
  Micros smoothed_{};
  Micros last_{};
  Micros last_change_{};
  Micros jitter_{};  ///< How much round trips go up and down again, which a queue of its own seldom does.
  Micros least_ = kUnknown;  ///< In this round.
  float rate_ = 0;
  bool held_ = false;
  bool was_held_ = false;

  Phase phase_ = Phase::kFree;
  bool overflowed_ = false;  ///< Loss has led to a trial, since the sender was last free.
  std::uint8_t pieces_ = 1;
  std::uint8_t queued_rounds_ = 0;  ///< This and the next, in a row.
  std::uint8_t lossy_rounds_ = 0;
  float loss_ = 0;
  float own_loss_ = 0;            ///< What the path loses however little is sent.
  float passed_ = 0;              ///< Bytes a second that arrived or were lost.
  Micros last_least_ = kUnknown;  ///< In the last round, or in a trial, when the queue last moved.
  std::uint32_t round_from_ = 0;  ///< `confirmed_` when the round began.
  std::uint32_t arrived_ = 0;     ///< This and the next, since loss was last judged.
  std::uint32_t lost_ = 0;
  Instant phase_began_ = kLongAgo;  ///< Only what was sent since shows whether a trial helps.
  float level_ = 0;                 ///< Bytes a second that arrived before the trial.
  float cuts_ = 1;                  ///< The product of those since the queue last moved.
  float trial_loss_ = 0;            ///< When the trial began.
};

}  // namespace tw::congestion
