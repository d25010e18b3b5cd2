// The receiving side of one build's transfer. The sender keeps no state, so any relay can answer for any
// part.
#pragma once

#include <map>

#include "base/time.h"
#include "control/builds/messages.h"

namespace tw::control {

class BuildFetch {
 public:
  /// Probes and results share the port, so no more than this many parts can be queued ahead of them.
  static constexpr double kWindowMax = 128;
  static constexpr double kWindowMin = 8;

  explicit BuildFetch(const GameVersion& version) : build_{version} {}

  [[nodiscard]] const GameVersion& version() const { return build_.version; }

  /// The next part to ask for, if the window has room. One that is not answered in `patience` is lost.
  [[nodiscard]] std::optional<ReadBuild> next_read(Instant now, Duration patience);
  void take(const BuildPart& part);
  /// How many have been lost since one last came.
  [[nodiscard]] std::size_t losses_in_a_row() const { return losses_in_a_row_; }

  [[nodiscard]] bool is_whole() const { return next_ == parts_ && asked_at_.empty(); }
  [[nodiscard]] FetchedBuild finish() && { return std::move(build_); }

 private:
  FetchedBuild build_;
  std::size_t image_bytes_ = 0;
  std::uint32_t parts_ = 1;  ///< Until the first has told.
  std::uint32_t next_ = 0;
  std::map<std::uint32_t, Instant> asked_at_;  ///< The parts before next_ that have yet to come.
  double window_ = kWindowMin;
  std::size_t losses_in_a_row_ = 0;
};

}  // namespace tw::control
