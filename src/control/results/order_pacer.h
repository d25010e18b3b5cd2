// Paces the backend's orders by their answers. An order is answered only once its match has committed it, so
// copies that took the match's lines would keep every order open, and so bring on more copies.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"
#include "spec/backend_order.h"

namespace tw::control {

/// Only so many bytes go out unanswered, for each match and for the whole relay. Beyond that, single orders
/// go at a slow beat, to find out when answers come again. An answer stands for all that was sent before its
/// order, which has by then arrived or been lost.
class OrderPacer {
 public:
  /// Commands have a lane to themselves, so that they cannot crowd out a kick.
  using Lane = std::pair<MatchId, bool>;

  /// One request's account.
  struct Tab {
    Lane lane;
    std::uint64_t cost_bytes = 0;
    /// How much had been sent in all, after its last turn. 0 before its first.
    std::uint64_t lane_mark = 0;
    std::uint64_t relay_mark = 0;

    [[nodiscard]] bool has_had_turn() const { return relay_mark != 0; }
  };

  [[nodiscard]] static Tab tab_for(const MatchId& match, const BackendOrder& order);

  /// Whether the order may be sent now. Only one that has `waited` may go beyond a window.
  [[nodiscard]] bool take_turn(Tab& tab, bool waited, Instant now);
  void answered(const Tab& tab);
  /// Those lanes in which nothing has been sent since then.
  void forget_idle(Instant since);

 private:
  struct Limit {
    std::uint64_t window_bytes;
    Duration beat;
  };
  struct Flight {
    std::uint64_t sent_bytes = 0;
    std::uint64_t settled_bytes = 0;
    Instant beat_from = kLongAgo;  ///< When the last order went that had to be admitted.

    [[nodiscard]] bool admits(const Limit& limit, bool waited, Instant now) const;
    void settle(std::uint64_t mark);
  };

  std::map<Lane, Flight> lanes_;
  Flight relay_;
};

}  // namespace tw::control
