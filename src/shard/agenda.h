// When each of a shard's seats next runs.
#pragma once

#include <algorithm>
#include <queue>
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

  bool operator>(const Appointment& other) const {
    return std::tuple{when, !presses, seat} > std::tuple{other.when, !other.presses, other.seat};
  }
};

class Agenda {
 public:
  void add(const Appointment& appointment) { later_.push(appointment); }

  /// Lines up those that are due, so that the shard can see who is next. Among the newcomers, standbys go
  /// last: their turns are too short to fetch an authority's memory in.
  void line_up(Instant until) {
    line_.erase(line_.begin(), line_.begin() + static_cast<std::ptrdiff_t>(std::exchange(served_, 0)));
    standbys_.clear();
    for (; !later_.empty() && later_.top().when <= until; later_.pop())
      (later_.top().leads ? line_ : standbys_).push_back(later_.top());
    line_.insert(line_.end(), standbys_.begin(), standbys_.end());
  }

  [[nodiscard]] std::span<const Appointment> line() const { return std::span(line_).subspan(served_); }
  Appointment serve() { return line_[served_++]; }

  /// kNever if there is none.
  [[nodiscard]] Instant next() const {
    return !line().empty() ? line().front().when : !later_.empty() ? later_.top().when : kNever;
  }

 private:
  std::priority_queue<Appointment, std::vector<Appointment>, std::greater<>> later_;
  std::vector<Appointment> line_;
  std::size_t served_ = 0;
  std::vector<Appointment> standbys_;
};

}  // namespace tw
