#include "control/parts.h"

#include "control/peers/drain_wait.h"

namespace tw::control {
namespace {

constexpr Duration kViewPeriod = 250ms;
/// For second copies of a drain's last pieces: enough to give up on one home and be answered by the next.
constexpr Duration kLastPiecesWaitMax = 3s;

}  // namespace

Instant Parts::run() {
  if (context.now >= beat_at_) {
    // On a grid, so that periods which are multiples of the beat are kept. Never a burst of missed beats.
    beat_at_ += kBeat * ((context.now - beat_at_) / kBeat + 1);
    beat();
  }
  while (!context.to_self.empty()) {
    Message message = std::move(context.to_self.front());
    context.to_self.pop_front();
    deliver(context.self, message, context.now);
  }
  context.trunks.flush(context.now);
  context.host.flush();
  return beat_at_;
}

void Parts::follow_directory() {
  directory.beat();
  if (!directory.dismissal().empty()) {
    drain();
    drained |= directory.is_shut_out() && saver_.unsaved() == 0;
  }
  if (std::shared_ptr<const Mesh> mesh = directory.take_mesh()) return reload(std::move(mesh), context.games);
  if (!directory.has_news()) return;
  std::shared_ptr<const Mesh> mesh = directory.with_members(context.mesh);
  if (mesh->sites != context.mesh->sites) return reload(std::move(mesh), context.games);
  context.mesh = std::move(mesh);
  context.trunks.set_mesh(context.mesh);
  watch.relays_changed();
  publish();
  capacity_.mesh_changed();
}

RelayLoad Parts::own_load() {
  if (is_joined(context.self) && self_check_.is_due(context.now)) {
    self_check_.review({capacity_.reports(), saver_.unsaved(), context.counters.results_saved,
                        recorder.figures.pieces_short, capacity_.seat_memory().value_or(0)},
                       context.now);
  }
  RelayLoad load = capacity_.load();
  load.complaints = self_check_.complaints();
  return load;
}

void Parts::beat() {
  follow_directory();
  capacity_.report_quiet_ports(watch.ports);
  watch.set_own(own_load(), capacity_.costs(), capacity_.standbys(), capacity_.stalls());
  watch.beat();
  if (format_line.review() || watch.mesh_is_outdated()) reload(context.mesh, context.games);
  const bool relays_changed = watch.view_is_outdated();
  if (relays_changed || context.now >= published_at_ + kViewPeriod) publish();
  if (relays_changed) leads_.remind_stand_ins();
  if (context.mesh_is_partial && directory.is_complete()) {
    context.mesh_is_partial = false;
    publish();
  }
  if (!ready && !context.mesh_is_partial && watch.has_tried_everyone() && builds.is_ready()) {
    const std::vector<RelayCondition>& relays = watch.view()->relays;
    ready = relays.size() == 1 || std::ranges::count(relays, true, &RelayCondition::up) > 1;
  }
  creations_.beat();
  keyed_creations_.beat();
  births_.beat();
  leads_.beat();
  saver_.beat();
  seat_copies_.beat();
  backend_orders_.beat();
  player_searches_.beat();
  inquiries_.beat();
  inspections_.beat();
  repair_.beat();
  taker_.beat();
  if (upkeep_.review_calendar()) publish();
  upkeep_.beat();
  if (std::optional<Lineage> lineage = context.custody.review()) context.host.remember(std::move(*lineage));
  tidying_.beat();
  home_.beat();
  tails_.beat();
  silent_matches_.beat();
  endings_feed_.beat();
  feed_readers_.beat();
  builds.beat();
  recorder.beat();
  if (context.draining && !drained) review_drain();
}

void Parts::publish() {
  published_at_ = context.now;
  watch.publish(capacity_.shedding());
  WallClock wall_clock = context.calendar.wall_clock(context.now);
  if (!wall_clock.offset_ms) wall_clock.offset_ms = first_wall_clock_.offset_ms;
  order_all(order::UseView{watch.view(), wall_clock});
}

void Parts::set_memory(const Memory& memory) {
  capacity_.set_memory(memory);
  order_all(capacity_.memory_limit());
}

void Parts::order_all(const Order& order) {
  for (unsigned port = 1; port <= context.me().threads; ++port)
    context.host.order(static_cast<PortIndex>(port), order);
}

void Parts::reload(std::shared_ptr<const Mesh> mesh, GameList games) {
  const std::uint64_t old_layout = context.homes.layout();
  context.take_mesh(watch.as_run(directory.with_members(std::move(mesh))));
  context.games = builds.with_needed(std::move(games));
  context.homes = Homes(*context.mesh);
  context.custody.take_up(*context.mesh);
  context.trunks.set_mesh(context.mesh);
  watch.mesh_changed();
  upkeep_.mesh_changed();
  order_all(order::UseGames{context.games});
  publish();
  capacity_.mesh_changed();
  if (context.homes.layout() == old_layout) return repair_.forget_removed();
  leads_.mesh_changed();
  recorder.mender.homes_changed();
  context.rehoming = recorder.mender.is_rehoming();
  archive_.mesh_changed();
  repair_.start_over();
  if (context.handing_over) hand_over_.start_over();
  endings_feed_.homes_changed();
  inquiries_.mesh_changed();
}

void Parts::drain(request::Drain wish) {
  drain_order_.gives_up_seats |= wish.give_up_seats;
  if (std::exchange(context.draining, true)) return order_all(drain_order_);
  drain_announced_at_ = drain_began_at_ = context.now;
  watch.announce_drain();
  publish();
  order_all(drain_order_);
}

/// Our seats may be waiting for the restart of a relay that leaves before us, whose own have nowhere else to
/// go.
void Parts::review_relief() {
  const MeshView& view = *watch.view();
  const auto is_ahead = [&](const Relay& relay) {
    return view.of(relay).up && view.drain_order(relay.id) < view.drain_order(context.self);
  };
  const bool relieves = !capacity_.is_empty(kLongAgo) && std::ranges::any_of(view.mesh->relays, is_ahead);
  if (relieves == drain_order_.relieves) return;
  drain_order_.relieves = relieves;
  drain_began_at_ = context.now;
  order_all(drain_order_);
}

bool Parts::has_emptied() {
  if (!capacity_.is_empty(drain_began_at_) || !births_.idle() || leads_.is_last_way_back()) return false;
  if (hand_over_.waits_for_joined(drain_announced_at_)) return false;
  emptied_at_ = std::min(emptied_at_, context.now);
  const auto owes_a_show = [](const report::Load& load) { return load.counters.spectating.spools_owed > 0; };
  const bool placing =
      !context.handing_over && !recorder.outbox.empty() && context.now < emptied_at_ + kLastPiecesWaitMax;
  return !placing && std::ranges::none_of(capacity_.reports(), owes_a_show);
}

void Parts::note_stuck_drain() {
  const MeshView& view = *watch.view();
  const auto is_another_way_in = [&](const Relay& relay) {
    return relay.entry && relay.id != context.self && view.of(relay).well();
  };
  const auto is_stuck = [&](const report::Load& load) {
    return (load.stranded > 0 && !drain_order_.gives_up_seats) ||
           (load.last_ways_in > 0 && std::ranges::none_of(view.mesh->relays, is_another_way_in));
  };
  if (said_stuck_ || std::ranges::none_of(capacity_.reports(), is_stuck)) return;
  said_stuck_ = true;
  context.host.log(ControlHost::Severity::kWarning, "drain_waits for=\"" + drain_waits_for(status()) + '"');
}

void Parts::review_drain() {
  note_stuck_drain();
  review_relief();
  const bool emptied = has_emptied();
  mesh_stop_.beat(emptied);
  const MeshStop::Verdict stop = mesh_stop_.verdict();
  const bool held_up = !emptied || stop == MeshStop::Verdict::kAsking;
  if (held_up) drain_proof_.suspend();
  if (held_up || !drain_proof_.beat(stop)) return watch.set_drain_end(DrainEnd::kNone);
  const bool well = drain_debt().empty() && directory.dismissal().empty();
  if (!is_joined(context.self)) watch.set_drain_end(well ? DrainEnd::kDone : DrainEnd::kFailed);
  if (mesh_stop_.is_witness()) return;
  drained |= (creations_.idle() && keyed_creations_.idle() && inquiries_.idle()) ||
             context.now >= emptied_at_ + kDrainGrace;
  if (drained) directory.say_farewell(well);
}

std::string Parts::drain_debt() const {
  if (!context.draining || mesh_stop_.verdict() == MeshStop::Verdict::kCertain) return drain_proof_.debt();
  if (!drained && leads_.is_last_way_back())
    return "the end of the matches whose tickets name no other relay that is left";
  if (hand_over_.waits_for_joined(drain_announced_at_))
    return "the end of the matches on joined relays, or the return of a listed one";
  if (mesh_stop_.strands_joined()) return "a listed relay to save the results of the matches on joined ones";
  return drain_proof_.debt();
}

reply::Status Parts::status() const {
  reply::Status status{.self = context.seats_of({{context.self}}).front(),
                       .now = context.now,
                       .uptime = context.now - started_at_,
                       .ready = ready && !context.removed,
                       .draining = context.draining,
                       .drained = drained,
                       .ailment = watch.view()->of(watch.view()->me()).load.symptoms.ailment,
                       .caught_up = repair_.is_caught_up() && recorder.mender.is_caught_up(),
                       .results_unsaved = saver_.unsaved(),
                       .store_trouble = context.store_trouble(),
                       .shards = capacity_.reports(),
                       .counters = context.counters};
  std::set<RelayId> awaited = recorder.mender.awaited();
  std::ranges::copy(repair_.awaited(), std::inserter(awaited, awaited.end()));
  for (const RelayId relay : awaited) status.awaited.emplace_back(context.name_of(relay));
  std::ranges::copy(context.custody.stranded_without(), std::back_inserter(status.awaited));
  status.seat_memory_bytes = capacity_.seat_memory().value_or(0);
  for (const PortIndex port : watch.ports.closed())
    status.closed_ports.push_back(static_cast<std::uint16_t>(context.me().trunk_address.port + port));
  status.recordings = recorder.figures;
  status.drain_debt = drain_debt();
  status.dismissal = directory.dismissal();
  status.departed = directory.departed();
  for (const auto& [id, name] : directory.last_departed()) status.last_departed.push_back({id, name});
  upkeep_.describe(status);
  for (const RelayId relay : keepers_of(context.homes)) status.keepers.emplace_back(context.name_of(relay));
  status.counters.trunk_bytes_out = context.trunks.bytes_sent();
  for (const auto& game : context.games) status.games.emplace_back(game->table().name);
  const MeshView& view = *watch.view();
  for (const Relay& relay : view.mesh->relays) {
    const RelayCondition& condition = view.of(relay);
    status.peers.push_back({.seat = {relay.id, relay.name, view.mesh->sites[relay.site].label()},
                            .up = condition.up,
                            .draining = condition.draining,
                            .same_mesh = watch.shares_layout(relay.id),
                            .rtt = condition.rtt,
                            .leading = condition.load.leading,
                            .standing_by = condition.load.standing_by,
                            .busy = condition.load.busy_permille / 1000.0,
                            .room = condition.load.room,
                            .spare_millicores = condition.load.spare_millicores(),
                            .mismatch = directory.rotation().lacks_secret(relay.id, context.now)
                                            ? "it lacks the new secret"
                                            : foreign_versions.mismatch_of(relay),
                            .threads = relay.threads,
                            .drained = condition.drain_end == DrainEnd::kDone,
                            .lacking_a_seat = condition.load.lacking_a_seat,
                            .has_closed_port = !condition.load.closed_ports.empty(),
                            .ailment = condition.load.symptoms.ailment,
                            .complaints = condition.load.complaints});
  }
  for (std::size_t site = 0; site < view.site_relays.size(); ++site)
    status.scales.emplace(view.mesh->sites[site].label(), scale_of(view, static_cast<SiteIndex>(site)));
  return status;
}

}  // namespace tw::control
