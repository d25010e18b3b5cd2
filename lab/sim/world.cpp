#include "lab/sim/world.h"

#include <bit>

#include "lab/sim/fixture.h"
#include "lab/sim/narration.h"
#include "lab/sim/subscriber.h"
#include "protocol/down.h"

namespace tw::sim {
namespace {

constexpr std::uint16_t kBasePort = 7000;
constexpr Duration kLookPeriod = 20ms;
constexpr Duration kSavingMax = 20s;
/// Once all has healed and every result is saved.
constexpr Duration kDrainMax = 20s;
/// A seat of a match that is lost may have to wait this long to be sure of that.
constexpr Duration kOrphanWait = 5min;
constexpr Duration kLeaseMax = 2s;
constexpr std::size_t kEarlyAppendsMax = 64;

std::shared_ptr<const Mesh> mesh_of(const Layout& layout, const Secret& secret) {
  Mesh mesh{.secret = secret, .seats = layout.seats, .readable = layout.reads};
  for (const Layout::Site& site : layout.sites) {
    const std::string name(1, static_cast<char>('a' + mesh.sites.size()));
    for (int i = 1; i <= site.relays; ++i) {
      const auto node = static_cast<Node>(mesh.relays.size());
      mesh.relays.push_back({static_cast<RelayId>(node + 1), name + std::to_string(i),
                             static_cast<SiteIndex>(mesh.sites.size()), site.threads,
                             address_of(node, 0, kBasePort), address_of(node, 1, kBasePort),
                             i > site.relays - site.entries});
    }
    mesh.sites.push_back({name, site.relays > site.entries});
  }
  for (const Layout::Site& site : layout.sites) {
    const auto index = static_cast<SiteIndex>(&site - layout.sites.data());
    for (int i = 1; i <= site.joined; ++i) {
      const auto node = static_cast<Node>(mesh.relays.size());
      mesh.relays.push_back({joined_id(RelayId{node + 1U}, scatter(node)),
                             mesh.sites[index].name + std::to_string(site.relays + i), index, site.threads,
                             address_of(node, 0, kBasePort), address_of(node, 1, kBasePort)});
    }
  }
  return std::make_shared<const Mesh>(std::move(mesh));
}

}  // namespace

Tally& Tally::operator+=(const Tally& other) {
  using Counts = std::array<std::uint64_t, sizeof(Tally) / sizeof(std::uint64_t)>;
  auto sums = std::bit_cast<Counts>(*this);
  std::ranges::transform(sums, std::bit_cast<Counts>(other), sums.begin(), std::plus{});
  return *this = std::bit_cast<Tally>(sums);
}

World::World(Layout mesh_layout, std::uint64_t seed, std::ostream* trace)
    : layout(std::move(mesh_layout)),
      timeline(trace),
      dice(seed),
      network(timeline, dice.next()),
      game(layout.game ? layout.game : make_witness_game(layout.rules)),
      mesh(mesh_of(layout, draw_secret(dice))),
      wiretap_(mesh, *this) {
  network.on_send = [this](const Datagram& datagram) { wiretap_.sent(datagram, timeline.now()); };
  for (std::size_t index = 0; index < mesh->relays.size(); ++index) {
    const auto node = static_cast<Node>(index);
    auto machine = std::make_unique<Machine>(Machine::Surroundings{timeline,
                                                                   network,
                                                                   *this,
                                                                   mesh,
                                                                   {game},
                                                                   layout.egress_bytes_per_s,
                                                                   layout.trunks_apart,
                                                                   layout.datagrams_per_s},
                                             node, dice.next());
    machine->clock.offset = dice.between({}, 1000h);
    machine->clock.drift_ppm =
        static_cast<std::int64_t>(dice.below(2 * layout.drift_ppm_max + 1)) - layout.drift_ppm_max;
    network.attach(*machine, links_from(place_of(node), layout.backbone));
    machines.push_back(std::move(machine));
    if (!is_joined(mesh->relays[node].id)) machines.back()->start();
  }
}

World::~World() = default;

std::vector<lab::Link> World::links_from(const Place& place, const lab::Link& added) const {
  std::vector<lab::Link> links(machines.size(), added);
  for (const auto& machine : machines)
    links[machine->node()].delay += place.round_trip_to(place_of(machine->node())) / 2;
  return links;
}

Fixture& World::host(MatchPlan plan) {
  return *fixtures.emplace_back(std::make_unique<Fixture>(*this, std::move(plan)));
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant end = timeline.now() + limit;
  while (!done() && timeline.now() < end) run_for(kLookPeriod);
  return done();
}

void World::begin_fault(const std::string& what, Duration span, std::function<void()> undo) {
  const Instant now = timeline.now();
  timeline.note("FAULT {}, {}", what, span == kForGood ? "for good" : fmt::format("for {} ms", to_ms(span)));
  ++tally.faults;
  lone_fault_since_ = faults_in_force_++ == 0 ? std::optional(now) : std::nullopt;
  Fault& fault = faults_.emplace_back(Fault{what, span == kForGood, std::move(undo)});
  if (!fault.lasting) timeline.after(span, [this, &fault] { end_fault(fault); });
}

void World::end_fault(Fault& fault) {
  if (!fault.undo) return;
  timeline.note("ENDED {}", fault.what);
  --faults_in_force_;
  std::exchange(fault.undo, nullptr)();
}

void World::heal() {
  for (Fault& fault : faults_) end_fault(fault);
  // Pauses overlap, so no one of them has this as its undoing.
  for (const auto& machine : machines) machine->resume();
}

bool World::has_passing_faults() const {
  return std::ranges::any_of(faults_, [](const Fault& fault) { return fault.undo && !fault.lasting; });
}

void World::distrust_lease(Node relay, Duration span) {
  Instant& from = lease_trusted_from_[relay];
  from = std::max(from, timeline.now() + span + kLeaseMax);
}

void World::expect_refusals(const std::shared_ptr<const Mesh>& smaller) {
  wiretap_.forget_trunks(smaller);
  for (const auto& machine : machines) {
    if (smaller->find(machine->relay().id) != nullptr) continue;
    dropped |= 1U << machine->node();
  }
}

Auditor::Post World::post_of(Node relay) const {
  const auto distrusted = lease_trusted_from_.find(relay);
  return {relay, machines[relay]->now(), machines[relay]->started_at(),
          distrusted == lease_trusted_from_.end() || distrusted->second <= timeline.now()};
}

bool World::restart_relays() {
  for (const auto& machine : machines) machine->start();
  return std::ranges::none_of(machines, &Machine::is_draining);
}

void World::end_unplayed_matches(Machine& via) {
  for (const MatchId& match : led_) {
    if (fixture_of(match) == nullptr) via.ask(request::End{match}, [](const Reply& /*reply*/) {});
  }
}

void World::conclude() {
  on_report = nullptr;
  lone_fault_since_.reset();
  heal();
  for (const auto& fixture : fixtures) fixture->end();
  run_until(
      [&] {
        restart_relays();
        return std::ranges::all_of(fixtures, &Fixture::is_settled);
      },
      kSavingMax);
  for (const auto& fixture : fixtures) fixture->conclude();

  const bool all_saved = std::ranges::all_of(fixtures, [](const auto& match) { return !!match->result(); });
  const Duration patience = kDrainMax + (all_saved ? Duration{} : kOrphanWait);
  // With joined relays nothing proves a match lost, so the seats of one that is wait for the operator's word.
  NodeSet waiting = 0;
  for (const MatchId& match : led_) {
    const Roll& roll = rolls_.of(match);
    const bool is_saved = sites_that_stored(match) >= 2 && disk_losses <= 1;
    const bool was_born = roll.newest().seats.size() > 1 || roll.newest().epoch > Epoch{1};
    if (!mesh->joined().empty() && was_born && !is_saved && !roll.is_majority(~NodeSet{0}, machines))
      waiting |= rolls_.holders(match, machines);
  }
  Duration waited{};
  const auto expect_drained = [&](NodeSet nodes, Duration limit) {
    for (; waited < limit && !restart_relays(); waited += 1s) {
      end_unplayed_matches(*machines[waited / 1s % machines.size()]);
      run_until([&] { return restart_relays(); }, 1s);
    }
    for (const auto& machine : machines) {
      if (machine->is_draining() && (nodes >> machine->node() & 1) != 0)
        failures.add("drain", "{} has not left {} ms after the end", machine->relay().name, to_ms(limit));
    }
  };
  expect_drained(~waiting, patience);
  check_feed(*this);
  if (waiting != 0 && !restart_relays()) {
    for (const auto& machine : machines) {
      if (machine->is_draining())
        machine->ask(request::Drain{.give_up_seats = true}, [](const Reply& /*status*/) {});
    }
    expect_drained(waiting, waited + kDrainMax);
  }
  tally.simulated_ms = to_ms(timeline.now().time_since_epoch());
}

Fixture* World::fixture_of(const MatchId& match) {
  for (const auto& fixture : fixtures) {
    if (fixture->is_created() && fixture->id() == match) return fixture.get();
  }
  return nullptr;
}

std::size_t World::sites_that_stored(const MatchId& match) const {
  const auto found = stored_.find(match);
  return found == stored_.end() ? 0 : std::popcount(found->second.sites);
}

void World::queued(const Machine& machine, const Datagram& datagram) {
  const Node from = node_of(datagram.from);
  if (from >= machines.size()) return wiretap_.queued(datagram, machine.started_at());
  wiretap_.queued_on_trunk(datagram, machine.life());
}

void World::reported(const Machine& machine, const Report& report) {
  narrate(timeline, machine.relay().name, report);
  if (const auto* leading = std::get_if<report::Leading>(&report)) {
    const Whereabouts& whereabouts = leading->whereabouts;
    rolls_.hear(machine, whereabouts);
    led_.insert(whereabouts.match);
    if (Fixture* fixture = fixture_of(whereabouts.match))
      fixture->auditor().leads(post_of(machine.node()), whereabouts.epoch);
  }
  if (const auto* activity = std::get_if<report::Activity>(&report)) {
    using Kind = report::Activity::Kind;
    tally.takeovers += activity->kind == Kind::kTookOver ? 1 : 0;
    tally.handoffs += activity->kind == Kind::kInherited ? 1 : 0;
    const Fixture* fixture = fixture_of(activity->match);
    const bool sound = game_trusted && (fixture == nullptr || fixture->plan().fails_at == 0);
    if (sound && (activity->kind == Kind::kNondeterminism || activity->kind == Kind::kGameFault)) {
      failures.add(check::Promise::kOneHistory, "{} blames a game that is sound", machine.relay().name);
    }
  }
  if (on_report) on_report(machine.node(), report);
}

void World::turned(const Machine& machine, const Shard& shard, Instant began, Instant finished) {
  for (auto& [match, clocks] : early_clocks_) {
    if (const auto kept = shard.timekeeping(match)) clocks.note({*kept, &machine.clock, finished, began});
  }
  for (const auto& fixture : fixtures) {
    if (!fixture->is_created()) continue;
    if (const auto kept = shard.timekeeping(fixture->id()))
      fixture->auditor().keeps_time({*kept, &machine.clock, finished, began}, lease_trusted_from_.empty());
    fixture->auditor().turned();
  }
}

void World::called_saved(const MatchId& match) {
  if (sites_that_stored(match) >= 2) return;
  failures.add(check::Promise::kSavedAndResumed, "a result was called saved when {} sites had stored it",
               sites_that_stored(match));
}

void World::made_durable(const Machine& machine, const store::Copy& copy) {
  // Each home words its own claim to a creation's key.
  const bool is_claim = !copy.expired() && copy.result[0] == control::kClaimMark;
  const Bytes result = is_claim ? Bytes{control::kClaimMark} : copy.result;
  Stored& stored = stored_.try_emplace(copy.match, Stored{result}).first->second;
  if (stored.result != result) failures.add(check::Promise::kSavedAndResumed, "one match has two results");
  if (is_claim) return;
  stored.sites |= 1U << machine.relay().site;
  timeline.note("{} has stored the result of {:02x}", machine.relay().name, copy.match.bytes[0]);
}

void World::drained(const Machine& machine) {
  for (const auto& fixture : fixtures) {
    if (fixture->is_created()) fixture->watchdog().see_off(machine);
  }
}

void World::welcomed(Node relay, const Hello& link) {
  narrate(timeline, mesh->relays[relay].name, link);
  known_links.welcomed(relay, link, machines[relay]->now());
}

void World::sent_down(Node relay, const Hello& link, const down::Message& message) {
  known_links.sent_down(relay, link, machines[relay]->now());
  if (layout.egress_bytes_per_s > 0) down_bytes[relay] += DownHeader::datagram_bytes(encode(message).size());
  if (const auto* const frame = std::get_if<down::Frame>(&message);
      frame != nullptr && frame->body.reference_age != 0)
    amending_bytes[relay] += frame->body.confirmed_delta.size();
  narrate(timeline, mesh->relays[relay].name, link, message);
  Fixture* fixture = fixture_of(link.match);
  if (fixture == nullptr) return;
  Auditor& auditor = fixture->auditor();
  std::visit(Overloaded{[&](const down::Frame& frame) { auditor.sent_down(post_of(relay), link, frame); },
                        [&](const down::Standing& standing) { auditor.sent_down(link, standing); },
                        [&](const down::Closed& closed) {
                          if (closed.why == down::Closed::Why::kSaved) called_saved(link.match);
                        },
                        [](const auto& /*other*/) {}},
             message);
}

void World::sent_between(Node from, Node to, const between::Message& message) {
  narrate(timeline, mesh->relays[from].name, mesh->relays[to].name, message);
  rolls_.overhear(*machines[from], message, timeline.now());
  const auto* to_seat = std::get_if<between::ToSeat>(&message);
  if (to_seat == nullptr) return;
  const MatchId& match = rolls_.match_of(to_seat->to);
  Fixture* const fixture = fixture_of(match);
  if (const auto* vote = std::get_if<seat::Vote>(&to_seat->message); vote != nullptr && fixture != nullptr)
    fixture->auditor().voted(vote->standing.epoch);
  const auto* append = std::get_if<seat::Append>(&to_seat->message);
  if (append == nullptr) return;
  if (fixture != nullptr) return fixture->auditor().replicated(*append);
  early_clocks_.try_emplace(match);
  std::vector<Bytes>& early = early_appends_[match];
  if (early.size() < kEarlyAppendsMax) early.push_back(encode(*append));
}

void World::brief(Auditor& auditor, const MatchId& match) {
  for (const auto& [epoch, node] : roll(match).authorities()) auditor.leads(post_of(node), epoch);
  if (auto early = early_clocks_.extract(match)) auditor.kept_time(std::move(early.mapped()));
  for (const Bytes& bytes : early_appends_[match]) auditor.replicated(decode<seat::Append>(bytes).value());
}

void World::passed_up(Node from, Node relay, const between::Up& up) {
  if ((dropped >> from & 1) != 0) return;
  const std::optional<up::Message> message = decode<up::Message>(up.message);
  const auto* inputs = message ? std::get_if<up::Inputs>(&*message) : nullptr;
  if (Fixture* fixture = fixture_of(up.match); inputs != nullptr && fixture != nullptr)
    fixture->auditor().passed_up(post_of(relay), up.player, up.connection, *inputs);
}

/// Only a seat takes them.
void World::came_unlinked(Node relay, const Hello& sender, const up::Inputs& inputs) {
  narrate(timeline, mesh->relays[relay].name + " unlinked", sender, up::Message{inputs});
  Fixture* const fixture = fixture_of(sender.match);
  if (fixture != nullptr && (rolls_.holders(sender.match, machines) >> relay & 1) != 0)
    fixture->auditor().came_up(post_of(relay), sender, inputs);
}

void World::came_up(Node relay, const Hello& link, const up::Message& message) {
  known_links.came_up(link, machines[relay]->now());
  narrate(timeline, mesh->relays[relay].name, link, message);
  const auto* inputs = std::get_if<up::Inputs>(&message);
  Fixture* fixture = fixture_of(link.match);
  if (inputs != nullptr && fixture != nullptr) fixture->auditor().came_up(post_of(relay), link, *inputs);
  if (std::holds_alternative<up::FewerConfirmed>(message) && fixture != nullptr)
    fixture->auditor().asked_for_fewer_confirmed(link.connection);
}

}  // namespace tw::sim
