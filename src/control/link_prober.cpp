#include "control/link_prober.h"

#include <utility>

namespace tw::control {
namespace {

/// Bytes a second. Any link carries this, so a relay that uses less has nothing to find out.
constexpr double kUseWorthProbing = 250'000;
/// As multiples of its use: a relay keeps the first proven, and tries for the second. So it probes once each
/// time that its traffic has nearly doubled, and a steady one never does.
constexpr double kProvenAhead = 1.7;
constexpr double kTriedAhead = 3;
/// A limit that was found is tried again, in case it has been lifted, by this much if it held last time.
constexpr double kRetriedBy = 1.2;
constexpr double kGrown = 1.1;
/// Frames that are being thinned try the limit by themselves.
constexpr double kUseWhenThinning = 0.97;
/// Padding costs time, and a relay that is short of time will not reach its link's limit.
constexpr double kBusyMax = 0.6;

/// Padding would add to the work of heirs and standbys when they have most.
constexpr Duration kRushOfTakeovers = 2s;
/// A probe is done and reported within this.
constexpr Duration kPauseMin = 650ms;
constexpr Duration kPauseMax = 10s;

}  // namespace

void LinkProber::on(PortIndex port, const report::Load& load) {
  shards_.resize(std::max<std::size_t>(shards_.size(), port));
  shards_[port - 1U] = {static_cast<double>(load.link_use_bytes_per_s),
                        static_cast<double>(load.link_proven_bytes_per_s), load.link_limit_found, load.busy};
  Link link;
  for (const Link& shard : shards_)
    link = {link.use + shard.use, link.proven + shard.proven, link.limited || shard.limited,
            std::max(link.busy, shard.busy)};

  const Instant now = context_.now;
  takeovers_.resize(shards_.size());
  if (std::exchange(takeovers_[port - 1U], load.counters.takeovers) != load.counters.takeovers)
    calm_from_ = now + kRushOfTakeovers;
  if (now < calm_from_) return;
  if (link.limited && (link.use > kUseWhenThinning * link.proven || load.link_share >= 1)) {
    probed_at_ = now;
    pause_ = {};
    return;
  }
  // News that the limit has moved, either way, is worth following up.
  const bool moved = link.proven > kGrown * proven_before_ || link.proven * kGrown < proven_before_;
  const double rate = target(link);
  if (rate == 0 || now < probed_at_ + std::max(moved ? kPauseMin : pause_, kPauseMin)) return;
  probed_at_ = now;
  pause_ = moved ? 2 * kPauseMin : std::clamp<Duration>(2 * pause_, kPauseMin, kPauseMax);
  proven_before_ = link.proven;
  const order::ProbeLink order{(rate - link.use) / static_cast<double>(shards_.size())};
  for (std::size_t shard = 1; shard <= shards_.size(); ++shard)
    context_.host.order(static_cast<PortIndex>(shard), order);
}

double LinkProber::target(const Link& link) const {
  if (link.limited) return link.proven * (link.proven > kGrown * proven_before_ ? kProvenAhead : kRetriedBy);
  const bool due =
      link.use > kUseWorthProbing && link.proven < kProvenAhead * link.use && link.busy < kBusyMax;
  return due ? kTriedAhead * link.use : 0;
}

}  // namespace tw::control
