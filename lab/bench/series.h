#pragma once

#include <optional>
#include <vector>

#include "lab/bench/measurement.h"

namespace tw::bench {

/// One contender's runs on one medium, and the load for its next.
///
/// A server's fixed costs make it look worse the less it has to do, so the first runs only climb to a load
/// that keeps a core kBusy. From then on the load follows the latest figure, and falls after a run that
/// fails. A void run does not count, and changes no load.
class Series {
 public:
  static constexpr double kBusy = 0.7;
  static constexpr std::size_t kMatchesMin = 5;
  /// A light load for a light game.
  static constexpr std::size_t kFirstMatches = 50;

  struct Run {
    std::size_t matches = 0;
    bool counts = false;
    Measurement measurement;
  };

  /// Loads are matches on each server, in multiples of kMatchesMin, and never over `matches_max`.
  explicit Series(std::size_t matches_max, std::size_t first = kFirstMatches) : ceiling_(matches_max) {
    aim(static_cast<double>(first));
  }
  /// Keeps to one load, whatever comes of it.
  static Series at(std::size_t matches);

  [[nodiscard]] std::size_t matches() const { return matches_; }
  [[nodiscard]] const std::vector<Run>& runs() const { return runs_; }
  [[nodiscard]] bool sizing() const { return sizing_; }

  /// Takes a run at matches(), and says whether it counts.
  bool add(const Measurement& measurement);
  /// Of the runs that count.
  [[nodiscard]] std::optional<double> median() const;

 private:
  static constexpr std::size_t kSizingRunsMax = 3;

  void aim(double matches);

  std::size_t ceiling_;
  std::size_t matches_ = 0;
  bool sizing_ = true;
  bool fixed_ = false;
  std::vector<Run> runs_;
};

}  // namespace tw::bench
