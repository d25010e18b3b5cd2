#include "control/results/evidence.h"

#include "control/results/home.h"
#include "control/results/receipt_pages.h"

namespace tw::control {
namespace {

/// For a home that answers probes but not questions: its disk may be slow.
constexpr Duration kWaitForEveryHome = 1s;
/// Seats that have only just come back in touch may be about to elect an authority.
constexpr Duration kReunionTime = 3s;

}  // namespace

bool Evidence::Summary::is_live() const {
  return whereabouts != nullptr && silent_for < kLostAfter;
}

Evidence::Evidence(const Context& context, const Watch& watch, const MatchId& match, Instant began_at)
    : context_(context),
      watch_(watch),
      slot_(slot_of(match)),
      patient_until_(began_at + kWaitForEveryHome),
      stand_ins_(StandIns(context, watch).of(slot_)) {}

void Evidence::add(RelayId from, Tell tell) {
  contested_ |= tell.disputed || tell.disk == Tell::Disk::kHeld ||
                (tell.whereabouts && std::chrono::milliseconds(tell.silent_ms) < kLostAfter);
  if (tell.disk != Tell::Disk::kReading)
    vacant_[from] = !tell.leading && tell.disk != Tell::Disk::kHeld && tell.layout == context_.homes.layout();
  if (!context_.homes.includes(slot_, from) && !context_.custody.may_have_stand_ins(slot_)) return;
  if (tell.disk == Tell::Disk::kHeld) {
    if (ended_ == MatchDate{}) ended_ = end_date_of(tell.copy.result);
    // From here on, an agreed date counts as one that the homes have fixed.
    tell.copy.date_fixed |= store::dating_of(tell.copy) == store::Dating::kFixed;
    if (tell.copy.date_fixed) fixed_s_ = tell.copy.stored_at_s;
  }
  Tell& known = told_[from];
  if (tell.disk == Tell::Disk::kReading) {
    known.whereabouts = std::move(tell.whereabouts);
    known.silent_ms = tell.silent_ms;
    known.game = tell.game;
    known.lingering = std::move(tell.lingering);
  } else {
    known = std::move(tell);
  }
}

void Evidence::add(RelayId from, const Vouch& vouch) {
  if (vouch.layout == context_.homes.layout()) vouched_.insert(from);
}

bool Evidence::is_awaited(RelayId relay) const {
  return context_.now < patient_until_ && !vacant_.contains(relay) && !watch_.is_lost(relay);
}

bool Evidence::is_majority(std::size_t homes) const {
  return 2 * homes > context_.homes.of(slot_).size();
}

std::optional<Whereabouts> Evidence::lingering() const {
  std::optional<Whereabouts> newest;
  for (const auto& [home, tell] : told_) {
    if (tell.lingering && (!newest || newest->epoch < tell.lingering->epoch)) newest = tell.lingering;
  }
  return newest;
}

GameTag Evidence::game() const {
  for (const auto& [relay, tell] : told_) {
    const GameTag game = tell.disk == Tell::Disk::kHeld ? store::game_of(tell.copy) : tell.game;
    if (game != kUnknownGame) return game;
  }
  return kUnknownGame;
}

Evidence::Summary Evidence::weigh() const {
  Summary summary;
  for (const auto& [relay, tell] : told_) {
    if (tell.has_read() && tell.layout == context_.homes.layout()) {
      summary.read += context_.homes.includes(slot_, relay) ? 1 : 0;
      summary.read_in_their_place += static_cast<std::size_t>(std::ranges::count(stand_ins_, relay));
    }
    if (!tell.whereabouts) continue;
    summary.silent_for = std::min<Duration>(summary.silent_for, std::chrono::milliseconds(tell.silent_ms));
    const Whereabouts* const newest = summary.whereabouts;
    if (newest == nullptr || std::tie(tell.whereabouts->epoch, tell.whereabouts->revision) >
                                 std::tie(newest->epoch, newest->revision)) {
      summary.whereabouts = &*tell.whereabouts;
    }
  }
  for (const RelayId relay : stand_ins_) summary.awaited += is_awaited(relay) ? 1 : 0;
  weigh_copies(summary);
  weigh_homes(summary);
  return summary;
}

void Evidence::weigh_copies(Summary& summary) const {
  std::map<std::uint64_t, std::size_t> on_homes;  // By Custody::party_of().
  std::set<store::Witness> witnesses;
  for (const auto& [relay, tell] : told_) {
    if (tell.disk != Tell::Disk::kHeld) continue;
    const bool is_home = context_.homes.includes(slot_, relay);
    if (tell.copy.expired() || tell.due || context_.calendar.has_expired(tell.copy, context_.now)) {
      if (tell.copy.expired())
        witnesses.insert(store::witness_of(store::dating_of(tell.copy), tell.copy.stored_at_s, relay));
      summary.due += tell.due && tell.copy.date_fixed ? 1 : 0;
      summary.aged_homes += is_home ? 1 : 0;
      if (!tell.copy.expired())
        summary.due_through_s = std::max(summary.due_through_s, tell.copy.stored_at_s);
      summary.aged = true;
      continue;
    }
    const bool dated = fixed_s_ ? tell.copy.date_fixed : tell.copy.stored_at_s != store::kUndated;
    summary.young_homes += is_home && dated ? 1 : 0;
    if (summary.copy == nullptr || tell.copy.stored_at_s >= summary.copy->stored_at_s)
      summary.copy = &tell.copy;
    summary.settled |= tell.copy.settled;
    summary.saved |= tell.copy.settled || (is_home && ++on_homes[context_.custody.party_of(tell.layout)] >=
                                                          context_.homes.copies_needed());
  }
  summary.emptied = store::count_apart(witnesses);
  summary.saved |= summary.copy != nullptr && summary.aged;
}

/// Only homes can show that a result is not saved.
void Evidence::weigh_homes(Summary& summary) const {
  const std::span<const RelayId> homes = context_.homes.of(slot_);
  std::size_t absent = 0;
  std::size_t vouched = 0;
  for (const RelayId home : homes) {
    summary.awaited += is_awaited(home) ? 1 : 0;
    const auto found = told_.find(home);
    if (found == told_.end()) continue;
    summary.sure_homes += found->second.has_read() && found->second.sure ? 1 : 0;
    const bool is_slow = found->second.disk == Tell::Disk::kReading && !is_awaited(home);
    const bool lacks = is_slow ? !found->second.lingering
                               : found->second.has_read() && found->second.disk != Tell::Disk::kHeld;
    summary.lacking_homes += lacks ? 1 : 0;
    absent += found->second.disk == Tell::Disk::kAbsent ? 1 : 0;
    vouched += found->second.disk == Tell::Disk::kUnsure && vouched_.contains(home) ? 1 : 0;
  }
  if (summary.read == homes.size() && summary.copy == nullptr) absent += vouched;
  summary.unsaved = absent + context_.homes.copies_needed() > homes.size();
}

/// One home may be mistaken, but two that have emptied it outweigh a copy from an old disk. Until they have,
/// no home that answers may have a young copy, and the silent ones are waited for as in Tidying.
bool Evidence::proves_expiry(const Summary& summary) const {
  const std::size_t needed = context_.homes.copies_needed();
  if (summary.emptied >= needed) return true;
  if (summary.emptied + summary.due < needed || summary.young_homes > 0 || summary.awaited > 0) return false;
  if (summary.aged_homes == context_.homes.of(slot_).size()) return true;
  if (!context_.calendar.is_long_due(summary.due_through_s, context_.now)) return false;
  return is_majority(summary.read) || !context_.custody.homes_away_from(slot_).empty();
}

bool Evidence::leaves_expiry_open(const Summary& summary) const {
  // It is read only for a result that has just been.
  if (is_receipt_page(summary.copy->result)) return false;
  // No date is fixed that is much earlier. See Tidying::proposal_for().
  const std::int64_t earliest_s = fixed_s_.value_or(ended_.passed_s);
  if (summary.aged || context_.calendar.is_near_expiry(earliest_s, context_.now)) {
    // Any home that is silent may be the one that knows the date.
    const std::size_t homes = context_.homes.of(slot_).size();
    if (fixed_s_ ? summary.young_homes == 0
                 : summary.sure_homes < homes || is_majority(homes - summary.young_homes)) {
      return true;
    }
  }
  const std::size_t silent = summary.emptied > 0 ? context_.homes.of(slot_).size() - summary.read : 0;
  const std::size_t unheard = std::max(summary.awaited, silent);
  return unheard > 0 && summary.emptied + unheard >= context_.homes.copies_needed();
}

bool Evidence::is_in_steady_touch(const Relay& relay) const {
  const RelayCondition& condition = watch_.view()->of(relay);
  return condition.up && context_.now >= condition.since + kReunionTime;
}

/// Beyond a partition a group may have replaced every seat that its homes know of. So each relay that can
/// hold one must be in touch: if it led the match, it would have told them. Nobody knows all the joined
/// relays that there are, so with those there is no proof.
bool Evidence::proves_loss(const Summary& summary) const {
  if (context_.custody.has_had_joined() || std::ranges::any_of(summary.whereabouts->seats, is_joined))
    return false;
  const Mesh& mesh = *context_.mesh;
  const auto has_none = [&](RelayId seat) {
    const auto word = vacant_.find(seat);
    return word != vacant_.end() ? word->second : !holds_results(mesh, seat);
  };
  const auto would_have_told = [&](const Relay& relay) { return relay.entry || is_in_steady_touch(relay); };
  return is_majority(summary.read) && summary.unsaved &&
         std::ranges::all_of(summary.whereabouts->seats, has_none) &&
         std::ranges::all_of(mesh.relays, would_have_told);
}

bool Evidence::suggests_loss(const Summary& summary) const {
  const auto awaited = [&](RelayId relay) { return is_awaited(relay); };
  if (contested_ || std::ranges::any_of(context_.custody.former_homes_of(slot_), awaited)) return false;
  // A minority may be the side that is cut off, and waits longer.
  return is_majority(summary.read) ||
         (summary.read + summary.read_in_their_place >= context_.homes.copies_needed() &&
          summary.silent_for >= 2 * kLostAfter);
}

}  // namespace tw::control
