#include "lab/mock_mesh/mock_shards.h"

#include "base/check.h"
#include "lab/mock_mesh/mock_mesh.h"
#include "mesh/placement.h"
#include "mesh/regions.h"

namespace tw::lab {
namespace {

constexpr Duration kLease = 200ms;
constexpr Duration kPlacingPeriod = 500ms;
constexpr Duration kFinishedPeriod = 1s;
constexpr double kIdleBusy = 0.02;
/// Of a match's cost.
constexpr double kPlayersShare = 0.8;
/// What a match's packets cost at most. The rest is its game's.
constexpr double kPacketsMax = 0.003;

bool is_far(const MatchSpec& spec, const MeshView& view) {
  const std::optional<SiteIndex> best =
      spec.sites.empty() ? std::nullopt : view.mesh->find_site(spec.sites.front().site);
  return best && view.rtt_ms(*best, view.me().site) > kRegionDiameterMs;
}

}  // namespace

MatchResult MockShards::result_of(const MatchId& match, MatchDate ended) {
  return {.match = match, .reason = EndReason::kEndedByBackend, .outcome = to_string(match), .ended = ended};
}

MatchDate MockShards::date_at(RelayId relay) const {
  return dates_results ? relays_.at(relay).wall_clock.date_at(world_.now()) : MatchDate{};
}

void MockShards::obey(RelayId relay, PortIndex port, const Order& order) {
  const auto led = [&](const MatchId& id) {
    const auto found = matches_.find(id);
    return found != matches_.end() && found->second.authority() == relay ? &found->second : nullptr;
  };
  std::visit(Overloaded{
                 [&](const order::UseView& use) {
                   relays_[relay].view = use.view;
                   relays_[relay].wall_clock = use.wall_clock;
                 },
                 [&](const order::UseGames&) {},
                 [&](const order::Obey&) {},
                 [&](const order::ProbeLink&) {},
                 [&](const order::LimitMemory&) {},
                 [&](const order::SeatCopy&) {},
                 [&](const order::Found& birth) { found(relay, port, birth); },
                 [&](const order::End& end) {
                   Match* const match = led(end.match);
                   if (match != nullptr && !std::exchange(match->whereabouts.ending, true))
                     match->reported_at = kLongAgo;
                 },
                 [&](const order::Saved& done) {
                   saved_.insert(done.match);
                   if (led(done.match) != nullptr) matches_.erase(done.match);
                 },
                 [&](const order::Sighting& sighting) { sightings_.push_back(sighting); },
                 [&](const order::Drain&) { relays_[relay].draining = true; },
                 [&](const order::Describe& describe) {
                   report::Details details{describe.request};
                   if (const Match* match = led(describe.match))
                     details.live = {match->whereabouts, match->spec.reference};
                   world_.report(relay, port, std::move(details));
                 },
             },
             order);
}

void MockShards::found(RelayId relay, PortIndex port, const order::Found& order) {
  TW_CHECK(relays_.at(relay).view->me().port_for(order.match) == port);
  if (!order.spec.setup.blob.empty())
    return world_.report(relay, port, report::Stillborn{order.match, "no such map", true});
  const Instant now = world_.now();
  const auto [entry, fresh] = matches_.try_emplace(
      order.match, Match{order.spec, {order.match, Epoch{1}, 0, {relay}}, now, now, now, now + loading_time});
  TW_CHECK(fresh);
  entry->second.far = is_far(order.spec, *relays_.at(relay).view);
  tell(entry->second, report::Leading{entry->second.whereabouts});
}

void MockShards::crash(RelayId relay) {
  relays_[relay] = {};
  for (auto& [id, match] : matches_) std::ranges::replace(match.whereabouts.seats, relay, kNoRelay);
}

Instant MockShards::run() {
  for (auto entry = matches_.begin(); entry != matches_.end();) {
    entry = tend(entry->second) ? std::next(entry) : matches_.erase(entry);
  }
  report_loads();
  return world_.now() + report::kLoadPeriod;
}

bool MockShards::tend(Match& match) {
  Whereabouts& whereabouts = match.whereabouts;
  const std::vector<RelayId>& seats = whereabouts.seats;
  const Instant now = world_.now();
  if (2 * static_cast<std::size_t>(std::ranges::count(seats, kNoRelay)) >= seats.size()) return false;

  const auto has_majority = [&](RelayId leader) {
    const auto follows = [&](RelayId seat) { return seat != kNoRelay && world_.in_touch(leader, seat); };
    return leader != kNoRelay &&
           2 * static_cast<std::size_t>(std::ranges::count_if(seats, follows)) > seats.size();
  };
  if (!has_majority(match.authority())) {
    const auto heir = std::ranges::find_if(seats, has_majority);
    if (heir == seats.end() || now < match.led_at + kLease) return true;
    ++match.takeovers;
    lead(match, *heir);
  }
  match.led_at = now;

  const auto before = std::tuple(whereabouts.epoch, seats, whereabouts.whole);
  place(match);
  if (before != std::tie(whereabouts.epoch, seats, whereabouts.whole)) {
    ++whereabouts.revision;
    match.reported_at = kLongAgo;
  }
  if (now >= match.reported_at + (whereabouts.ending ? kFinishedPeriod : report::kRefreshPeriod)) {
    const bool changed = std::exchange(match.reported_at, now) == kLongAgo;
    tell(match, report::Leading{whereabouts, !changed});
    if (whereabouts.ending && !match.ended) match.ended = date_at(match.authority());
    if (match.ended) tell(match, report::Finished{result_of(whereabouts.match, *match.ended)});
  }
  return true;
}

void MockShards::lead(Match& match, RelayId successor) {
  std::vector<RelayId>& seats = match.whereabouts.seats;
  if (match.authority() != kNoRelay) tell(match, report::NotLeading{match.whereabouts.match});
  std::iter_swap(seats.begin(), std::ranges::find(seats, successor));
  ++match.whereabouts.epoch;
  match.moved_at = world_.now();
  match.was_sent_here = false;
  if (const auto& view = relays_.at(successor).view) match.far = is_far(match.spec, *view);
  match.reported_at = kLongAgo;
}

/// One change at a time: a new seat, a handoff, or a seat let go.
void MockShards::place(Match& match) {
  std::vector<RelayId>& seats = match.whereabouts.seats;
  const RelayId leader = match.authority();
  Host& host = relays_.at(leader);
  const std::size_t wanted = host.view->mesh->group_size() - 1;
  const auto willing = [&](RelayId id) {
    return id != kNoRelay && world_.in_touch(leader, id) && !relays_.at(id).draining;
  };
  std::vector<RelayId> standbys;
  std::copy_if(seats.begin() + 1, seats.end(), std::back_inserter(standbys), willing);
  match.whereabouts.whole = standbys.size() >= wanted;
  const bool due = world_.now() >= match.placed_at + kPlacingPeriod;
  if (seats.size() == wanted + 1 && match.whereabouts.whole && !due && !host.draining) return;
  if (due) match.placed_at = world_.now();

  const std::size_t seated = seats.size();
  const auto placing = [&] {
    const bool lost_a_seat = !std::all_of(seats.begin() + 1, seats.end(), willing);
    Placing where{*host.view,  match.whereabouts.match,
                  match.spec,  standbys,
                  {},          world_.now(),
                  lost_a_seat, &host.recruits[host.view->me().port_for(match.whereabouts.match)]};
    where.tenure = world_.now() - match.moved_at;
    where.was_sent_here = match.was_sent_here;
    return where;
  };
  const auto seat = [&](std::optional<RelayId> id) {
    if (!id || !willing(*id)) return false;
    if (std::ranges::count(standbys, *id) == 0) standbys.push_back(*id);
    if (std::ranges::count(seats, *id) == 0) seats.push_back(*id);
    return true;
  };
  std::optional<RelayId> successor;
  if (host.draining && !standbys.empty()) {
    successor = rank_standbys(placing()).front();
  } else if (standbys.size() < wanted) {
    seat(choose_standby(placing()));
  } else if (standbys.size() == wanted) {
    successor = better_authority(placing());
    if (!successor) seat(better_standby(placing()));
  }
  if (seat(successor)) {
    ++match.handoffs;
    lead(match, *successor);
    match.was_sent_here = true;
    return;
  }

  std::vector<RelayId> kept = rank_standbys(placing());
  kept.resize(std::min(kept.size(), wanted));
  kept.insert(kept.begin(), leader);
  // A lost seat counts until it is replaced, but a draining one goes anyway.
  for (const RelayId id : seats) {
    if (kept.size() <= wanted && !willing(id) && id != leader && (id == kNoRelay || !relays_.at(id).draining))
      kept.push_back(id);
  }
  // As in a real group, the order of succession changes only with the seats, or to relieve an heir.
  const bool reorder = due && !standbys.empty() && heir_is_overbooked(placing(), standbys.front());
  if (reorder || seats.size() != seated || !std::ranges::is_permutation(kept, seats)) seats = std::move(kept);
  match.whereabouts.whole = standbys.size() >= wanted;
}

void MockShards::tell(const Match& match, Report report) {
  const PortIndex port = relays_.at(match.authority()).view->me().port_for(match.whereabouts.match);
  world_.report(match.authority(), port, std::move(report));
}

double MockShards::count_seat(const Match& match, std::size_t rank, report::Load& load) const {
  const bool joined = world_.now() >= match.joined_at;
  const double players = std::min(kPlayersShare * match_cost, kPacketsMax) * (rank == 0 ? 1 : 0.1);
  const auto dearer = game_factors.find(match.spec.game);
  const double full = (rank == 0 ? match_cost : standby_cost) *
                      (dearer != game_factors.end() ? dearer->second : 1) * (match.far ? far_factor : 1);
  const double cost = joined ? full : full - players - (rank == 0 ? 0.7 * (full - players) : 0);

  ++(rank == 0 ? load.leading : load.standing_by);
  report::GameLoad& game = load.of(match.spec.game);
  report::GameLoad::Role& role = rank == 0 ? game.leading : game.standing_by;
  const double size = report::GameLoad::size_of(match.spec.setup.players.size());
  role.size += size;
  role.timed += size;
  role.joined += joined ? size : 0;
  role.time += joined ? cost - players : cost;
  if (rank == 1) game.heir_to[match.authority()] += size;
  load.link_share += joined ? match_link_share * (rank == 0 ? 1 : 0.1) : 0;
  return cost;
}

void MockShards::report_loads() {
  std::unordered_map<RelayId, std::vector<report::Load>> loads;
  for (const auto& [id, host] : relays_) {
    if (host.view) loads[id].resize(host.view->me().threads, {.busy = kIdleBusy});
  }
  for (const auto& [id, match] : matches_) {
    for (std::size_t rank = 0; rank < match.whereabouts.seats.size(); ++rank) {
      const auto lanes = loads.find(match.whereabouts.seats[rank]);
      if (lanes == loads.end()) continue;
      report::Load& load = lanes->second[id.lane() % lanes->second.size()];
      load.busy += count_seat(match, rank, load);
    }
  }
  for (const Relay& relay : world_.mesh().relays) {
    double demand = 0;
    PortIndex port = 0;
    for (report::Load& load : loads[relay.id]) {
      demand += load.busy / relay.threads;
      load.busy = std::min(1.0, load.busy);
      if (meddle) meddle(relay.id, load);
      relays_[relay.id].load = load;
      world_.report(relay.id, ++port, std::move(load));
    }
    relays_[relay.id].demand = demand;
  }
}

}  // namespace tw::lab
