#include "shard/load/thinning.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace tw {
namespace {

/// As a share of the mean cost. A calm match among storms would pay for their rewinds and relieve next to
/// nothing.
constexpr double kCostWorthThinning = 0.25;
/// Likewise. Matches within these count as costing the same. A thinned match's frames are larger, and it must
/// not be thinned more for that.
constexpr double kOrdinaryFrom = 0.66;
constexpr double kOrdinaryTo = 2;
constexpr int kBisections = 14;

}  // namespace

void Thinning::reset(std::size_t matches) {
  strides_.assign(matches, 1);
}

bool Thinning::shed(const std::vector<Claim>& claims, double excess) {
  if (excess <= 0) return true;
  double total = 0;
  double high = 0;
  for (const Claim& claim : claims) {
    total += claim.cost;
    high = std::max(high, claim.cost);
  }
  if (total == 0) return false;

  const double mean = total / static_cast<double>(claims.size());
  const auto is_ordinary = [&](const Claim& claim) {
    return claim.cost > mean * kOrdinaryFrom && claim.cost < mean * kOrdinaryTo;
  };
  double ordinary_total = 0;
  for (const Claim& claim : claims) ordinary_total += is_ordinary(claim) ? claim.cost : 0;
  const double ordinary =
      ordinary_total / std::max(static_cast<double>(std::ranges::count_if(claims, is_ordinary)), 1.0);
  const auto stride_at = [&](const Claim& claim, double level) {
    return claim.cost < mean * kCostWorthThinning
               ? 1
               : std::clamp((is_ordinary(claim) ? ordinary : claim.cost) / level, 1.0, claim.stride_max);
  };
  double low = 0;
  for (int step = 0; step < kBisections; ++step) {
    const double level = (low + high) / 2;
    double saved = 0;
    for (const Claim& claim : claims) saved += claim.cost - claim.cost / stride_at(claim, level);
    (saved >= excess ? low : high) = level;
  }
  for (std::size_t match = 0; match < claims.size(); ++match)
    strides_[match] = std::max(strides_[match], stride_at(claims[match], (low + high) / 2));
  return low > 0;
}

std::uint32_t Thinning::count() const {
  return static_cast<std::uint32_t>(
      std::ranges::count_if(strides_, [](double stride) { return stride > 1; }));
}

void Thinning::assign(std::uint32_t round, std::vector<std::uint8_t>& strides) const {
  strides.clear();
  // Multiples of the golden ratio spread most evenly over the unit interval.
  double owed = std::fmod(round * std::numbers::phi, 1.0);
  for (const double wanted : strides_) {
    const double shorter = std::floor(wanted);
    owed += (1 / shorter - 1 / wanted) / (1 / shorter - 1 / (shorter + 1));
    const bool longer = owed >= 1;
    owed -= longer ? 1 : 0;
    strides.push_back(static_cast<std::uint8_t>(longer ? shorter + 1 : shorter));
  }
}

}  // namespace tw
