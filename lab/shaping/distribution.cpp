#include "lab/shaping/distribution.h"

#include <map>

namespace tw::lab {

Distribution& Distribution::operator+=(const Distribution& other) {
  for (const auto& [tenths, count] : other.counts_) counts_[tenths] += count;
  return *this;
}

std::uint64_t Distribution::count() const {
  std::uint64_t total = 0;
  for (const auto& [tenths, count] : counts_) total += count;
  return total;
}

double Distribution::mean() const {
  double sum = 0;
  for (const auto& [tenths, count] : counts_) sum += static_cast<double>(tenths) * static_cast<double>(count);
  return counts_.empty() ? 0 : sum / 10 / static_cast<double>(count());
}

double Distribution::quantile(double share) const {
  const double rank = share * static_cast<double>(count());
  std::uint64_t seen = 0;
  for (const auto& [tenths, count] : std::map(counts_.begin(), counts_.end())) {
    seen += count;
    if (static_cast<double>(seen) >= rank) return static_cast<double>(tenths) / 10;
  }
  return 0;
}

}  // namespace tw::lab
