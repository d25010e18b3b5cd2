#include "lab/mock_mesh/turnover.h"

#include "mesh/cells.h"
#include "mesh/regions.h"

namespace tw::lab {
namespace {

constexpr Duration kBackendTurn = 100ms;
constexpr Duration kPauseAfterRefusal = 500ms;

class Backend {
 public:
  Backend(MockMesh& world, const Turnover& turnover);

  void step();
  TurnoverSample take_sample();

 private:
  struct City {
    request::Create lobby;
    std::vector<RelayId> relays;  ///< All of the mesh's, the nearest first.
    std::size_t own_relays = 0;
    std::size_t region = 0;
    TurnoverSample::Players* tally = nullptr;
  };
  struct Running {
    MatchId match;
    const City* city = nullptr;
    bool abroad = false;
    bool orphan = false;
  };
  struct Answer {
    const City* city = nullptr;
    Instant asked_at;
    std::size_t number = 0;
    Reply reply;
  };

  RelayId relay_near(const City& city);
  void ask(const City& city);
  void take(const Answer& answer);
  void end(const Running& running);

  MockMesh& world_;
  const Turnover& turnover_;
  Dice dice_{1};
  std::map<std::string, City> cities_;
  std::multimap<Instant, const City*> wanted_;
  std::map<std::size_t, std::pair<Instant, const City*>> asked_;
  std::size_t requests_ = 0;
  /// Replies may come after we have gone.
  std::shared_ptr<std::vector<Answer>> answers_ = std::make_shared<std::vector<Answer>>();
  std::multimap<Instant, Running> running_;  ///< By when they end.
  TurnoverSample sample_;
};

Backend::Backend(MockMesh& world, const Turnover& turnover) : world_(world), turnover_(turnover) {
  const Mesh& mesh = world.mesh();
  const std::shared_ptr<const MeshView> view = world.machine(mesh.relays.front().id).plane->view();
  const std::vector<Region> regions = divide_into_regions(*view->mesh, view->cells->distances());
  for (std::size_t region = 0; region < regions.size(); ++region) {
    for (const SiteIndex site : regions[region]) cities_[view->mesh->sites[site].name].region = region;
  }
  for (const Site& site : mesh.sites) {
    City& city = cities_[site.name];
    city.lobby = world.lobby_in(site.name, 1);
    city.tally = city.region == cities_[mesh.sites.front().name].region ? &sample_.struck : &sample_.others;
    for (const Relay& relay : mesh.relays) {
      city.relays.push_back(relay.id);
      city.own_relays += world.site_of(relay.id) == site.name ? 1 : 0;
    }
    std::ranges::stable_sort(city.relays, {}, [&](RelayId id) {
      return std::pair(world.site_of(id) != site.name, city.lobby.players[0].rtt_ms[world.site_of(id)]);
    });
  }
  for (std::size_t count = 0; count < turnover.matches; ++count) {
    const City& city = cities_[world.site_of(mesh.relays[count % mesh.relays.size()].id)];
    ++city.tally->wanted;
    wanted_.emplace(world.now() + dice_.between(0s, turnover.length / 3), &city);
  }
}

RelayId Backend::relay_near(const City& city) {
  for (std::size_t reach = city.own_relays;; reach = std::min(2 * reach, city.relays.size())) {
    if (const RelayId id = city.relays[dice_.below(reach)]; world_.machine(id).plane) return id;
  }
}

void Backend::ask(const City& city) {
  asked_[++requests_] = {world_.now(), &city};
  world_.ask(relay_near(city), city.lobby,
             [answers = answers_, city = &city, now = world_.now(), number = requests_](Reply reply) {
               answers->push_back({city, now, number, std::move(reply)});
             });
}

void Backend::take(const Answer& answer) {
  const Instant now = world_.now();
  const City& city = *answer.city;
  const bool awaited = asked_.erase(answer.number) != 0;
  sample_.slowest_answer = std::max(sample_.slowest_answer, now - answer.asked_at);
  const auto* const created = std::get_if<reply::Created>(&answer.reply);
  if (created != nullptr && awaited) {
    const bool abroad = cities_.at(created->seats.front().site).region != city.region;
    ++city.tally->live;
    city.tally->abroad += abroad ? 1 : 0;
    running_.emplace(now + dice_.between(turnover_.length / 10, turnover_.length * 19 / 10),
                     Running{created->match, &city, abroad});
  } else if (created != nullptr) {
    ++sample_.orphans;
    running_.emplace(now + turnover_.orphan_life, Running{created->match, &city, false, true});
  } else if (awaited) {
    ++city.tally->refused;
    wanted_.emplace(now + kPauseAfterRefusal, &city);
  }
}

void Backend::end(const Running& running) {
  world_.ask(relay_near(*running.city), request::End{running.match}, [](const Reply&) {});
  if (running.orphan) return void(--sample_.orphans);
  --running.city->tally->live;
  running.city->tally->abroad -= running.abroad ? 1 : 0;
  wanted_.emplace(world_.now(), running.city);
}

void Backend::step() {
  const Instant now = world_.now();
  while (!running_.empty() && running_.begin()->first <= now)
    end(running_.extract(running_.begin()).mapped());
  while (!asked_.empty() && asked_.begin()->second.first + turnover_.patience <= now)
    wanted_.emplace(now, asked_.extract(asked_.begin()).mapped().second);
  while (!wanted_.empty() && wanted_.begin()->first <= now) ask(*wanted_.extract(wanted_.begin()).mapped());
  world_.run_for(kBackendTurn);
  for (const Answer& answer : std::exchange(*answers_, {})) take(answer);
}

TurnoverSample Backend::take_sample() {
  const TurnoverSample taken = sample_;
  sample_.struck.refused = sample_.others.refused = 0;
  sample_.slowest_answer = {};
  return taken;
}

}  // namespace

void turn_over(MockMesh& world, const Turnover& turnover,
               const std::function<void(const TurnoverSample&)>& tell) {
  Backend backend(world, turnover);
  for (Duration at = kBackendTurn; at <= turnover.ends_at; at += kBackendTurn) {
    backend.step();
    if (at % turnover.sample_period == 0s) {
      TurnoverSample sample = backend.take_sample();
      sample.at = at;
      tell(sample);
    }
    const bool dead = at >= turnover.dies_at && at < turnover.returns_at;
    for (const Relay& relay : world.mesh().relays) {
      if (relay.site != 0 || dead == !world.machine(relay.id).plane) continue;
      dead ? world.kill(relay.id) : world.start(relay.id);
    }
  }
}

}  // namespace tw::lab
