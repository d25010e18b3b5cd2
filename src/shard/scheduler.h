// Which of a shard's seats runs next, and when what they have made leaves.
#pragma once

#include <deque>

#include "base/recent_peak.h"
#include "shard/agenda.h"
#include "shard/ingress.h"

namespace tw {

/// Each turn runs the matches whose ticks are due, in order of deadline, and within a beat the calm ones
/// first. Matches that rewind a lot and are too late, and standbys' replays, share the time that is left.
class Scheduler {
 public:
  /// It keeps `moment` up to date.
  Scheduler(ShardContext& context, MatchTable& matches, Ingress& ingress, Moment& moment)
      : context_(context), matches_(matches), ingress_(ingress), moment_(moment) {}

  void read_clock();

  /// One turn, for which the clock has just been read. `reading` is how long its datagrams took.
  void run(Instant heard_until, Duration reading);

  /// After anything that a seat has done: puts it where it now belongs, or ends it.
  void tend(LocalMatch& local);

  /// The earliest appointment that has not been kept, or kNever.
  [[nodiscard]] Instant next_due() const { return agenda_.next(); }
  /// Some work is waiting for spare time.
  [[nodiscard]] bool has_backlog() const { return !waiting_.empty(); }

 private:
  void run_due(Duration reading);
  void run_storms();
  void run_waiting(Duration fair_share);
  void look_ahead(const auto& line);
  void note_lag(Instant due);
  void run_seat(LocalMatch& local);
  void wait_for_spare_time(LocalMatch& local);
  void flush();
  void flush_frames();
  void judge(const ShardContext::Departure& departure, Instant left);
  void judge_lingering();

  ShardContext& context_;
  MatchTable& matches_;
  Ingress& ingress_;
  Moment& moment_;
  Agenda agenda_;
  /// Frames that were flushed, and may still be waiting in the outlet. The oldest is first.
  struct Waiting {
    ShardContext::Departure departure;
    Lingering with;
    Instant flushed;
  };
  std::vector<Waiting> lingering_;
  std::vector<Appointment> storms_;  ///< Of the beat that is being served.
  std::deque<Appointment> waiting_;
  RecentPeak lag_;
  Instant flushed_ = kLongAgo;
  Instant trunks_flushed_ = kLongAgo;
};

}  // namespace tw
