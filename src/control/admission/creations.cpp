#include "control/admission/creations.h"

#include <fmt/format.h>

#include "control/admission/entry_room.h"
#include "mesh/cells.h"

namespace tw::control {
namespace {

/// A founder that answers probes but not us is given this long.
constexpr Duration kFounderSilenceMax = 1500ms;
/// If no relay is able, the mesh may be starting or we may be cut off for a moment.
constexpr Duration kWaitForAnyone = 3s;
/// A burst is let in by waves, as its cost shows. This leaves time for a birth within the request's limit.
constexpr Duration kWaitForRoom = 5s;
constexpr Duration kSecondLookPeriod = 200ms;
constexpr Duration kRefusalLife = 250ms;
/// A far relay's load may be seconds old, so it is worth asking. But a full mesh must refuse at once.
constexpr int kLongShotsMax = 2;
/// In a full mesh many relays have lately offered a little room, and asking them all would take seconds. So
/// each this many refusals discount a match of what the others offer. Abroad, so many end the search.
constexpr int kRefusalsTelling = 8;
constexpr Duration kRetryAfter = 1s;

bool is_guest_at(SiteIndex site, const Lobby& lobby, const MeshView& view) {
  const std::optional<SiteIndex> own = view.mesh->find_site(lobby.own_site);
  return own && view.mesh->sites[site].name != lobby.spec.pinned_site &&
         !view.cells->share_a_region(*own, site);
}

/// Players who come by an ailing machine would take its trouble along to any other, and add a trunk to it.
/// But not that of its clock.
bool is_shunned(const Relay& relay, const Lobby& lobby, const MeshView& view) {
  const RelayLoad& load = view.of(relay).load;
  const bool is_needed = lobby.is_captive && relay.name == lobby.preferred_relay;
  return load.is_ailing() && (!is_needed || load.symptoms.ailment == Ailment::kClock);
}

/// Whether most relays of some site in the match's region are unsure of their room. Any site counts, since
/// the others must cover it.
bool is_unsettled(const Lobby& lobby, const MeshView& view) {
  const auto is_unsure = [&](const Relay* relay) {
    return view.of(*relay).well() && view.of(*relay).load.unsettled;
  };
  return std::ranges::any_of(view.site_relays, [&](const std::vector<const Relay*>& relays) {
    return 2 * std::ranges::count_if(relays, is_unsure) > std::ssize(relays) &&
           !is_guest_at(relays.front()->site, lobby, view);
  });
}

/// Threads of a larger cell lead fewer matches each, or one that is alone at its site would stand by for
/// more.
double share_of_cells(const Relay& relay, const Cells& cells) {
  double sum = 0;
  for (unsigned port = 1; port <= relay.threads; ++port) {
    const std::span<const Cell* const> its = cells.of({relay.id, static_cast<PortIndex>(port)});
    sum += its.empty() ? 1 : 1.0 / static_cast<double>(its.front()->relays.size() - its.front()->borrowed);
  }
  return sum / relay.threads;
}

}  // namespace

void Creations::start(request::Create request, Then then) {
  if (open_.size() + held_.size() >= kOpenMax) {
    ++context_.counters.matches_refused;
    then(reply::Unavailable{"this relay is creating too many matches at once", kRetryAfter});
    return;
  }
  if (!started_) {
    held_.push_back({std::move(then), std::move(request)});
    return;
  }
  if (const RelayId home = context_.disks.blocking(context_.homes); home != kNoRelay) {
    ++context_.counters.matches_refused;
    if (context_.disks.of(home) == Disks::State::kMislaid)
      return then(
          reply::Unavailable{"the mesh is `founded`, but every relay's data folder is new", kRetryAfter});
    const std::string why = fmt::format(
        "its result could not be saved: too many disks are nearly full or failing, among them that of {}",
        context_.name_of(home));
    return then(reply::Unavailable{why, kRetryAfter});
  }
  auto lobby = read_lobby(request, context_.games, *watch_.view(), context_.random);
  if (auto* const fault = std::get_if<std::string>(&lobby)) {
    then(reply::Invalid{std::move(*fault)});
    return;
  }
  Creation creation{
      .then = std::move(then), .lobby = std::get<Lobby>(std::move(lobby)), .started_at = context_.now};
  const auto entry = open_.emplace(context_.new_question(), std::move(creation)).first;
  if (!request.pin.empty() || entries_have_room(request.entry_sites, *watch_.view()))
    return offer_to_next(entry);
  entry->second.refusal = {
      .shortage = Shortage::kEntries,
      .why = "these players' entry relays, or those that would replace them, are too busy"};
  refuse(entry);
}

/// Their times are scattered, so that the refused do not all come back together.
void Creations::refuse(Open::iterator entry) {
  reply::Full full = entry->second.refusal.value_or(entry->second.earlier_refusal);
  full.retry_after = kRetryAfter + kRetryAfter * static_cast<int>(context_.random() % 100) / 100;
  ++context_.counters.no_room.at(static_cast<std::size_t>(full.shortage));
  if (context_.now >= logged_at_ + kRetryAfter) {
    logged_at_ = context_.now;
    context_.host.log(ControlHost::Severity::kWarning,
                      fmt::format("no_room short_of={} why=\"{}\"", name_of(full.shortage), full.why));
  }
  finish(entry, std::move(full));
}

/// At random, in proportion to their room: every relay that takes requests sees the same stale loads.
const Relay* Creations::choose_at(const std::string& site_name, Creation& creation, bool ailing) {
  const MeshView& view = *watch_.view();
  const std::optional<SiteIndex> site = view.mesh->find_site(site_name);
  if (!site) return nullptr;
  const bool pinned = site_name == creation.lobby.spec.pinned_site;
  const bool guest = is_guest_at(*site, creation.lobby, view);

  const Relay* winner = nullptr;
  std::pair<bool, double> best;
  for (const Relay* relay : view.site_relays[*site]) {
    const RelayCondition& condition = view.of(*relay);
    if (!condition.can_host(creation.lobby.spec.game) || creation.tried.contains(relay->id)) continue;
    if (is_shunned(*relay, creation.lobby, view) != ailing) continue;
    if (guest && (condition.load.no_guests || creation.refusals_abroad == kRefusalsTelling)) {
      creation.met_full = true;
      continue;
    }
    const bool full = !pinned && condition.load.room <= creation.refusals / kRefusalsTelling;
    const auto refusal = refusals_.find(relay->id);
    if (!pinned && (refusal != refusals_.end() || (full && creation.long_shots == kLongShotsMax))) {
      if (!creation.refusal && refusal != refusals_.end()) creation.refusal = refusal->second.reason;
      creation.met_full = true;
      continue;
    }
    if (!full && relay->name == creation.lobby.preferred_relay) return relay;
    const double room = (condition.load.room + 1.0) * share_of_cells(*relay, *view.cells);
    const std::pair rank(full, race_time(context_.random(), pinned ? relay->threads : room));
    if (winner == nullptr || rank < best) std::tie(winner, best) = std::pair(relay, rank);
  }
  if (winner != nullptr && best.first) ++creation.long_shots;
  creation.guest = guest;
  return winner;
}

/// A relay that is shunned founds only a match that no other may: one pinned to its site, or limited to such
/// sites.
const Relay* Creations::choose(Creation& creation) {
  for (const bool ailing : {false, true}) {
    if (const Relay* pinned = choose_at(creation.lobby.spec.pinned_site, creation, ailing)) return pinned;
  }
  for (const bool ailing : {false, true}) {
    for (const SiteLag& lag : creation.lobby.sites) {
      if (const Relay* relay = choose_at(lag.site, creation, ailing)) return relay;
      creation.spilled |= creation.met_full;
    }
    if (creation.met_full) break;
  }
  return nullptr;
}

void Creations::offer(Open::iterator entry) {
  const Creation& creation = entry->second;
  using enum Found::Patience;
  // A full relay whose matches come and go is always in some doubt. Waiting for that only makes a queue.
  const Duration age = context_.now - creation.started_at;
  const Found::Patience patience = age >= kWaitForRoom                                      ? kNone
                                   : 3 * (context_.now - creation.round_at) >= kWaitForRoom ? kForABurst
                                                                                            : kForAnyDoubt;
  context_.send(creation.founder, Found{entry->first, creation.lobby.spec, creation.lobby.record, patience,
                                        creation.guest, creation.lobby.entry_sites, creation.last_resort});
}

bool Creations::may_wait_for_room(const Creation& creation) const {
  return context_.now < creation.started_at + kWaitForRoom && is_unsettled(creation.lobby, *watch_.view());
}

void Creations::offer_to_next(Open::iterator entry) {
  Creation& creation = entry->second;
  const Instant now = context_.now;
  // A match that was born after its request's end would hold its room for nobody.
  const bool too_late = creation.met_full && now >= creation.started_at + kWaitForRoom + kFounderSilenceMax;
  if (const Relay* const founder = too_late ? nullptr : choose(creation)) {
    creation.founder = founder->id;
    creation.tried.insert(founder->id);
    creation.heard_at = now;
    creation.offer_at = now + watch_.patience_with(founder->id);
    offer(entry);
  } else if (creation.met_bound && !std::exchange(creation.last_resort, true)) {
    creation.founder = kNoRelay;
    creation.offer_at = now;
  } else if (creation.met_full && may_wait_for_room(creation)) {
    creation.founder = kNoRelay;
    creation.offer_at = now + kRefusalLife;
  } else if (creation.met_full) {
    refuse(entry);
  } else if (now < creation.started_at + kWaitForAnyone) {
    creation.founder = kNoRelay;
    creation.offer_at = now + kSecondLookPeriod;
  } else {
    const std::string& why = creation.last_excuse;
    finish(entry, reply::Unavailable{why.empty() ? "no relay with this game is up and taking matches" : why,
                                     kRetryAfter});
  }
}

/// Until its last round, it troubles only relays that offer room.
void Creations::start_over(Open::iterator entry) {
  Creation& creation = entry->second;
  creation.round_at = context_.now;
  creation.tried.clear();
  if (!may_wait_for_room(creation)) creation.long_shots = 0;
  if (creation.refusal) creation.earlier_refusal = *std::exchange(creation.refusal, {});
  creation.refusals = 0;
  creation.refusals_abroad = 0;
  offer_to_next(entry);
}

void Creations::on(RelayId from, const Founding& founding) {
  const auto entry = open_.find(founding.question);
  if (entry == open_.end() || entry->second.founder != from) return;
  Creation& creation = entry->second;
  creation.heard_at = context_.now;
  const auto excuse = [&] { return fmt::format("{}: {}", context_.name_of(from), founding.why); };
  switch (founding.state) {
    case Founding::State::kUnderWay:
      return;
    case Founding::State::kBorn:
      if (founding.whereabouts.seats.empty()) return;
      return finish(entry, issue_tickets(creation.lobby, founding.whereabouts, *watch_.view(), context_));
    case Founding::State::kRejected:
      return finish(entry, reply::Invalid{founding.why, true});
    case Founding::State::kNoRoom:
      note_no_room(creation, {.shortage = founding.shortage, .why = excuse()});
      break;
    case Founding::State::kUnable:
      creation.last_excuse = excuse();
      break;
  }
  creation.spilled = true;
  offer_to_next(entry);
}

void Creations::note_no_room(Creation& creation, const reply::Full& reason) {
  if (!creation.refusal) creation.refusal = reason;
  creation.met_full = true;
  const MeshView& view = *watch_.view();
  if (!creation.guest) {
    ++creation.refusals;
    refusals_[creation.founder] = {context_.now + kRefusalLife, reason};
  } else if (const Relay* const relay = view.mesh->find(creation.founder)) {
    // It may still have room for its own players. Its mates are as full, so the next try is further on.
    ++creation.refusals_abroad;
    creation.met_bound |= reason.shortage == Shortage::kDatagrams;
    for (const Relay* const mate : view.site_relays[relay->site]) creation.tried.insert(mate->id);
  }
}

void Creations::beat() {
  std::erase_if(refusals_, [&](const auto& entry) { return entry.second.until <= context_.now; });
  if (!started_ && watch_.has_tried_everyone() && !watch_.view_is_outdated()) {
    started_ = true;
    for (Held& held : std::exchange(held_, {})) start(std::move(held.request), std::move(held.then));
  }
  for (auto entry = open_.begin(); entry != open_.end();) tend(entry++);
}

void Creations::tend(Open::iterator entry) {
  Creation& creation = entry->second;
  const Instant now = context_.now;
  if (now >= creation.started_at + kRequestTimeout - 2s) {
    finish(entry, reply::Unavailable{"no relay founded the match in time", kRetryAfter});
  } else if (creation.founder == kNoRelay) {
    if (now >= creation.offer_at) start_over(entry);
  } else if (watch_.is_lost(creation.founder) || now >= creation.heard_at + kFounderSilenceMax) {
    // If it founded the match after all, nobody has the tickets, and the match expires.
    creation.spilled = true;
    offer_to_next(entry);
  } else if (now >= creation.offer_at) {
    const Duration patience = watch_.patience_with(creation.founder);
    if (now >= creation.heard_at + patience) watch_.check(creation.founder);
    creation.offer_at = now + patience;
    offer(entry);
  }
}

void Creations::finish(Open::iterator entry, Reply reply) {
  if (std::holds_alternative<reply::Created>(reply)) {
    ++context_.counters.matches_created;
    if (entry->second.spilled) ++context_.counters.matches_spilled;
  } else if (!std::holds_alternative<reply::Invalid>(reply)) {
    ++context_.counters.matches_refused;
  }
  open_.extract(entry).mapped().then(std::move(reply));
}

}  // namespace tw::control
