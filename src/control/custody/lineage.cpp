#include "control/custody/lineage.h"

#include <fmt/format.h>

#include "control/results/homes.h"
#include "game/module.h"

namespace tw {
namespace {

using Names = std::vector<std::string>;

/// It has a lost copy again only if it is still a home of the slot, and has compared with the other holder.
struct Emptied {
  RelayId relay;
  Homes present;
  std::set<RelayId> compared;
};

/// The homes of some slot that `next` leaves out, if a result may have been saved on no others. `emptied` is
/// a home that may have lost its copy.
Names last_holders(const Roster& roster, const Mesh& next, const std::optional<Emptied>& emptied = {}) {
  const Homes homes(roster);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    std::set<RelayId> leaving;
    for (const RelayId home : homes.of(slot)) {
      if (!holds_results(next, home)) leaving.insert(home);
    }
    if (leaving.empty()) continue;
    const bool lacking = emptied && homes.includes(slot, emptied->relay) &&
                         !(emptied->present.includes(slot, emptied->relay) &&
                           std::ranges::includes(emptied->compared, leaving));
    if (leaving.size() + (lacking ? 1 : 0) < homes.copies_needed()) continue;
    Names names;
    for (const Roster::Member& member : roster.members()) {
      if (leaving.contains(member.id)) names.push_back(member.name);
    }
    return names;
  }
  return {};
}

/// Likewise, if stand-ins may have saved a result: those can be any two relays that are apart.
Names last_stand_ins(const Roster& roster, const Mesh& next, const std::optional<Emptied>& emptied) {
  const Homes homes(roster);
  Names names;
  RelayId first = emptied && roster.includes(emptied->relay) ? emptied->relay : kNoRelay;
  bool two = false;
  for (const Roster::Member& member : roster.members()) {
    if (holds_results(next, member.id)) continue;
    names.push_back(member.name);
    if (first == kNoRelay) first = member.id;
    two |= homes.are_apart(first, member.id);
  }
  return two ? names : Names{};
}

std::string still_only_on(const Names& names) {
  return fmt::format(
      "some results may still be only on relays that the mesh file leaves out ({}). Go back to the last file "
      "on every relay, start any that they wait for, and try again once all have caught up",
      fmt::join(names, ", "));
}

}  // namespace

bool Lineage::take_up(const Mesh& mesh, RelayId self) {
  format = std::max(format, mesh.format);
  for (const GameVersion& version : mesh.games) {
    std::erase(builds, version);
    builds.push_back(version);
    if (builds.size() > kLoadedModulesMax) builds.erase(builds.begin());
  }
  if (!mesh.other_secret && std::ranges::count(secrets, name_of_secret(mesh.secret)) == 0)
    secrets.push_back(name_of_secret(mesh.secret));
  Roster last = std::exchange(current, Roster::of(mesh));
  if (last.sites.empty() || last.key() == current.key()) return false;
  departures.note(last, current, self);
  if (std::ranges::count(former, last.key(), &Roster::key) == 0) former.push_back(std::move(last));
  return true;
}

std::optional<Lineage> record_for(const Mesh& next, Lineage lineage, RelayId self,
                                  std::uint32_t retention_s) {
  if (!holds_results(next, self)) return std::nullopt;
  // The expiry itself waits until the sites agree on it, since one relay's file expires nothing.
  const bool shorter = next.retention_s != 0 && (retention_s == 0 || next.retention_s < retention_s);
  if (!lineage.take_up(next, self) && !shorter) return std::nullopt;
  return lineage;
}

std::optional<std::string> objection_to(const Mesh& next, const Lineage& lineage, RelayId self,
                                        const std::set<RelayId>& compared) {
  Names leaving;
  Names unseen;
  for (const auto& [id, name] : lineage.current.members()) {
    if (holds_results(next, id)) continue;
    leaving.push_back(name);
    if (!compared.contains(id)) unseen.push_back(name);
  }
  if (leaving.empty()) return std::nullopt;
  // Nobody waits for an entry relay, so it may have missed any number of edits. A home that stays knows
  // better.
  if (!lineage.current.includes(self) && leaving.size() < lineage.current.members().size())
    return std::nullopt;

  if (const Names names = last_holders(lineage.current, next); !names.empty()) {
    return fmt::format("the mesh file leaves out every relay that holds some results ({}). {}",
                       fmt::join(names, ", "),
                       names.size() > 1 ? "Remove one at a time, and let all catch up in between"
                                        : "Add another relay first, and let all catch up");
  }
  if (lineage.past != Lineage::Past::kKnown && !unseen.empty()) return still_only_on(unseen);

  std::optional<Emptied> emptied;
  if (lineage.refilling) emptied = Emptied{self, Homes(lineage.current), compared};
  Names names;
  const auto check = [&](const Roster& roster) {
    if (names.empty()) names = last_holders(roster, next, emptied);
    if (names.empty() && lineage.absences.any()) names = last_stand_ins(roster, next, emptied);
  };
  check(lineage.current);
  std::ranges::for_each(lineage.former, check);
  return names.empty() ? std::nullopt : std::optional(still_only_on(names));
}

std::optional<std::string> objection_for_old_marks(const Mesh& next, const Lineage& lineage,
                                                   const std::set<RelayId>& drained) {
  Names leaving;
  for (const auto& [id, name] : lineage.current.members()) {
    if (!holds_results(next, id) && !drained.contains(id)) leaving.push_back(name);
  }
  if (!lineage.old_marks || leaving.empty()) return std::nullopt;
  return fmt::format(
      "release 0.5 or earlier may have wrongly emptied results on this disk, and their last copies may be on "
      "relays that the mesh file leaves out ({}). Go back to the last file on every relay, start those, and "
      "drain them or wait until tidewater_results_dates_fixed is 1 here",
      fmt::join(leaving, ", "));
}

Names departed_fellows(const Lineage& lineage, RelayId self) {
  std::map<RelayId, std::string> departed;
  for (const Roster& roster : lineage.former) {
    const Homes homes(roster);
    for (const Roster::Member& member : roster.members()) {
      if (lineage.current.includes(member.id)) continue;
      if (lineage.absences.any() && homes.are_apart(self, member.id)) departed[member.id] = member.name;
      for (Slot slot = 0; slot < kSlotCount && !departed.contains(member.id); ++slot) {
        if (homes.includes(slot, self) && homes.includes(slot, member.id)) departed[member.id] = member.name;
      }
    }
  }
  Names names;
  for (const auto& [id, name] : departed) names.push_back(name);
  return names;
}

Lineage given_up_for(const Mesh& next, const Lineage& lineage) {
  // It is its own former, since whatever the relays that stay hold has yet to reach its new homes.
  Lineage left{Roster::of(next), {Roster::of(next)}, Lineage::Past::kKnown, false};
  left.expiry = lineage.expiry;
  left.absences = lineage.absences;
  const auto keep_if_safe = [&](const Roster& roster) {
    if (roster.key() != left.current.key() && last_holders(roster, next).empty())
      left.former.push_back(roster);
  };
  keep_if_safe(lineage.current);
  std::ranges::for_each(lineage.former, keep_if_safe);
  return left;
}

}  // namespace tw
