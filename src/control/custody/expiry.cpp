#include "control/custody/expiry.h"

#include <fmt/format.h>

namespace tw {
namespace {

/// Relays' calendars differ by less.
constexpr std::int64_t kSlackS = 60;

}  // namespace

bool Expiry::advance(std::int64_t date_s, std::uint32_t agreed_retention_s) {
  if (date_s == store::kUndated) return false;
  const std::int64_t horizon_s = store::horizon_of(date_s, agreed_retention_s);
  // One in the future is from calendars that have since been put right.
  if (horizon_s <= through_s && through_s <= date_s + kSlackS) return false;
  *this = {horizon_s, agreed_retention_s};
  return true;
}

std::optional<std::string> Expiry::objection_to(const Mesh& next, std::int64_t date_s) const {
  if (next.expired_through_s >= through_s) return std::nullopt;
  const std::int64_t horizon_s = store::horizon_of(date_s, next.retention_s);
  const bool as_short = retention_s != 0 ? next.retention_s <= retention_s : horizon_s + kSlackS >= through_s;
  if (next.retention_s != 0 && (as_short || horizon_s >= through_s)) return std::nullopt;
  return fmt::format(
      "the retention is longer than it was, and a backup could bring expired results back. Put this line at "
      "the top of the mesh file, or the highest that any relay asks for: expired_through = {}",
      through_s);
}

}  // namespace tw
