#include "control/joining/members.h"

#include <fmt/format.h>

namespace tw::joining {

std::string unique_name(std::string_view stem, RelayId id) {
  return fmt::format("{}-{:08x}", stem, static_cast<std::uint32_t>(id));
}

void Members::hear_of(const Member& member, Instant now) {
  if (!is_full() && !known_.contains(member.relay.id)) {
    known_.emplace(member.relay.id, Known{member, now});
    std::erase_if(last_departed_, [&](const auto& gone) { return gone.second == member.relay.name; });
    changed_ = true;
  }
  renew(member.relay.id, now);
}

void Members::renew(RelayId id, Instant now) {
  if (const auto found = known_.find(id); found != known_.end()) found->second.heard_at = now;
}

void Members::note(const Farewell& farewell) {
  const auto found = known_.find(farewell.relay);
  if (found == known_.end()) return;
  changed_ |= !std::exchange(found->second.left, true);
  if (std::exchange(found->second.left_well, farewell.well) || !farewell.well) return;
  if (last_departed_.size() >= kLastDepartedMax) last_departed_.pop_front();
  last_departed_.emplace_back(farewell.relay, found->second.member.relay.name);
}

std::vector<RelayId> Members::departed() const {
  std::vector<RelayId> ids;
  for (const auto& [id, known] : known_) {
    if (known.left_well) ids.push_back(id);
  }
  return ids;
}

const Member* Members::find(RelayId id) const {
  const auto found = known_.find(id);
  return found != known_.end() ? &found->second.member : nullptr;
}

std::size_t Members::expire(Instant now) {
  std::size_t lost = 0;
  std::erase_if(known_, [&](const auto& entry) {
    const bool due = now >= entry.second.heard_at + kJoinedForgottenAfter;
    changed_ |= due && !entry.second.left;
    lost += due && !entry.second.left_well ? 1 : 0;
    return due;
  });
  return lost;
}

std::vector<RelayId> Members::ended_among(const std::set<RelayId>& fellows, const MeshView& view) {
  const auto answers = [&](RelayId id) {
    const Relay* const relay = view.mesh->find(id);
    return relay != nullptr && view.of(*relay).up;
  };
  std::erase_if(fellows_, [&](const auto& entry) { return !fellows.contains(entry.first); });
  for (const RelayId id : fellows) {
    if (const auto found = known_.find(id); found != known_.end())
      fellows_.try_emplace(id, found->second).first->second.left |= found->second.left;
  }
  std::vector<RelayId> ended;
  for (auto& [id, fellow] : fellows_) {
    // We probed it only after we had heard of both, so it has had the address since the fellow did.
    const auto took_its_place = [&, &gone = fellow](const auto& other) {
      return other.second.member.relay.trunk_address == gone.member.relay.trunk_address &&
             other.second.first_heard_at > gone.first_heard_at && answers(other.first);
    };
    fellow.left = fellow.left || (!answers(id) && std::ranges::any_of(known_, took_its_place));
    if (fellow.left) ended.push_back(id);
  }
  return ended;
}

std::optional<Farewell> Members::farewell_of(RelayId id) const {
  const auto found = known_.find(id);
  if (found == known_.end() || !found->second.left) return std::nullopt;
  return Farewell{id, found->second.left_well};
}

std::shared_ptr<const Mesh> Members::add_to(std::shared_ptr<const Mesh> mesh) {
  changed_ = false;
  if (known_.empty() && mesh->joined().empty()) return mesh;
  // A name stays with a listed relay, and otherwise goes to the newest run that asks for it.
  std::map<std::string_view, std::pair<std::int64_t, RelayId>> owners;
  for (const Relay& relay : mesh->listed()) owners.emplace(relay.name, std::pair(INT64_MAX, relay.id));
  for (const auto& [id, known] : known_) {
    if (known.left) continue;
    auto& owner = owners.try_emplace(known.member.relay.name, INT64_MIN, kNoRelay).first->second;
    owner = std::max(owner, {known.member.relay.started_ms, id});
  }

  Mesh whole = listed_part_of(*mesh);
  for (auto& [id, known] : known_) {
    if (known.left) continue;
    Member& member = known.member;
    if (!whole.find_site(member.site)) {
      whole.sites.push_back(
          {.name = member.site, .holds_seats = false, .in_file = false, .own_label = member.site_label});
    }
    Relay& relay = whole.relays.emplace_back(member.relay_in(whole));
    member.site_label = whole.sites[relay.site].own_label;
    if (owners.at(relay.name).second != id) relay.name = unique_name(relay.name, id);
  }
  return std::make_shared<const Mesh>(std::move(whole));
}

}  // namespace tw::joining
