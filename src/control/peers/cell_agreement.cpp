#include "control/peers/cell_agreement.h"

#include <set>

namespace tw::control {
namespace {

/// With the distances of the most sites, these fit one message. Further relays are laid out anew each time.
constexpr std::size_t kRunsMax = 4000;

}  // namespace

bool CellAgreement::on(CellMap map) {
  if (map.version <= map_.version) return false;
  map_ = std::move(map);
  cells_.reset();
  return true;
}

const std::shared_ptr<const Cells>& CellAgreement::cells() {
  if (!cells_) cells_ = std::make_shared<const Cells>(context_.mesh, map_);
  return cells_;
}

bool CellAgreement::may_lack_members() const {
  if (context_.now >= started_at_ + kJoinedForgottenAfter) return false;
  std::set<RelayId> known;
  for (const Relay& relay : context_.mesh->joined()) known.insert(lasting_id(relay));
  return std::ranges::any_of(map_.runs,
                             [&](CellRun run) { return is_joined(run.relay) && !known.contains(run.relay); });
}

void CellAgreement::revise(const RoundTripTable& round_trips) {
  // Cells that were planned with no distances are not worth keeping to.
  std::vector<CellRun> runs = map_.version != 0 ? cells()->runs() : std::vector<CellRun>{};
  if (may_lack_members()) runs = map_.runs;
  runs.resize(std::min(runs.size(), kRunsMax));
  const auto measured = [&](SiteIndex a, SiteIndex b) { return round_trips.measured_ms(a, b); };
  if (std::optional<CellMap> next = map_.revised(*context_.mesh, measured, std::move(runs)))
    on(*std::move(next));
}

}  // namespace tw::control
