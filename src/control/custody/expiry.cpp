#include "control/custody/expiry.h"

#include <fmt/format.h>

namespace tw {
namespace {

/// Relays' calendars differ by less.
constexpr std::int64_t kSlackS = 60;

/// Never 0, which a line with no check has.
std::int64_t check_of(const Secret& secret, std::int64_t through_s) {
  std::int64_t check = 0;
  for (const std::uint8_t byte : derive(secret, "expired through", through_s))
    check = (check * 256 + byte) % (kExpiryChecks - 1);
  return check + 1;
}

}  // namespace

std::string expiry_line(const Mesh& mesh, std::int64_t through_s) {
  return fmt::format("expired_through = {}_{:06}", through_s, check_of(mesh.secret, through_s));
}

std::int64_t proven_expiry_s(const Mesh& mesh) {
  const auto proves = [&](const Secret& secret) {
    return mesh.expiry_check == check_of(secret, mesh.expired_through_s);
  };
  const bool proven =
      mesh.expiry_check != 0 && (proves(mesh.secret) || (mesh.other_secret && proves(*mesh.other_secret)));
  return proven ? mesh.expired_through_s : store::kUndated;
}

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
      "the top of the mesh file, or the highest that any relay asks for: {}",
      expiry_line(next, through_s));
}

}  // namespace tw
