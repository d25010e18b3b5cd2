#include "control/admission/births.h"

#include <set>

#include "control/admission/lobby.h"
#include "mesh/cells.h"
#include "mesh/placement.h"

namespace tw::control {
namespace {

/// Enough to seat standbys across an ocean, after trying one that had just died.
constexpr Duration kBirthTimeMax = 4s;
/// Another relay would start from nothing, so a birth goes on while its state crosses the trunks fast enough
/// to be there by then. Its request is given up at 8 s.
constexpr Duration kSeedingTimeMax = 7500ms;
/// From the last part of the state, to seat its receivers and tell the homes.
constexpr Duration kSeatingTimeMax = 2s;
/// Smaller states cross a trunk by the dozen in a second.
constexpr std::size_t kLargeStateBytes = 256 << 10;
/// Of large states, for each thread. The second of the largest is in time even across an ocean, but no third.
constexpr double kUnsentBytesMax = 1.5 * std::size_t{TW_STATE_BYTES_MAX};
/// States that compress are gone by then. Behind others, an offer is better off with another relay's trunks.
constexpr Duration kWaitForTrunks = 1s;
/// Tickets wait until two homes know of the match, so that nobody can be told that there is no such match.
/// For their disks they wait only this long.
constexpr Duration kWaitForDisks = 1s;

/// An offer that waited through a pause of ours has gone elsewhere by now. If not, it will come again.
constexpr Duration kOfferLife = 300ms;

std::size_t count_sites(const Mesh& mesh, std::span<const RelayId> seats) {
  std::set<SiteIndex> sites;
  for (const RelayId seat : seats) {
    if (const Relay* const relay = mesh.find(seat)) sites.insert(relay->site);
  }
  return sites.size();
}

}  // namespace

bool Births::is_able_to_host(const Relay& relay, const MatchSpec& spec, const MatchId* match) const {
  const MeshView& view = *watch_.view();
  if (match != nullptr && view.of(relay).load.is_closed(relay.port_for(*match))) return false;
  return !relay.entry && view.of(relay).can_host(spec.game) && spec.allows(view.mesh->sites[relay.site].name);
}

std::size_t Births::sites_able_to_host(const MatchSpec& spec, const MatchId* match) const {
  return std::ranges::count_if(watch_.view()->site_relays, [&](const std::vector<const Relay*>& relays) {
    return std::ranges::any_of(relays,
                               [&](const Relay* relay) { return is_able_to_host(*relay, spec, match); });
  });
}

bool Births::is_as_large_as_can_be(const Whereabouts& group, const MatchSpec& spec) const {
  const Mesh& mesh = *watch_.view()->mesh;
  const std::size_t sites = sites_able_to_host(spec, &group.match);
  const std::size_t relays = std::ranges::count_if(
      mesh.relays, [&](const Relay& relay) { return is_able_to_host(relay, spec, &group.match); });
  return sites < group_size(mesh, spec) && count_sites(mesh, group.seats) >= seats_on(sites) &&
         group.seats.size() >= std::min({relays, kSeatsForFailover, group_size(mesh, spec)});
}

/// A relay that is alone may be the one that is cut off. It could neither save a result nor be replaced.
std::size_t Births::seats_needed(const MatchSpec& spec) const {
  return std::min<std::size_t>(2, group_size(*context_.mesh, spec));
}

std::optional<std::string> Births::excuse(const MatchSpec& spec) const {
  if (context_.draining) return "the relay is draining";
  if (context_.removed) return "the relay has been removed from the mesh file";
  if (context_.me().entry) return "the relay holds no seats";
  if (watch_.ports.closed().size() == context_.me().threads)
    return "the ports of the relay's threads are closed";
  if (answers_.size() >= kRememberedMax) return "the relay has just founded too many matches";
  if (!spec.allows(context_.mesh->sites[context_.me().site].name))
    return "the relay is not on an allowed site";
  if (!watch_.view()->of(watch_.view()->me()).can_host(spec.game))
    return "the relay does not have this version of the game";
  if (sites_able_to_host(spec) < seats_needed(spec)) return "no other site that has the game can be reached";
  return std::nullopt;
}

std::size_t Births::large_state_bytes(const MatchSpec& spec) const {
  const auto game = std::ranges::find(context_.games, spec.game, &Game::version);
  const std::size_t bytes = game != context_.games.end() ? (*game)->table().state_bytes : 0;
  return bytes >= kLargeStateBytes ? bytes : 0;
}

std::optional<Duration> Births::trunks_full_for() const {
  double unsent = 0;
  Instant oldest = context_.now;
  for (const auto& [match, birth] : under_way_) {
    if (birth.large_state_bytes == 0) continue;
    unsent += (1 - birth.seeded) * static_cast<double>(birth.large_state_bytes);
    oldest = std::min(oldest, birth.started_at);
  }
  return unsent > kUnsentBytesMax * context_.me().threads ? std::optional(context_.now - oldest)
                                                          : std::nullopt;
}

bool Births::is_sending_at_length() const {
  constexpr double kBarelyBegun = 0.25;
  return std::ranges::any_of(under_way_, [](const auto& entry) {
    return entry.second.large_state_bytes > 0 && entry.second.seeded > 0 &&
           entry.second.seeded < kBarelyBegun;
  });
}

/// One whose homes we can reach, and could save its result. The slots are tried in turn, from that of a
/// random id.
std::optional<MatchId> Births::draw_id() {
  MatchId match;
  context_.random.fill(match.bytes);
  const auto is_up = [&](RelayId home) { return !watch_.is_lost(home); };
  const auto can_save = [&](RelayId home) { return is_up(home) && context_.disks.has_room(home); };
  for (std::size_t step = 0; step < kSlotCount; ++step) {
    const auto slot = static_cast<Slot>((slot_of(match) + step) % kSlotCount);
    const auto savers = std::ranges::count_if(context_.homes.of(slot), can_save);
    if (std::cmp_less(savers, context_.homes.copies_needed())) continue;
    if (context_.custody.is_covered(slot, is_up)) return in_slot(match, slot);
  }
  return std::nullopt;
}

/// In the thread's own cell, unless a port is closed there and in another of its cells none is.
MatchId Births::for_port(MatchId match, PortIndex port) {
  const MeshView& view = *watch_.view();
  const auto has_a_closed_port = [&](const Cell* cell) {
    return std::ranges::any_of(cell->relays, [&](const Relay* relay) {
      return view.of(*relay).load.is_closed(cell->thread_at(*relay).port);
    });
  };
  const Cell* const cell = std::ranges::min(view.cells->of({context_.self, port}), {}, has_a_closed_port);
  match.bytes.back() = cell->draw_lane(context_.random());
  return match;
}

Capacity::Verdict Births::admit(const Found& found, bool pinned) {
  if (!found.guest) return capacity_.admit(found.spec, pinned);
  guests_.keep_only([&](const MatchId& match) {
    return under_way_.contains(match) || leads_.whereabouts_of(match) != nullptr;
  });
  return capacity_.admit(found.spec, pinned, guests_.ports_for(found.entry_sites, context_.me()),
                         found.last_resort);
}

void Births::on(RelayId from, Found found, Instant arrival) {
  if (context_.now >= arrival + kOfferLife) return;
  const Offer offer{from, found.question};
  if (const auto known = answers_.find(offer); known != answers_.end())
    return context_.send(from, known->second);

  Founding answer{.question = found.question};
  if (watch_.is_learning_its_cells()) return context_.send(from, answer);
  std::optional<std::string> why = excuse(found.spec);
  const std::optional<MatchId> id = why ? std::nullopt : draw_id();
  if (!id) {
    // Just started, it has yet to hear from the others. The offer will come again.
    if (watch_.has_tried_everyone() || context_.draining) answer.state = Founding::State::kUnable;
    answer.why = why.value_or("too few of the relays that keep results can be reached and have room");
    return context_.send(from, answer);
  }
  const bool pinned = found.spec.pinned_site == context_.mesh->sites[context_.me().site].name;
  const std::size_t large_bytes = large_state_bytes(found.spec);
  if (const auto full_for = large_bytes > 0 && !pinned ? trunks_full_for() : std::nullopt) {
    if (*full_for >= kWaitForTrunks || is_sending_at_length()) answer.state = Founding::State::kUnable;
    answer.why = "the relay is sending the large states of other new matches";
    return context_.send(from, answer);
  }
  const auto [port, soon, burst, shortage, barred] = admit(found, pinned);
  if (!port) {
    // An offer that is left under way comes again.
    using enum Found::Patience;
    if (soon && found.patience >= (burst ? kForABurst : kForAnyDoubt)) return context_.send(from, answer);
    answer.state = Founding::State::kNoRoom;
    answer.shortage = shortage;
    answer.why = barred ? "its threads take no more matches, or entry relays, of other regions"
                        : capacity_.explain(shortage, found.spec);
    return context_.send(from, answer);
  }
  const MatchId match =
      context_.custody.sealed_if_unsure(recording::marked(for_port(*id, *port), found.record));
  capacity_.founded(match, found.spec);
  under_way_.emplace(match, Birth{offer,
                                  *port,
                                  {.game = found.spec.game, .allowed_sites = found.spec.allowed_sites},
                                  context_.now,
                                  large_bytes});
  if (found.guest) guests_.add(match, std::move(found.entry_sites));
  answers_.emplace(offer, answer);
  forget_at_.emplace_back(context_.now + kRequestTimeout, offer);
  found.spec.format = context_.mesh->format;
  found.spec.ways_back = listed_fallbacks(match, *watch_.view());
  context_.host.order(*port, order::Found{match, std::move(found.spec)});
  context_.send(from, answer);
}

void Births::on(const report::Stillborn& stillborn) {
  const auto state = stillborn.by_game ? Founding::State::kRejected : Founding::State::kUnable;
  capacity_.ended(stillborn.match);
  conclude(stillborn.match, {.state = state, .why = stillborn.why});
}

void Births::on(const report::Seeding& seeding) {
  const auto found = under_way_.find(seeding.match);
  if (found == under_way_.end()) return;
  Birth& birth = found->second;
  birth.seeded = seeding.share;
  if (context_.now - birth.started_at <= seeding.share * kSeedingTimeMax)
    birth.seeding_until = std::min(context_.now + kSeatingTimeMax, birth.started_at + kSeedingTimeMax);
}

void Births::on(const report::NotLeading& gone) {
  conclude(gone.match, {.state = Founding::State::kUnable, .why = "the match moved as it was born"});
}

/// Its game has ended it, or has broken, before its standbys were seated. It needs none now, and on another
/// site it would only do the same.
void Births::saved(const MatchId& match) {
  capacity_.ended(match);
  if (const Whereabouts* const whereabouts = leads_.whereabouts_of(match))
    conclude(match, {.state = Founding::State::kBorn, .whereabouts = *whereabouts});
}

void Births::review(const MatchId& match) {
  const auto found = under_way_.find(match);
  if (found == under_way_.end()) return;
  const Birth& birth = found->second;
  const Duration age = context_.now - birth.started_at;
  const bool overdue = age >= kBirthTimeMax && context_.now >= birth.seeding_until;

  const Whereabouts* const whereabouts = leads_.whereabouts_of(match);
  const bool seated =
      whereabouts != nullptr && count_sites(*context_.mesh, whereabouts->seats) >= seats_needed(birth.needs);
  if (seated && (age >= kWaitForDisks ? leads_.is_known(match) : leads_.is_noted(match))) {
    if (whereabouts->whole || overdue || is_as_large_as_can_be(*whereabouts, birth.needs))
      conclude(match, {.state = Founding::State::kBorn, .whereabouts = *whereabouts});
  } else if (overdue) {
    // Nobody will get its tickets, so this is what would become of it in a minute.
    context_.host.order(birth.port, order::End{match, EndReason::kExpired});
    conclude(match, {.state = Founding::State::kUnable,
                     .why = seated ? "too few of the match's homes answer" : "no standby could be seated"});
  }
}

void Births::conclude(MatchId match, Founding answer) {
  const auto birth = under_way_.extract(match);
  if (birth.empty()) return;
  const Offer& offer = birth.mapped().offer;
  answer.question = offer.second;
  context_.send(offer.first, answer);
  if (const auto known = answers_.find(offer); known != answers_.end()) known->second = std::move(answer);
}

void Births::beat() {
  for (auto birth = under_way_.begin(); birth != under_way_.end();) review((birth++)->first);
  for (; !forget_at_.empty() && forget_at_.front().first <= context_.now; forget_at_.pop_front()) {
    answers_.erase(forget_at_.front().second);
  }
}

}  // namespace tw::control
