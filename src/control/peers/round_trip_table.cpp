#include "control/peers/round_trip_table.h"

namespace tw::control {
namespace {

constexpr Duration kWholeRowLife = 10s;
constexpr Duration kPartialRowLife = 400ms;

}  // namespace

RoundTripTable::RoundTripTable(std::shared_ptr<const Mesh> mesh)
    : mesh_(std::move(mesh)),
      stale_at_(mesh_->sites.size(), kLongAgo),
      rtt_ms_(mesh_->sites.size() * mesh_->sites.size(), kUnknown) {}

void RoundTripTable::set_mesh(std::shared_ptr<const Mesh> mesh) {
  RoundTripTable next(std::move(mesh));
  std::vector<std::pair<std::size_t, std::size_t>> kept;
  for (std::size_t site = 0; site < mesh_->sites.size(); ++site) {
    if (const auto moved = next.mesh_->find_site(mesh_->sites[site].name)) kept.emplace_back(site, *moved);
  }
  for (const auto& [old_from, from] : kept) {
    for (const auto& [old_to, to] : kept) next.rtt_ms_[next.cell(from, to)] = rtt_ms_[cell(old_from, old_to)];
  }
  *this = std::move(next);
}

void RoundTripTable::learn(SiteIndex from, const std::vector<Distance>& row, Instant now) {
  for (const Distance& distance : row) {
    if (const Relay* to = mesh_->find(distance.relay)) rtt_ms_[cell(from, to->site)] = distance.rtt_ms;
  }
  stale_at_[from] = now + (row.size() + 1 >= stale_at_.size() ? kWholeRowLife : kPartialRowLife);
}

std::optional<int> RoundTripTable::measured_ms(SiteIndex a, SiteIndex b) const {
  const int rtt_ms = std::min(rtt_ms_[cell(a, b)], rtt_ms_[cell(b, a)]);
  return rtt_ms != kUnknown ? std::optional(rtt_ms) : std::nullopt;
}

void RoundTripTable::fill(MeshView& view, SiteIndex here) const {
  const auto measured = [&](std::size_t a, std::size_t b) -> int {
    if (a == b) return 0;
    // Our own figure is the fresher one.
    if (b == here) std::swap(a, b);
    return a == here && rtt_ms_[cell(a, b)] != kUnknown ? rtt_ms_[cell(a, b)]
                                                        : std::min(rtt_ms_[cell(a, b)], rtt_ms_[cell(b, a)]);
  };
  const auto from_here = [&](std::size_t site) {
    const int rtt_ms = measured(here, site);
    return rtt_ms != kUnknown ? rtt_ms : MeshView::kGuessedRttMs;
  };
  for (std::size_t a = 0; a < stale_at_.size(); ++a) {
    for (std::size_t b = 0; b < stale_at_.size(); ++b) {
      const int rtt_ms = measured(a, b);
      view.site_rtt_ms[cell(a, b)] =
          static_cast<std::uint16_t>(rtt_ms != kUnknown ? rtt_ms : from_here(a) + from_here(b));
    }
  }
}

}  // namespace tw::control
