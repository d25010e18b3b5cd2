#include "mesh/scaling.h"

#include <cmath>

namespace tw {
namespace {

/// Of what a site could do, its work and its reserve should come to this. The rest is for the matches that
/// come while a machine starts.
constexpr double kFullnessWanted = 0.65;

/// How many threads like its own a relay's work and reserve would fill. Its link or memory may set that.
double threads_filled(const Relay& relay, const RelayCondition& condition) {
  const double work = relay.threads * condition.load.busy_permille;
  if (condition.draining) return work / 1000;
  const double reserve = condition.load.reserves.front().millicores;
  // However little it has free, more machines than twice as many would be a guess.
  return relay.threads *
         std::min((work + reserve) / std::max(work + condition.load.free_millicores, 1.0), 2.0);
}

}  // namespace

SiteScale scale_of(const MeshView& view, SiteIndex site) {
  const auto cost_to_stop = [&](RelayId id) {
    const RelayLoad& load = view.of(*view.mesh->find(id)).load;
    return std::pair(load.leading, load.standing_by);
  };
  SiteScale scale;
  double lacking = 0;
  for (const Relay* const relay : view.site_relays[site]) {
    const RelayCondition& condition = view.of(*relay);
    if (condition.up && condition.load.leading + condition.load.standing_by > 0)
      lacking += threads_filled(*relay, condition) / kFullnessWanted;
    if (!condition.well()) continue;
    if (!is_joined(relay->id)) {
      lacking -= relay->threads;
      continue;
    }
    scale.joined_threads += relay->threads;
    if (scale.cheapest_to_stop == kNoRelay || cost_to_stop(relay->id) < cost_to_stop(scale.cheapest_to_stop))
      scale.cheapest_to_stop = relay->id;
  }
  scale.threads_wanted = static_cast<std::uint32_t>(std::ceil(std::max(lacking, 0.0)));
  return scale;
}

}  // namespace tw
