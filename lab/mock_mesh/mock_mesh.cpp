#include "lab/mock_mesh/mock_mesh.h"

#include <fmt/format.h>

#include "base/check.h"
#include "control/joining/applicant.h"
#include "game/module.h"
#include "games/skyline_brawl/brawl.h"
#include "net/clock.h"

namespace tw::lab {

class MockMesh::Host : public ControlHost {
 public:
  Host(MockMesh& world, RelayId its_id, City its_city) : id(its_id), city(its_city), world_(world) {}

  ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
    return outbox_.emplace_back(to, Bytes(size)).second;
  }

  void flush() override {
    for (auto& [to, bytes] : outbox_) world_.carry(*this, to, std::move(bytes));
    outbox_.clear();
  }

  void order(PortIndex shard, Order order) override {
    world_.timeline_.after({}, [this, shard, its_run = run, order = std::move(order)] {
      if (run == its_run) world_.shards_.obey(id, shard, order);
    });
  }

  void store(store::Job job) override {
    jobs_.push_back(std::move(job));
    if (jobs_.size() > 1) return;
    world_.visit(*this, world_.now() + machine.disk_delay, [this](ControlPlane& plane) {
      const Instant done_at = world_.now() - machine.outcome_wait;
      machine.disk.set_time(to_ms(done_at.time_since_epoch() + machine.calendar_error) / 1000);
      for (store::Outcome& outcome : machine.disk.execute(std::exchange(jobs_, {}))) {
        outcome.done_at = done_at;
        plane.stored(std::move(outcome), world_.now());
      }
    });
  }

  void load(control::FetchedBuild build) override {
    if (!machine.load) return;
    world_.visit(*this, world_.now() + machine.disk_delay,
                 [this, outcome = std::move(build).load_with(machine.load)](ControlPlane& plane) {
                   plane.loaded(outcome, world_.now());
                 });
  }

  void remember(Lineage lineage) override { machine.disk.lineage = std::move(lineage); }

  /// It holds no recordings, and a drain or a search must be told so.
  void start_task(recording::Task task) override {
    recording::Answer answer = recording::refusal_of(task);
    if (auto* const listed = std::get_if<recording::Listed>(&answer)) listed->readable = true;
    if (auto* const holdings = std::get_if<recording::Holdings>(&answer)) holdings->readable = true;
    world_.visit(*this, world_.now(),
                 [this, answer](ControlPlane& plane) { plane.task_done({{answer}}, world_.now()); });
  }

  void reply(RequestId request, Reply reply) override {
    const auto waiting = world_.waiting_.extract(request);
    TW_CHECK(!waiting.empty());
    world_.timeline_.after({}, [then = waiting.mapped(), reply = std::move(reply)] { then(reply); });
  }

  void log(Severity /*severity*/, std::string_view /*line*/) override {}

  void crash() {
    machine.plane.reset();
    jobs_.clear();
    outbox_.clear();
    wake_at = kLongAgo;
    ++run;
  }

  const RelayId id;
  const City city;
  Machine machine;
  std::uint64_t run = 0;
  Instant wake_at = kLongAgo;

 private:
  MockMesh& world_;
  std::vector<std::pair<Address, Bytes>> outbox_;
  std::vector<store::Job> jobs_;
};

MockMesh::MockMesh(const std::vector<SitePlan>& plan, std::uint64_t seed, Geography geography,
                   std::uint8_t seats)
    : geography_(std::move(geography)), dice_(seed), games_{adopt_game(brawl::table()).game} {
  // Clocks have been running for a while, as on a real machine.
  timeline_.run_until(Instant{1h});
  timeline_.after({}, [this] { run_shards(); });
  mesh_ = std::make_shared<Mesh>(Mesh{.seats = seats, .signing_key = derive({}, "mock signing key")});
  rewrite_mesh(plan);
}

MockMesh::~MockMesh() = default;

