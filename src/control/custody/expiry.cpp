#include "control/custody/expiry.h"

namespace tw {
namespace {

/// Under a steady retention the dates rise all the time, and are written down in such steps.
constexpr std::int64_t kStepS = 5;
/// So after a stop they may be this far behind, with the time that beacons and the disk take.
constexpr std::int64_t kLagS = 2 * kStepS;
/// Relays' calendars differ by less.
constexpr std::int64_t kSlackS = 60;

bool is_through(std::int64_t date_s, std::int64_t through_s, std::int64_t lag_s) {
  return date_s > store::kUndated && date_s - lag_s <= through_s;
}

}  // namespace

void Expiry::advance(std::int64_t date_s, std::int64_t horizon_s, std::int64_t by_most_s) {
  // One in the future is from calendars that have since been put right.
  if (possible_s > date_s + kSlackS) possible_s = store::kUndated;
  if (certain_s >= date_s) {
    certain_s = store::kUndated;
    ++corrections;
  }
  possible_s = std::max(possible_s, horizon_s);
  certain_s = std::max(certain_s, std::min(horizon_s, by_most_s));
}

void Expiry::merge(const Expiry& other) {
  possible_s = std::max(possible_s, other.possible_s);
  if (std::tie(other.corrections, other.certain_s) <= std::tie(corrections, certain_s)) return;
  corrections = other.corrections;
  certain_s = other.certain_s;
}

bool Expiry::supersedes(const Expiry& written, std::int64_t horizon_s) const {
  const bool lengthened = possible_s > horizon_s + kLagS;
  return lengthened
             ? *this != written
             : corrections != written.corrections || std::abs(possible_s - written.possible_s) >= kStepS ||
                   std::abs(certain_s - written.certain_s) >= kStepS;
}

bool Expiry::covers(std::int64_t date_s, bool marked) const {
  return is_through(date_s, certain_s, marked ? kLagS : 0);
}

bool Expiry::may_cover(std::int64_t date_s) const {
  return is_through(date_s, possible_s, kLagS);
}

}  // namespace tw
