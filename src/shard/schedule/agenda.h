// When each of a shard's seats next runs.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "group/record.h"

namespace tw {

/// It counts only if its seat's match is still scheduled for it.
struct Appointment {
  Instant when;
  SeatToken seat;
  bool leads = false;
  bool presses = false;  ///< Its next frame waits for the record that it is about to write.
  bool is_owed = false;  ///< Its last frame was put off.

  bool operator<(const Appointment& other) const {
    return std::tuple{when, !presses, !is_owed, seat} <
           std::tuple{other.when, !other.presses, !other.is_owed, other.seat};
  }
};

class Agenda {
 public:
  void add(const Appointment& appointment) {
    std::vector<Appointment>& later = appointment.leads ? authorities_ : standbys_;
    const bool last = later.empty() || later.back() < appointment;
    later.insert(last ? later.end() : std::upper_bound(later.begin(), later.end(), appointment), appointment);
  }

  /// Lines up those that are due, so that the shard can see who is next. Among the newcomers, standbys go
  /// last: their turns are too short to fetch an authority's memory in.
  void line_up(Instant until) {
    line_.erase(line_.begin(), line_.begin() + static_cast<std::ptrdiff_t>(std::exchange(served_, 0)));
    for (std::vector<Appointment>* const later : {&authorities_, &standbys_}) {
      const auto end =
          std::ranges::find_if(*later, [&](const Appointment& next) { return next.when > until; });
      line_.insert(line_.end(), later->begin(), end);
      later->erase(later->begin(), end);
    }
  }

  [[nodiscard]] std::span<const Appointment> line() const { return std::span(line_).subspan(served_); }
  Appointment serve() { return line_[served_++]; }

  /// kNever if there is none.
  [[nodiscard]] Instant next() const {
    return !line().empty() ? line().front().when : std::min(first_of(authorities_), first_of(standbys_));
  }

 private:
  static Instant first_of(const std::vector<Appointment>& later) {
    return later.empty() ? kNever : later[0].when;
  }

  /// Both are sorted. A new appointment is nearly always the last of its kind.
  std::vector<Appointment> authorities_;
  std::vector<Appointment> standbys_;
  std::vector<Appointment> line_;
  std::size_t served_ = 0;
};

}  // namespace tw
