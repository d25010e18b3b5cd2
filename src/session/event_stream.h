// A match's events on their way to one player or spectator that says which datagrams arrived.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "congestion/controller.h"
#include "match/event_batches.h"
#include "protocol/up.h"
#include "session/event_floor.h"

namespace tw {

/// Each batch is kept until it has arrived, and goes again only once a later one has overtaken it. Batches go
/// as fast as a controller of their own allows, and no slower than an EventFloor.
class EventStream {
 public:
  /// Enough for the busiest game at a round trip of over a second.
  static constexpr std::size_t kKeptBytesMax = 512 << 10;

  struct Source {
    const Ledger& ledger;
    EventNumber acknowledged;  ///< The client needs none before this.
    EventNumber end;
    std::int64_t tick_rate = 0;
    std::function<bool(const Ledger::Event&)> may_hear;
    std::size_t kept_bytes_max = kKeptBytesMax;
  };
  /// Returns the bytes that it took, with all headers.
  using Send = std::function<std::size_t(down::EventRun)>;

  /// Serials start from the machine's clock, so that a receipt for an earlier stream, here or elsewhere, fits
  /// none.
  explicit EventStream(Instant clock);

  void take(const up::Receipt& receipt, Instant arrival);
  /// Sends what is due. Returns the bytes.
  std::size_t send(const Source& source, const Send& send, Instant now);
  [[nodiscard]] bool is_path_full(Instant now) const { return now < full_at_ + kFullFor; }
  [[nodiscard]] bool was_path_full() const { return is_path_full(turn_at_); }
  /// A frame or a scene has gone down the same path. If events are late, the next must wait for a while.
  void sent_state(std::size_t bytes, Duration wait_max, Instant now);
  void note_state_arrived(Instant at) { state_arrived_at_ = at; }
  [[nodiscard]] Instant states_at() const { return states_at_; }

 private:
  static constexpr Duration kFullFor = 5s;

  struct Kept {
    down::EventBatch batch;
    std::size_t bytes = 0;    ///< Of its events.
    unsigned vain_tries = 0;  ///< In a row, during which nothing as large arrived.
  };
  struct Sent {
    std::uint32_t serial = 0;
    congestion::Mark mark;
    std::size_t datagram_bytes = 0;
    Kept kept;
    bool fits_path = false;  ///< One as large has arrived since it left.

    [[nodiscard]] bool is_probe() const { return kept.bytes == 0; }
  };

  [[nodiscard]] bool may_end_outage(const up::Receipt& receipt, const Sent& newest, Instant now) const;
  void note_arrival(const Sent& sent, Instant now);
  /// What the loss says of the path.
  void judge_loss(Sent& sent, Instant now);
  void keep_for_repeat(Sent& sent);
  /// Of those that the client may still need. Null if there is none.
  [[nodiscard]] const down::EventBatch* oldest_kept() const;
  /// The oldest that was lost, or as much of it as the path takes.
  Kept take_lost();
  Kept take_new(const Source& source, Instant now);
  std::size_t transmit(Kept kept, const Send& send, Instant now);

  congestion::Controller controller_;
  EventFloor floor_;
  std::uint32_t next_serial_;
  EventNumber acknowledged_;
  EventNumber sent_end_;
  std::deque<Sent> in_flight_;
  std::map<EventNumber, Kept> lost_;  ///< By their `begin`.
  std::size_t kept_bytes_ = 0;        ///< Of both.
  Instant turn_at_ = kLongAgo;
  Instant full_at_ = kLongAgo - kFullFor;
  Instant batched_at_ = kLongAgo;
  bool is_late_ = false;
  Instant states_at_ = kLongAgo;
  Instant state_arrived_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  Instant probed_at_ = kLongAgo;

  // Small frames would never show a client that its path drops large datagrams.
  std::size_t size_step_ = 0;  ///< Among up::kDatagramSteps.
  /// By step: the size of the datagram that failed at the step before.
  std::array<std::size_t, up::kDatagramSteps.size()> vain_bytes_{};
  Instant large_arrived_at_ = kLongAgo;
  unsigned vain_losses_ = 0;  ///< Since then.
  Instant larger_tried_at_ = kLongAgo;
};

}  // namespace tw
