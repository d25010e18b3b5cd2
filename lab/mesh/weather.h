#pragma once

#include <atomic>
#include <mutex>

#include "lab/mesh/relay_line.h"
#include "lab/scenario/strike.h"

namespace tw::lab {

/// What the threads that carry packets share: the faults in force, and the relays' lines.
class Weather {
 public:
  struct Outlook {
    std::uint64_t version = 0;
    std::vector<Strike> strikes;  ///< Those in force.
    bool timed = false;
  };

  explicit Weather(const Scenario& scenario)
      : line_(scenario.line), lines_(2 * scenario.relays.size()), numbers_(scenario.relays.size()) {
    for (RelayNumber relay = 0; relay < scenario.relays.size(); ++relay)
      line_to(relay).share_allowance(line_from(relay));
    set({}, false);
  }

  void set(std::vector<Strike> strikes, bool timed) {
    for (RelayNumber relay = 0; 2 * relay < lines_.size(); ++relay) {
      Bottleneck line = line_;
      for (const Strike& strike : strikes) line = strike.narrow(relay, line);
      line_from(relay).set(line, timed);
      line_to(relay).set(line, timed);
    }
    const std::lock_guard lock(mutex_);
    outlook_ = {++version_, std::move(strikes), timed};
  }

  /// Brings a thread's own copy up to date, and says whether that changed it. Takes no lock if not.
  bool refresh(Outlook& copy) const {
    if (copy.version == version_) return false;
    const std::lock_guard lock(mutex_);
    copy = outlook_;
    return true;
  }

  [[nodiscard]] RelayLine& line_from(RelayNumber sender) const { return lines_[2 * sender]; }
  [[nodiscard]] RelayLine& line_to(RelayNumber receiver) const { return lines_[2 * receiver + 1]; }

  /// A joined relay's number is its own choice, and shows in its trunks' datagrams.
  void note_number(RelayNumber relay, RelayId number) const {
    if (numbers_[relay] != number) numbers_[relay] = number;
  }
  [[nodiscard]] std::optional<RelayId> number_shown_by(RelayNumber relay) const {
    const RelayId number = numbers_[relay];
    return number != kNoRelay ? std::optional(number) : std::nullopt;
  }

  /// A thread that holds packets up for too long is itself a fault in the network, which nobody planned.
  void note_lapse(Interval lapse) const { lapses_.note(lapse); }
  [[nodiscard]] Intervals lapses() const { return lapses_.all(); }

 private:
  Bottleneck line_;
  mutable std::vector<RelayLine> lines_;
  mutable std::vector<std::atomic<RelayId>> numbers_;
  mutable std::mutex mutex_;
  std::atomic<std::uint64_t> version_ = 0;
  Outlook outlook_;
  mutable IntervalLog lapses_;
};

}  // namespace tw::lab