void MockMesh::rewrite_mesh(const std::vector<SitePlan>& plan) {
  auto mesh = std::make_shared<Mesh>(mesh_ ? *mesh_ : Mesh{});
  mesh->sites.clear();
  mesh->relays.clear();
  std::vector<RelayId> added;
  for (const SitePlan& site : plan) {
    const std::optional<City> city = geography_.find(site.city);
    TW_CHECK(city.has_value());
    for (std::size_t nth = 0; nth < site.relays + site.entries + site.joined; ++nth) {
      const std::string name = fmt::format("{}-{}", site.city, nth);
      const bool joins = nth >= site.relays + site.entries;
      const RelayId number{ids_.size() + 1};
      const auto [entry, fresh] =
          ids_.try_emplace(name, joins ? joined_id(number, scatter(ids_.size())) : number);
      const RelayId id = entry->second;
      const Address address = Address::from_v4({10, 0, 0, 1}, static_cast<std::uint16_t>(number_of(id)));
      mesh->relays.push_back(
          {id, name, static_cast<SiteIndex>(mesh->sites.size()), site.threads, address, address});
      mesh->relays.back().entry = nth >= site.relays && (!joins || site.joined_are_entries);
      if (!fresh) continue;
      hosts_[number_of(id)] = std::make_unique<Host>(*this, id, *city);
      machine(id).games = games_;
      added.push_back(id);
    }
    mesh->sites.push_back({site.city});
  }
  std::ranges::sort(mesh->relays, {}, &Relay::id);
  mesh_ = std::move(mesh);
  for (const RelayId id : added) start(id);
}

MockMesh::Machine& MockMesh::machine(RelayId id) {
  return hosts_.at(number_of(id))->machine;
}

RelayId MockMesh::relay_at(std::string_view city, std::size_t nth) const {
  return ids_.at(fmt::format("{}-{}", city, nth));
}

bool MockMesh::in_touch(RelayId a, RelayId b) {
  const auto open = [&](const Machine& each) {
    return each.plane && now() >= each.paused_until && (a == b || (!each.cut_off && !each.mute));
  };
  return open(machine(a)) && open(machine(b));
}

void MockMesh::kill(RelayId id) {
  hosts_.at(number_of(id))->crash();
  shards_.crash(id);
}

void MockMesh::start(RelayId id) {
  Host& host = *hosts_.at(number_of(id));
  Machine& its = host.machine;
  TW_CHECK(!its.plane);
  its.mesh = mesh_;
  const ControlPlane::Settings settings{id, derive({}, "mock", dice_.next()), its.disk.lineage};
  std::shared_ptr<const Mesh> first = joining::first_mesh_of(id, mesh_);
  if (its.reads != first->readable) {
    const auto of_its_release = std::make_shared<Mesh>(*first);
    of_its_release->readable = its.reads;
    first = of_its_release;
  }
  // Each on a beat of its own.
  its.plane =
      std::make_unique<ControlPlane>(settings, first, its.games, host, now() - dice_.between(0ms, 25ms));
  shards_.obey(id, 1, order::UseView{its.plane->view()});
  visit(host, now(), [](ControlPlane&) {});
}

void MockMesh::rewrite_retention(std::uint32_t retention_s) {
  auto mesh = std::make_shared<Mesh>(*mesh_);
  mesh->retention_s = retention_s;
  mesh_ = std::move(mesh);
}

void MockMesh::drop_expiry_check() {
  auto mesh = std::make_shared<Mesh>(*mesh_);
  mesh->expiry_check = 0;
  mesh_ = std::move(mesh);
}

void MockMesh::rewrite_founded(bool founded) {
  auto mesh = std::make_shared<Mesh>(*mesh_);
  mesh->founded = founded;
  mesh_ = std::move(mesh);
}

void MockMesh::rewrite_line(Format line) {
  auto mesh = std::make_shared<Mesh>(*mesh_);
  mesh->line = line;
  mesh_ = std::move(mesh);
}

void MockMesh::limit_a_token() {
  auto mesh = std::make_shared<Mesh>(*mesh_);
  mesh->limits_tokens = true;
  mesh_ = std::move(mesh);
}

