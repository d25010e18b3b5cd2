// Simulated time, and the account of a run that can be printed along it.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ostream>
#include <vector>

#include "base/time.h"

namespace tw::sim {

/// Its instants are true time, which no simulated machine can read.
class Timeline {
 public:
  /// Narrates to `trace`, unless that is null.
  explicit Timeline(std::ostream* trace) : trace_(trace) {}

  [[nodiscard]] Instant now() const { return now_; }

  /// Actions at one instant run in the order in which they were added.
  void at(Instant when, std::function<void()> action);
  void after(Duration wait, std::function<void()> action) { at(now_ + wait, std::move(action)); }

  void run_until(Instant end);
  /// For an action to call: it stops there, in mid-call, while the world goes on until `end`. One action
  /// at a time can, because a second would keep the first on the stack beyond its time.
  void suspend_action_until(Instant end);
  [[nodiscard]] bool may_suspend() const { return !suspended_; }

  [[nodiscard]] bool tracing() const { return trace_ != nullptr; }
  template <class... Args>
  void note(fmt::format_string<Args...> text, Args&&... args) const {
    if (tracing()) *trace_ << stamp() << ' ' << fmt::format(text, std::forward<Args>(args)...) << '\n';
  }
  [[nodiscard]] std::string stamp() const;

 private:
  struct Appointment {
    Instant when;
    std::uint64_t order = 0;
    std::size_t action = 0;

    auto operator<=>(const Appointment&) const = default;
  };

  std::ostream* trace_;
  Instant now_{};
  bool suspended_ = false;
  std::uint64_t added_ = 0;
  std::vector<Appointment> heap_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> free_actions_;
};

/// One machine's clock. It never goes back.
struct LocalClock {
  Duration offset{};
  std::int64_t drift_ppm = 0;
  Instant still_until = kLongAgo;

  void stand_still(Instant true_time, Duration span) {
    const Instant reading = read(true_time);
    still_until = std::max(still_until, true_time + span);
    offset -= read(still_until) - reading;
  }

  void resume(Instant true_time) {
    const Instant reading = read(true_time);
    still_until = std::min(still_until, true_time);
    offset -= read(true_time) - reading;
  }

  void set_drift(Instant true_time, std::int64_t ppm) {
    const Instant reading = read(true_time);
    drift_ppm = ppm;
    offset -= read(true_time) - reading;
  }

  [[nodiscard]] Instant read(Instant true_time) const {
    true_time = std::max(true_time, still_until);
    return true_time + offset + true_time.time_since_epoch() * drift_ppm / 1'000'000;
  }
  /// The true time that it takes this clock to advance by at least `span`.
  [[nodiscard]] Duration true_span(Duration span) const {
    return span * 1'000'000 / (1'000'000 + drift_ppm) + 2ns;
  }
};

}  // namespace tw::sim
