// Holds a joined relay's own figures to the rules of deploy/alerts.yml, since nobody may be scraping them.
#pragma once

#include <deque>
#include <span>

#include "exchange/exchange.h"
#include "mesh/complaints.h"

namespace tw::control {

class SelfCheck {
 public:
  static constexpr Duration kPeriod = 5s;

  struct Reading {
    std::span<const report::Load> shards;
    std::uint64_t results_unsaved = 0;
    std::uint64_t results_saved = 0;
    std::uint64_t pieces_short = 0;
    std::uint64_t seat_memory_bytes = 0;  ///< 0 if it is not known.
  };

  [[nodiscard]] bool is_due(Instant now) const {
    return history_.empty() || now >= history_.back().at + kPeriod;
  }
  void review(const Reading& reading, Instant now);
  [[nodiscard]] Complaints complaints() const { return complaints_; }

 private:
  /// Since the relay started.
  struct Totals {
    Instant at;
    std::uint64_t ticks = 0;
    std::uint64_t late_ticks = 0;
    std::uint64_t gated_ticks = 0;
    std::uint64_t takeovers = 0;
    std::uint64_t divergences = 0;
    std::uint64_t game_faults = 0;
    std::uint64_t results_saved = 0;
    std::uint64_t pieces_short = 0;
  };

  /// In the last `span`, which ended `ago`.
  [[nodiscard]] std::uint64_t increase(std::uint64_t Totals::*total, Duration span, Duration ago = {}) const;

  std::deque<Totals> history_;
  Complaints complaints_;
};

}  // namespace tw::control
