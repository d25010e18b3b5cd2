#include "control/link_prober.h"

#include <cmath>
#include <utility>

namespace tw::control {
namespace {

/// Bytes a second. Any link carries this, so a relay that uses less has nothing to find out.
constexpr double kUseWorthProbing = 250'000;
/// As multiples of its use: a relay keeps the first proven, and tries for the second. So it probes once each
/// time that its traffic has nearly doubled, and a steady one never does.
constexpr double kProvenAhead = 1.7;
constexpr double kTriedAhead = 3;
/// One whose traffic grows fast tries for what that will be by then, though for no more than a thread could
/// use.
constexpr Duration kForesight = 5s;
constexpr Duration kGrowthMemory = 300ms;
constexpr double kForeseenPerThreadMax = 15'000'000;
/// A limit that was found is tried again, in case it has been lifted: by a little if it is the link's own,
/// and by more if it has begun to give way or is a fault's.
constexpr double kRetriedBy = 1.2;
constexpr double kLiftedBy = 4;
constexpr double kMoved = 1.1;
/// A link that carries less than this share of what it once did has a fault, which may end at any moment.
constexpr double kNarrowed = 0.6;
/// Frames that are being thinned try the limit by themselves.
constexpr double kUseWhenThinning = 0.97;
/// Padding costs time, and a relay that is short of time will not reach its link's limit.
constexpr double kBusyMax = 0.6;

/// Padding would add to the work of heirs and standbys when they have most. But a link that has been full
/// keeps matches away until it has been tried, so it waits less long.
constexpr Duration kRushOfTakeovers = 2s;
constexpr Duration kRushOnAFullLink = 500ms;
/// A probe is done and reported within this.
constexpr Duration kPauseMin = 650ms;
constexpr Duration kPauseMax = 10s;
/// While a link is narrowed, the pause is this many times shorter than that has lasted.
constexpr int kProbesPerFault = 24;

}  // namespace

void LinkProber::on(PortIndex port, const report::Load& load) {
  shards_.resize(std::max<std::size_t>(shards_.size(), port));
  shards_[port - 1U] = {.use = static_cast<double>(load.link_use_bytes_per_s),
                        .coming = load.link_use_coming(),
                        .proven = static_cast<double>(load.link_proven_bytes_per_s),
                        .limited = load.link_limit_found,
                        .full = load.link_limit_met,
                        .busy = load.busy,
                        .spare = load.datagrams_spare * kDatagramBytesMax};
  if (load.link_probing || load.allowance_probing) return;
  const Link link = whole_link();
  follow(link);

  const Instant now = context_.now;
  takeovers_.resize(shards_.size());
  if (std::exchange(takeovers_[port - 1U], load.counters.takeovers) != load.counters.takeovers)
    took_over_at_ = now;
  if (link.full || (link.limited && link.use > kUseWhenThinning * link.proven)) {
    moved_at_ = full_at_ = now;
    proven_before_ = 0;
    return;
  }
  const double rate = within_allowance(link, target(link));
  const Duration rush =
      link.limited || now < full_at_ + kRushOfTakeovers ? kRushOnAFullLink : kRushOfTakeovers;
  if (now < took_over_at_ + rush) return;
  const bool bytes_are_due = rate > 0 && now >= probed_at_ + pause(link);
  const bool is_their_turn = !bytes_are_due || !last_order_.for_datagrams;
  if (load.allowance_wants_probe && is_their_turn) {
    // Or this report was made before the last order came.
    if (now > probed_at_ + report::kLoadPeriod) order_all({.for_datagrams = true});
  } else if (bytes_are_due) {
    probed_at_ = now;
    proven_before_ = link.limited ? link.proven : rate;
    order_all({(rate - link.use) / static_cast<double>(shards_.size())});
  }
}

void LinkProber::order_all(const order::ProbeLink& order) {
  last_order_ = order;
  for (std::size_t shard = 1; shard <= shards_.size(); ++shard)
    context_.host.order(static_cast<PortIndex>(shard), order);
}

LinkProber::Link LinkProber::whole_link() const {
  Link link;
  for (const Link& shard : shards_) {
    link = {link.use + shard.use,
            link.coming + shard.coming,
            link.proven + shard.proven,
            link.limited || shard.limited,
            link.full || shard.full,
            std::max(link.busy, shard.busy),
            std::min(link.spare, shard.spare)};
  }
  return link;
}

void LinkProber::follow(const Link& link) {
  const Duration elapsed = std::min<Duration>(context_.now - std::exchange(followed_at_, context_.now), 1s);
  const double kept = std::exp(-to_seconds(elapsed) / to_seconds(kGrowthMemory));
  expected_lately_ = std::lerp(link.use + link.coming, expected_lately_, kept);
  most_proven_ = std::max(most_proven_, link.proven);
  // The limit wavers about where it settled, so what one probe has gained need not take it far from there.
  if (link.proven < kMoved * settled_ && link.proven * kMoved > settled_ && !has_given_way(link)) return;
  settled_ = link.proven;
  moved_at_ = context_.now;
}

double LinkProber::target(const Link& link) const {
  const double expected = link.use + link.coming;
  // Such a limit holds nothing back, and lapses unless probes meet it. On a lossy path each would seem to.
  const bool is_far_off = expected < kUseWorthProbing && link.proven >= kProvenAhead * kUseWorthProbing;
  if (link.limited && (!is_far_off || is_narrowed(link)))
    return link.proven * (is_narrowed(link) || has_given_way(link) ? kLiftedBy : kRetriedBy);
  if (expected < kUseWorthProbing || link.proven >= kProvenAhead * expected || link.busy >= kBusyMax)
    return 0;
  const double foreseen =
      expected + (expected - expected_lately_) * to_seconds(kForesight) / to_seconds(kGrowthMemory);
  const double most = kForeseenPerThreadMax * static_cast<double>(context_.me().threads);
  const double rate =
      std::max(kTriedAhead * link.use, std::min(std::max(kTriedAhead * expected, foreseen), most));
  // Where foresight has reached its bound, a little more is not worth so much padding.
  return rate > kProvenAhead * link.proven ? rate : 0;
}

/// An allowance that one shard has found is the whole relay's.
double LinkProber::within_allowance(const Link& link, double rate) const {
  const double most = link.use + link.spare * static_cast<double>(shards_.size());
  if (rate <= most) return rate;
  return link.limited || most > kMoved * link.proven ? most : 0;
}

bool LinkProber::has_given_way(const Link& link) const {
  return link.limited && link.proven > kMoved * proven_before_;
}

bool LinkProber::is_narrowed(const Link& link) const {
  return link.limited && link.proven < kNarrowed * most_proven_;
}

/// News that the limit has moved, either way, is worth following up.
Duration LinkProber::pause(const Link& link) const {
  const Duration unmoved = std::max(probed_at_ - moved_at_, Duration{});
  return std::clamp<Duration>(is_narrowed(link) ? unmoved / kProbesPerFault : 2 * unmoved, kPauseMin,
                              kPauseMax);
}

}  // namespace tw::control
