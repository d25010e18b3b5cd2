#include "control/custody/expiry.h"

namespace tw {
namespace {

/// Under a steady retention the date rises all the time, and is written down in such steps.
constexpr std::int64_t kStepS = 5;
/// So after a stop it may be this far behind, with the time that beacons and the disk take.
constexpr std::int64_t kLagS = 2 * kStepS;
/// Relays' calendars differ by less.
constexpr std::int64_t kSlackS = 60;

}  // namespace

void Expiry::advance(std::int64_t date_s, std::int64_t horizon_s) {
  // One in the future is from calendars that have since been put right.
  if (possible_s > date_s + kSlackS) possible_s = store::kUndated;
  possible_s = std::max(possible_s, horizon_s);
}

void Expiry::merge(const Expiry& other) {
  possible_s = std::max(possible_s, other.possible_s);
}

bool Expiry::supersedes(const Expiry& written, std::int64_t horizon_s) const {
  const bool lengthened = possible_s > horizon_s + kLagS;
  return lengthened ? *this != written : std::abs(possible_s - written.possible_s) >= kStepS;
}

bool Expiry::may_cover(std::int64_t date_s) const {
  return date_s > store::kUndated && date_s - kLagS <= possible_s;
}

}  // namespace tw
