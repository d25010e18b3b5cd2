#include "mesh/placement.h"

#include "mesh/placer.h"

namespace tw {
namespace {

using placer::Placer;
using placer::sites_of;

std::optional<RelayId> id_of(const Relay* relay) {
  return relay != nullptr ? std::optional(relay->id) : std::nullopt;
}

std::optional<RelayId> recruit(const Relay* relay, const Placing& placing) {
  if (relay != nullptr && placing.recruits != nullptr) placing.recruits->note(relay->id, placing.now);
  return id_of(relay);
}

}  // namespace

std::size_t group_size(const Mesh& mesh, const MatchSpec& spec) {
  if (spec.allowed_sites.empty()) return mesh.group_size();
  // A site that has left the file or changed its name still counts. The group lacks its seat, and is not
  // whole.
  const auto allowed = std::ranges::count_if(spec.allowed_sites, [&](const std::string& name) {
    const std::optional<SiteIndex> site = mesh.find_site(name);
    return !site || mesh.sites[*site].holds_seats;
  });
  // So does one that has been left with entry relays alone.
  const std::size_t sites = std::max<std::size_t>(allowed, spec.seats_when_born);
  return seats_on(std::clamp<std::size_t>(sites, 1, mesh.group_size()));
}

std::optional<RelayId> choose_standby(const Placing& placing) {
  const Relay* const sound = Placer(placing).new_standby();
  return recruit(sound != nullptr ? sound : Placer(placing, Placer::Ailing::kTaken).new_standby(), placing);
}

std::optional<RelayId> choose_site_mate(const Placing& placing) {
  const Relay* const sound = Placer(placing).site_mate();
  return id_of(sound != nullptr ? sound : Placer(placing, Placer::Ailing::kTaken).site_mate());
}

std::vector<RelayId> rank_standbys(const Placing& placing) {
  return Placer(placing).ranking();
}

bool heir_is_overbooked(const Placing& placing, RelayId first_heir) {
  return Placer(placing).is_overbooked(first_heir);
}

std::optional<RelayId> better_authority(const Placing& placing) {
  return id_of(Placer(placing).better_authority());
}

std::optional<RelayId> better_standby(const Placing& placing) {
  return recruit(Placer(placing).better_standby(), placing);
}

bool is_ailing(const MeshView& view, RelayId relay) {
  const Relay* const found = view.mesh->find(relay);
  return found != nullptr && view.of(*found).load.is_ailing();
}

Duration round_trip_to(const MeshView& view, RelayId relay) {
  const Duration guess = std::chrono::milliseconds(MeshView::kGuessedRttMs);
  const Relay* const found = view.mesh->find(relay);
  return found != nullptr ? view.of(*found).rtt.value_or(guess) : guess;
}

bool is_within(std::span<const std::string> allowed_sites, const MeshView& view, const Relay& relay) {
  if (allowed_sites.empty()) return true;
  const auto allows = [&](const std::string& site) { return std::ranges::count(allowed_sites, site) != 0; };
  const std::string& own_site = view.of(relay).own_site;
  return allows(view.mesh->sites[relay.site].name) && (own_site.empty() || allows(own_site));
}

bool is_far_flung(const MeshView& view, std::span<const RelayId> seats) {
  if (seats.size() < 3) return true;
  // The lease runs out. Then the heir needs a pre-vote, a vote and a commit, and may defer for a round.
  const int lease_ms = std::max(150, diameter_ms(view, sites_of(*view.mesh, seats)) + 100);
  return lease_ms + 4 * diameter_ms(view, sites_of(*view.mesh, seats.subspan(1))) > 950;
}

}  // namespace tw
