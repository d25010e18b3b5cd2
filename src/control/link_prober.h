// Decides when a relay tries what its link can carry, so that admission knows the limit before matches meet
// it.
#pragma once

#include <vector>

#include "control/context.h"

namespace tw::control {

/// The shards share the link, so they must all probe at once: one alone would take all the room for its own.
class LinkProber {
 public:
  explicit LinkProber(Context& context) : context_(context) {}

  void on(PortIndex port, const report::Load& load);

 private:
  /// Of one shard or of all. Rates are in bytes a second.
  struct Link {
    double use = 0;
    double coming = 0;  ///< What matches whose players are not there yet will add.
    double proven = 0;
    bool limited = false;
    bool full = false;
    double busy = 0;
    double spare = HUGE_VAL;  ///< The padding that an allowance of datagrams leaves room for, in one shard.
  };

  [[nodiscard]] Link whole_link() const;
  void order_all(const order::ProbeLink& order);
  void follow(const Link& link);
  /// The rate to try, or 0 if there is no call for a probe.
  [[nodiscard]] double target(const Link& link) const;
  [[nodiscard]] double within_allowance(const Link& link, double rate) const;
  [[nodiscard]] bool has_given_way(const Link& link) const;
  [[nodiscard]] bool is_narrowed(const Link& link) const;
  [[nodiscard]] Duration pause(const Link& link) const;

  Context& context_;
  std::vector<Link> shards_;              ///< By port, from 1.
  std::vector<std::uint64_t> takeovers_;  ///< Likewise.
  Instant took_over_at_ = kLongAgo;
  Instant full_at_ = kLongAgo;
  order::ProbeLink last_order_;
  Instant probed_at_ = kLongAgo;
  /// The expected traffic as it was a moment ago, which shows how fast it grows.
  double expected_lately_ = 0;
  Instant followed_at_ = kLongAgo;
  double settled_ = 0;  ///< What was proven when that last moved.
  Instant moved_at_ = kLongAgo;
  double proven_before_ = 0;  ///< The last probe. 0 if the link has been full since.
  double most_proven_ = 0;
};

}  // namespace tw::control