void MockMesh::add_expired_through(const std::vector<RelayId>& relays) {
  constexpr std::string_view kKey = "expired_through = ";
  auto mesh = std::make_shared<Mesh>(*mesh_);
  for (const RelayId id : relays) {
    const Expiry& expiry = machine(id).disk.lineage.expiry;
    const std::string why = machine(id).plane
                                ? offer_mesh(id).value_or(Refusal{}).why
                                : expiry.objection_to(*mesh_, now().time_since_epoch() / 1s).value_or("");
    const std::size_t at = why.find(kKey);
    if (at == std::string::npos) continue;
    const std::int64_t date_s = std::stoll(why.substr(at + kKey.size()));
    if (date_s < mesh->expired_through_s) continue;
    mesh->expired_through_s = date_s;
    mesh->expiry_check =
        static_cast<std::uint32_t>(std::stoul(why.substr(why.find('_', at + kKey.size()) + 1)));
  }
  mesh_ = std::move(mesh);
}

std::optional<Refusal> MockMesh::offer_mesh(RelayId id, bool given_up) {
  Machine& its = machine(id);
  std::optional<Refusal> refusal = its.plane->reload(mesh_, its.games, now(), given_up);
  if (!refusal) its.mesh = mesh_;
  return refusal;
}

void MockMesh::reload(RelayId id) {
  TW_CHECK(!offer_mesh(id));
}

std::uint64_t MockMesh::bytes_sent() const {
  std::uint64_t total = 0;
  for (const auto& [id, host] : hosts_) total += host->machine.bytes_sent;
  return total;
}

void MockMesh::visit(Host& host, Instant when, std::function<void(ControlPlane&)> call) {
  timeline_.at(when, [this, &host, run = host.run, call = std::move(call)] {
    Machine& its = host.machine;
    if (host.run != run || !its.plane) return;
    if (now() < its.paused_until) return visit(host, its.paused_until, call);
    const Duration began = net::thread_cpu_time();
    call(*its.plane);
    const Instant next = its.plane->run(now());
    its.cpu += net::thread_cpu_time() - began;
    if (std::exchange(host.wake_at, next) != next) visit(host, next, [](ControlPlane&) {});
  });
}

void MockMesh::carry(Host& from, const Address& to, Bytes datagram) {
  if (on_send) on_send(datagram);
  ++from.machine.datagrams_sent;
  from.machine.bytes_sent += datagram.size();
  Host& host = *hosts_.at(static_cast<RelayId>(to.port));
  if (from.machine.cut_off || from.machine.mute || host.machine.cut_off || dice_.chance(loss)) return;
  if (from.machine.out_of_reach.contains(host.id)) return;
  const Instant arrival =
      now() + geography_.round_trip(from.city, host.city) / 2 + dice_.between(0ms, jitter);
  const Address sender{to.ip, static_cast<std::uint16_t>(number_of(from.id))};
  visit(host, arrival, [this, arrival, sender, datagram = std::move(datagram)](ControlPlane& plane) mutable {
    plane.receive(datagram, arrival, now(), sender);
  });
}

void MockMesh::report(RelayId id, PortIndex port, Report report) {
  visit(*hosts_.at(number_of(id)), now(),
        [this, port, report = std::move(report)](ControlPlane& plane) { plane.hear(port, report, now()); });
}

void MockMesh::run_shards() {
  timeline_.at(shards_.run(), [this] { run_shards(); });
}

std::optional<Duration> MockMesh::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant began = now();
  while (!done()) {
    if (now() >= began + limit) return std::nullopt;
    run_for(5ms);
  }
  return now() - began;
}

void MockMesh::ask(RelayId via, Request request, std::function<void(Reply)> then) {
  const RequestId id = next_request_++;
  waiting_[id] = std::move(then);
  visit(*hosts_.at(number_of(via)), now(),
        [this, id, request = std::move(request)](ControlPlane& plane) { plane.ask(id, request, now()); });
}

Reply MockMesh::ask(RelayId via, Request request) {
  std::optional<Reply> answer;
  ask(via, std::move(request), [&](Reply reply) { answer = std::move(reply); });
  TW_CHECK(run_until([&] { return answer.has_value(); }, kRequestTimeout));
  return std::move(*answer);
}

request::Create MockMesh::lobby_in(std::string_view city, std::size_t players) const {
  request::Create::Player player;
  for (const Site& site : mesh_->sites) {
    const Duration rtt = geography_.round_trip(*geography_.find(city), *geography_.find(site.name));
    player.rtt_ms[site.name] = static_cast<std::uint16_t>(6 + to_ms(rtt));
  }
  return {.reference = std::string(city), .players = std::vector(players, player)};
}

}  // namespace tw::lab
