// The round trips between all sites. We measure our own site's row, and borrow each other site's.
#pragma once

#include <vector>

#include "control/messages.h"

namespace tw::control {

class RoundTripTable {
 public:
  explicit RoundTripTable(std::shared_ptr<const Mesh> mesh);

  /// Keeps what it knows of the sites that stay.
  void set_mesh(std::shared_ptr<const Mesh> mesh);

  /// Replaces the distances given, and keeps the rest: a site that is down has not moved.
  void learn(SiteIndex from, const std::vector<Distance>& row, Instant now);
  [[nodiscard]] bool is_stale(SiteIndex site, Instant now) const { return now >= stale_at_[site]; }

  /// The lesser of what the two ends found.
  [[nodiscard]] std::optional<int> measured_ms(SiteIndex a, SiteIndex b) const;
  /// Where nobody has measured, it assumes the way through `here`, which is seldom too short.
  void fill(MeshView& view, SiteIndex here) const;

 private:
  static constexpr std::uint16_t kUnknown = 0xffff;

  [[nodiscard]] std::size_t cell(std::size_t from, std::size_t to) const {
    return from * stale_at_.size() + to;
  }

  std::shared_ptr<const Mesh> mesh_;
  std::vector<Instant> stale_at_;
  std::vector<std::uint16_t> rtt_ms_;
};

}  // namespace tw::control
