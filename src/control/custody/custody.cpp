#include "control/custody/custody.h"

#include <fmt/format.h>

#include "control/custody/seal.h"

namespace tw::control {
namespace {

using Past = Lineage::Past;

std::uint64_t share_of(RelayId relay, Custody::Stint stint) {
  return scatter(static_cast<std::uint64_t>(relay), stint);
}

}  // namespace

Custody::Custody(RelayId self, Lineage recorded, const Mesh& mesh, Stint first)
    : self_(self),
      lineage_(std::move(recorded)),
      homes_(mesh),
      stint_(first),
      origin_(lineage_.past == Past::kUnknown ? Origin::kUnknown : Origin::kOld) {
  for (const Roster& roster : lineage_.former) formers_.emplace_back(roster);
  correct_own_absence();
  take_up(mesh);
  if (lineage_.stranded) review_stranding();
  begin_stint();
}

std::optional<std::string> Custody::objection_to(const Mesh& next) const {
  std::set<RelayId> compared;
  for (const auto& [id, holder] : holders_) {
    if (!unseen_.contains(id)) compared.insert(id);
  }
  return tw::objection_to(next, lineage_, self_, compared);
}

void Custody::give_up_for(const Mesh& next) {
  const Lineage before = std::exchange(lineage_, given_up_for(next, lineage_));
  lineage_.joined = before.joined;
  lineage_.fronted = before.fronted;
  lineage_.format = before.format;
  lineage_.builds = before.builds;
  lineage_.secrets = before.secrets;
  lineage_.departures = before.departures;
  lineage_.departures.note(before.current, lineage_.current, self_);
  lineage_.departures.accept(lineage_.current);
  formers_ = std::vector<Homes>(lineage_.former.begin(), lineage_.former.end());
  homes_ = Homes(next);
  stranded_without_.clear();
  begin_stint();
}

void Custody::take_up(const Mesh& mesh) {
  founded_ = mesh.founded;
  unwritten_ = true;
  if (!lineage_.take_up(mesh, self_)) return;
  if (formers_.size() < lineage_.former.size()) formers_.emplace_back(lineage_.former.back());
  homes_ = Homes(mesh);
  refilled_ = false;
  if (lineage_.stranded) review_stranding();
  begin_stint();
}

void Custody::review_stranding() {
  stranded_without_ = departed_fellows(lineage_, self_);
  lineage_.stranded = !stranded_without_.empty();
  unwritten_ = true;
  enough_.reset();
}

bool Custody::may_anyone_be_stranded() const {
  // A former home whose disk is new finds out only when it learns the past.
  return lineage_.stranded || std::ranges::any_of(in_doubt_, [&](RelayId id) {
           return holders_.at(id).standing.stranded ||
                  std::ranges::any_of(lineage_.former,
                                      [&](const Roster& roster) { return roster.includes(id); });
         });
}

void Custody::add_former(Roster roster) {
  if (std::ranges::count(lineage_.former, roster.key(), &Roster::key) != 0) return;
  formers_.emplace_back(roster);
  lineage_.former.push_back(std::move(roster));
  unwritten_ = true;
}

void Custody::begin_stint() {
  stint_ = scatter(stint_);
  digest_ = lineage_.current.includes(self_) ? share_of(self_, stint_) : 0;
  std::map<RelayId, Holder> known = std::exchange(holders_, {});
  unseen_.clear();
  elsewhere_.clear();
  std::erase_if(in_doubt_, [&](RelayId id) { return !lineage_.current.includes(id); });
  for (const Roster::Member& member : lineage_.current.members()) {
    if (member.id == self_) continue;
    const Holder& holder = holders_[member.id] = known[member.id];
    digest_ ^= share_of(member.id, holder.standing.stint);
    unseen_.insert(member.id);
    if (holder.layout && holder.layout != homes_.layout()) elsewhere_.insert(member.id);
  }
  enough_.reset();
  heard_most_.reset();
}

void Custody::disk_damaged() {
  set_refilling(true);
  origin_ = Origin::kOld;
  refilled_ = false;
  review_stranding();
  begin_stint();
}

void Custody::note_slots(std::span<const store::SlotDigest> held) {
  // A backup comes with no record. If it is from under another roster, the present one stands in for that.
  const auto is_stray = [&](const store::SlotDigest& ours) { return !homes_.includes(ours.slot, self_); };
  if (std::exchange(unrecorded_, false) && std::ranges::any_of(held, is_stray)) add_former(lineage_.current);
}

void Custody::set_refilling(bool refilling) {
  unwritten_ |= std::exchange(lineage_.refilling, refilling) != refilling;
}

void Custody::review_going_back() {
  const std::uint64_t ours = standing().going_back_from;
  const auto backs = [&](RelayId id) {
    const auto holder = holders_.find(id);
    if (holder == holders_.end()) return id == self_;
    const std::uint64_t its = holder->second.standing.going_back_from;
    return holder->second.layout == homes_.layout() && (its == 0 || its == ours);
  };
  if (!lineage_.departures.has_majority(backs)) return;
  lineage_.departures.accept(lineage_.current);
  unwritten_ = true;
}

Custody::Standing Custody::standing() const {
  const std::optional<Roster>& left = lineage_.departures.going_back_from;
  return {stint_,
          is_thorough() ? digest_ : 0,
          lineage_.past == Past::kUnknown && lineage_.current.includes(self_),
          lineage_.stranded,
          lineage_.absences.count_of(self_),
          lineage_.joined,
          left ? left->key() : 0,
          lineage_.fronted};
}

bool Custody::has_had_joined() const {
  return lineage_.joined ||
         std::ranges::any_of(holders_, [](const auto& holder) { return holder.second.standing.joined; });
}

bool Custody::hear(RelayId from, std::uint64_t run, std::uint64_t layout, const Standing& standing) {
  const auto holder = holders_.find(from);
  if (holder == holders_.end()) return false;
  learn_absence({from, standing.absence});
  if (standing.fronted) note_fronted();
  if (!std::exchange(holder->second.layout, layout)) heard_most_.reset();
  if (!formers_.empty()) unwritten_ |= lineage_.first_runs.try_emplace(from, run).second;
  if (layout == homes_.layout()) {
    elsewhere_.erase(from);
  } else {
    elsewhere_.insert(from);
  }
  const Standing before = std::exchange(holder->second.standing, standing);
  const bool doubt_changed =
      standing.newcomer || standing.stranded ? in_doubt_.insert(from).second : in_doubt_.erase(from) != 0;
  if (doubt_changed || before.stranded != standing.stranded || before.thorough != standing.thorough)
    enough_.reset();
  if (before.stint == standing.stint) return false;
  digest_ ^= share_of(from, before.stint) ^ share_of(from, standing.stint);
  unseen_.insert(from);
  enough_.reset();
  return true;
}

Custody::Stint Custody::stint_of(RelayId relay) const {
  const auto holder = holders_.find(relay);
  return holder != holders_.end() ? holder->second.standing.stint : 0;
}

bool Custody::compared(RelayId relay, Stint stint) {
  if (stint != stint_of(relay)) return false;
  if (unseen_.erase(relay) != 0) enough_.reset();
  return true;
}

std::vector<std::uint64_t> Custody::former_keys() const {
  std::vector<std::uint64_t> keys(formers_.size());
  std::ranges::transform(formers_, keys.begin(), &Homes::key);
  return keys;
}

Custody::Legacy Custody::legacy_for(RelayId asker, std::uint64_t run,
                                    const std::vector<std::uint64_t>& keys) const {
  Legacy legacy{.known = lineage_.past == Past::kKnown};
  for (const auto& [relay, count] : lineage_.absences.counts) {
    if (relay == asker || !lineage_.absences.is_present(relay)) legacy.absences.push_back({relay, count});
  }
  const auto first = lineage_.first_runs.find(asker);
  legacy.met_before = first != lineage_.first_runs.end() && first->second != run;
  for (std::size_t index = 0; index < formers_.size() && !legacy.more; ++index) {
    if (std::ranges::count(keys, formers_[index].key()) != 0) continue;
    legacy.more = legacy.former.has_value();
    if (!legacy.more) legacy.former = lineage_.former[index];
  }
  return legacy;
}

bool Custody::may_lack_births_from(RelayId relay) const {
  return unseen_.contains(relay);
}

bool Custody::inherit(Legacy legacy, const Mesh& mesh) {
  for (const Absences::Entry& entry : legacy.absences) learn_absence(entry);
  if (legacy.met_before && std::exchange(origin_, Origin::kOld) == Origin::kJoined) {
    set_refilling(true);
    review_stranding();
  }
  // Otherwise the peer is about to forget it too.
  if (legacy.former && !enough_are_thorough()) {
    for (Roster::Site& site : legacy.former->sites) {
      for (auto& [id, name] : site.relays) {
        const Relay* const relay = mesh.find(id);
        name = relay != nullptr ? relay->name : fmt::format("#{}", static_cast<unsigned>(id));
      }
    }
    if (origin_ == Origin::kUnknown && lineage_.past == Past::kUnknown && !legacy.former->includes(self_) &&
        (legacy.known || !founded_)) {
      origin_ = Origin::kJoined;
      set_refilling(false);
    }
    add_former(std::move(*legacy.former));
    if (!knows_the_past() && lineage_.refilling) review_stranding();
    if (legacy.more) return false;
  }
  if (legacy.known) unwritten_ |= std::exchange(lineage_.past, Past::kKnown) != Past::kKnown;
  return true;
}

bool Custody::enough_are_thorough() {
  const auto says_so = [&](RelayId home) {
    return home == self_ ? is_thorough() : holders_.at(home).standing.thorough == digest_;
  };
  if (!enough_ && may_anyone_be_stranded()) enough_ = false;
  for (Slot slot = 0; slot < kSlotCount && !enough_; ++slot) {
    if (std::cmp_less(std::ranges::count_if(homes_.of(slot), says_so), homes_.copies_needed()))
      enough_ = false;
  }
  enough_ = enough_.value_or(true);
  return *enough_;
}

bool Custody::go_away() {
  if (std::exchange(away_, true)) return false;
  correct_own_absence();
  seen_absences_ = unwritten_ = true;
  return true;
}

void Custody::correct_own_absence() {
  if (away_) {
    lineage_.absences.advance(self_, Absences::State::kAway);
  } else if (lineage_.absences.is_away(self_)) {
    lineage_.absences.advance(self_, Absences::State::kReturning);
  }
}

bool Custody::learn_absence(const Absences::Entry& entry) {
  if (entry.count <= lineage_.absences.count_of(entry.relay) || is_gone_for_good(entry.relay)) return false;
  lineage_.absences.counts[entry.relay] = entry.count;
  if (entry.relay == self_) {
    correct_own_absence();
    begin_stint();
  }
  seen_absences_ |= !lineage_.absences.is_present(entry.relay);
  absence_news_.push_back(entry.relay);
  unwritten_ = true;
  return true;
}

bool Custody::may_have_stand_ins(Slot slot) const {
  return seen_absences_ &&
         !std::ranges::all_of(homes_.of(slot), [&](RelayId home) { return absences().is_present(home); });
}

std::vector<RelayId> Custody::homes_away_from(Slot slot) const {
  std::vector<RelayId> away;
  std::ranges::copy_if(homes_.of(slot), std::back_inserter(away),
                       [&](RelayId home) { return absences().is_away(home); });
  return away;
}

std::optional<Lineage> Custody::review() {
  if (is_going_back()) review_going_back();
  if (lineage_.past == Past::kUnknown && is_thorough() && !awaits_the_past()) {
    lineage_.past = Past::kKnown;
    unwritten_ = true;
  }
  if (!formers_.empty() && enough_are_thorough()) {
    formers_.clear();
    lineage_.former.clear();
    lineage_.first_runs.clear();
    unwritten_ = true;
  }
  if (lineage_.absences.of(self_) == Absences::State::kReturning && is_thorough()) {
    lineage_.absences.advance(self_, Absences::State::kPresent);
    unwritten_ = true;
  }
  unwritten_ |= std::erase_if(lineage_.absences.counts,
                              [&](const auto& entry) { return is_gone_for_good(entry.first); }) > 0;
  // Until then, a copy that we lost as a former home has yet to be made again on the present ones.
  if (refilled_ && formers_.empty() && !awaits_the_past()) set_refilling(false);
  return std::exchange(unwritten_, false) ? std::optional(lineage_) : std::nullopt;
}

bool Custody::accounts_for_the_past() const {
  return is_agreed() && !awaits_the_past() &&
         (is_settled() || (is_thorough() && lineage_.past != Past::kUnreadable && !may_anyone_be_stranded()));
}

std::uint64_t Custody::party_of(std::uint64_t layout) const {
  return std::ranges::count(formers_, layout, &Homes::layout) != 0 ? homes_.layout() : layout;
}

bool Custody::is_straggler(RelayId relay) const {
  const auto holder = holders_.find(relay);
  return holder != holders_.end() && holder->second.layout != homes_.layout();
}

std::vector<RelayId> Custody::former_homes_of(Slot slot) const {
  std::set<RelayId> relays;
  for (const Homes& former : formers_) {
    for (const RelayId home : former.of(slot)) {
      if (!homes_.includes(slot, home)) relays.insert(home);
    }
  }
  return {relays.begin(), relays.end()};
}

std::vector<RelayId> Custody::stragglers_of(Slot slot) const {
  std::vector<RelayId> relays = former_homes_of(slot);
  std::erase_if(relays, [&](RelayId home) { return !is_straggler(home); });
  return relays;
}

std::size_t Custody::unheard_at(const Roster::Site& site) const {
  const auto is_unheard = [&](RelayId id) { return id != self_ && !holders_.at(id).layout; };
  return static_cast<std::size_t>(std::ranges::count_if(site.relays, is_unheard, &Roster::Member::id));
}

bool Custody::has_heard_from_most() const {
  if (heard_most_) return *heard_most_;
  std::size_t relays = 0;
  std::size_t sites = 0;
  for (const Roster::Site& site : lineage_.current.sites) {
    const std::size_t unheard = unheard_at(site);
    relays += unheard;
    sites += lineage_.current.sites.size() > 1 ? std::min<std::size_t>(unheard, 1) : unheard;
  }
  return heard_most_.emplace(sites <= 1 || relays * 100 <= (holders_.size() + 1) * kStragglersPerHundred);
}

bool Custody::may_be_overlooked_by(std::size_t newcomers) const {
  const std::size_t ours = holders_.size() + (lineage_.current.includes(self_) ? 1 : 0);
  return lineage_.current.sites.size() == 1 || ours * 100 <= (ours + newcomers) * kStragglersPerHundred;
}

MatchId Custody::sealed_if_unsure(const MatchId& match) const {
  if (lineage_.past != Past::kUnknown) return match;
  const auto sites = std::ranges::count_if(lineage_.current.sites,
                                           [&](const Roster::Site& site) { return unheard_at(site) > 0; });
  return sites == 0 ? match : sealed(match, sites == 1 ? Unheard::kOneSite : Unheard::kSeveralSites);
}

bool Custody::may_have_been_founded_without_us(const MatchId& match) const {
  return match == sealed(match, Unheard::kSeveralSites) ||
         (lineage_.current.sites.size() == 1 && match == sealed(match, Unheard::kOneSite));
}

bool Custody::is_covered(Slot slot, const std::function<bool(RelayId)>& chosen) const {
  // Those that do not answer may be a whole mesh, whose file does not name us yet.
  if (lineage_.past == Past::kUnknown && !has_heard_from_most()) return false;
  if (std::cmp_less(std::ranges::count_if(homes_.of(slot), chosen), homes_.copies_needed())) return false;
  // A home that has left a roster vouches for nothing under it, just as one that knows of the match does not.
  return std::ranges::all_of(formers_, [&](const Homes& former) {
    const std::span<const RelayId> homes = former.of(slot);
    const auto unaware = static_cast<std::size_t>(
        std::ranges::count_if(homes, [&](RelayId home) { return is_straggler(home) && !chosen(home); }));
    return unaware + std::min(former.copies_needed(), homes.size()) <= homes.size();
  });
}

}  // namespace tw::control
