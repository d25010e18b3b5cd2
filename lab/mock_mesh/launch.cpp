#include "lab/mock_mesh/launch.h"

#include <fmt/format.h>

#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {
namespace {

// clang-format off
constexpr std::array<std::string_view, 48> kSites{
    "amsterdam", "atlanta", "bangalore", "bogota", "brasilia", "brisbane", "buenos-aires", "cape-town",
    "chicago", "dallas", "denver", "dubai", "frankfurt", "hong-kong", "hyderabad", "johannesburg",
    "kuala-lumpur", "lima", "london", "los-angeles", "madrid", "manila", "medellin", "melbourne",
    "miami", "milan", "new-york", "osaka", "paris", "phoenix", "pune", "quito",
    "riyadh", "san-jose", "santiago", "sao-paulo", "sapporo", "seattle", "seoul", "singapore",
    "stockholm", "sydney", "taipei", "tokyo", "toronto", "vancouver", "warsaw", "washington"};
// clang-format on

constexpr Duration kLimit = 60s;
constexpr int kRampSteps = 50;

class Rehearsal {
 public:
  Rehearsal(const Launch& launch, Geography geography)
      : launch_(launch),
        world_(plan_for(launch), launch.seed, std::move(geography), static_cast<std::uint8_t>(launch.seats)),
        dice_(launch.seed) {
    world_.shards().match_cost = 1 / launch.matches_per_thread;
    world_.shards().standby_cost = 0.25 / launch.matches_per_thread;
    for (const Relay& relay : world_.mesh().relays) {
      (world_.site_of(relay.id) == launch.hot_site ? hot_ : others_).push_back(relay.id);
    }
  }

  LaunchFigures run() {
    start_up();
    fill();
    const Bystanders bystanders(world_, hot_);
    lose_the_hot_site();
    bring_it_back();
    figures_.moved_elsewhere = bystanders.moved();
    return figures_;
  }

 private:
  struct Costs {
    double datagrams = 0;
    double bytes = 0;
    double cpu_share = 0;
  };

  void start_up();
  request::Create with_wishes(request::Create lobby);
  std::string draw_city();
  void fill();
  void lose_the_hot_site();
  void bring_it_back();
  Costs costs_over(Duration duration);
  /// Looks every 100 ms.
  Duration wait_for(const std::function<bool()>& done, Duration limit = kLimit);
  RelayId busiest();
  double greatest_demand() { return world_.shards().demand(busiest()); }
  std::map<RelayId, std::string> holdings();

  const Launch& launch_;
  MockMesh world_;
  Dice dice_;
  std::vector<RelayId> hot_;
  std::vector<RelayId> others_;
  std::map<MatchId, int> hot_handoffs_;  ///< The hot site's matches, and their handoffs before it returned.
  LaunchFigures figures_;
};

Duration Rehearsal::wait_for(const std::function<bool()>& done, Duration limit) {
  const Instant began = world_.now();
  while (!done() && world_.now() < began + limit) world_.run_for(100ms);
  return world_.now() - began;
}

RelayId Rehearsal::busiest() {
  const auto demand = [&](const Relay& relay) { return world_.shards().demand(relay.id); };
  return std::ranges::max_element(world_.mesh().relays, {}, demand)->id;
}

std::map<RelayId, std::string> Rehearsal::holdings() {
  std::map<RelayId, std::string> held;
  for (const RelayId id : others_) {
    const report::Load& load = world_.shards().load(id);
    held[id] = fmt::format("led {} and stood by for {}", load.leading, load.standing_by);
  }
  return held;
}

Rehearsal::Costs Rehearsal::costs_over(Duration duration) {
  Costs costs;
  const double scale = 1 / to_seconds(duration) / static_cast<double>(world_.mesh().relays.size());
  const auto add = [&](double sign) {
    for (const Relay& relay : world_.mesh().relays) {
      const MockMesh::Machine& machine = world_.machine(relay.id);
      costs.datagrams += sign * scale * static_cast<double>(machine.datagrams_sent);
      costs.bytes += sign * scale * static_cast<double>(machine.bytes_sent);
      costs.cpu_share += sign * scale * to_seconds(machine.cpu);
    }
  };
  add(-1);
  world_.run_for(duration);
  add(+1);
  return costs;
}

void Rehearsal::start_up() {
  figures_.ready_after = wait_for([&] {
    return std::ranges::all_of(others_, [&](RelayId id) { return world_.machine(id).plane->ready(); });
  });
  figures_.caught_up_after =
      figures_.ready_after + wait_for([&] {
        return std::get<reply::Status>(world_.ask(others_.back(), request::Status{})).caught_up;
      });
  world_.run_for(2s);
  const Costs idle = costs_over(2s);
  figures_.idle_datagrams = idle.datagrams;
  figures_.idle_bytes = idle.bytes;
  figures_.idle_cpu_share = idle.cpu_share;
}

request::Create Rehearsal::with_wishes(request::Create lobby) {
  if (launch_.pinned_share > 0 && dice_.chance(launch_.pinned_share)) lobby.pin = lobby.reference;
  if (launch_.confined_share > 0 && dice_.chance(launch_.confined_share)) {
    lobby.sites.assign(kSites.begin(), kSites.end());
    std::ranges::stable_sort(lobby.sites, {},
                             [&](const std::string& site) { return lobby.players[0].rtt_ms[site]; });
    lobby.sites.resize(launch_.seats + 1);
  }
  return lobby;
}

std::string Rehearsal::draw_city() {
  const std::vector<Relay>& relays = world_.mesh().relays;
  if (!launch_.fleet.empty()) return world_.site_of(relays[dice_.below(relays.size())].id);
  std::string site = launch_.hot_site;
  const bool hot = dice_.below(kSites.size()) < 5;
  while (!hot && site == launch_.hot_site) site = kSites[dice_.below(kSites.size())];
  return site;
}

/// All within five seconds and through every relay, so that most choices are made on stale loads.
void Rehearsal::fill() {
  std::map<std::string, request::Create> lobbies;
  for (const MockMesh::SitePlan& site : plan_for(launch_)) lobbies[site.city] = world_.lobby_in(site.city, 1);
  std::size_t answered = 0;
  for (std::size_t count = 0; count < launch_.matches; ++count) {
    const std::string site = draw_city();
    world_.ask(others_[dice_.below(others_.size())], with_wishes(lobbies[site]),
               [&, site](const Reply& reply) {
                 ++answered;
                 const auto* const created = std::get_if<reply::Created>(&reply);
                 figures_.refused += created == nullptr ? 1 : 0;
                 figures_.spilled += created != nullptr && created->seats.front().site != site ? 1 : 0;
               });
    if (count % (launch_.matches / kRampSteps + 1) == 0) world_.run_for(100ms);
  }
  wait_for([&] { return answered == launch_.matches; });
  figures_.loaded_cpu_share = costs_over(report::kRefreshPeriod).cpu_share;
  figures_.demand_before = greatest_demand();
  figures_.bounds_before.measure(world_);

  std::map<RelayId, int> led;
  for (const auto& [id, match] : world_.shards().matches()) {
    if (world_.site_of(match.authority()) != launch_.hot_site) continue;
    hot_handoffs_[id] = 0;
    figures_.imbalance = std::max<double>(figures_.imbalance, ++led[match.authority()]);
  }
  figures_.imbalance *= static_cast<double>(hot_.size()) / static_cast<double>(hot_handoffs_.size());
}

void Rehearsal::lose_the_hot_site() {
  const auto& matches = world_.shards().matches();
  const std::size_t before = matches.size();
  const std::map<RelayId, std::string> held_before = holdings();
  for (const RelayId id : hot_) world_.kill(id);
  const Instant began = world_.now();
  const auto noticed = [&](RelayId id) {
    const std::shared_ptr<const MeshView> view = world_.machine(id).plane->view();
    return std::ranges::none_of(hot_, [&](RelayId dead) { return view->of(*view->mesh->find(dead)).up; });
  };
  std::set<std::string> heirs;
  wait_for(
      [&] {
        const Duration elapsed = world_.now() - began + 100ms;
        if (const RelayId id = busiest(); world_.shards().demand(id) > figures_.demand_peak) {
          figures_.demand_peak = world_.shards().demand(id);
          figures_.peak_story = fmt::format("{} {}; after {:.1f} s it {}", world_.mesh().find(id)->name,
                                            held_before.at(id), to_seconds(elapsed), holdings().at(id));
        }
        if (elapsed % 500ms == 0ms) figures_.bounds_after.measure(world_);
        if (greatest_demand() > 1) figures_.overloaded_for += 100ms;
        if (!std::ranges::all_of(others_, noticed)) figures_.noticed_by_all = elapsed;
        for (const auto& [id, match] : matches) {
          if (std::ranges::count(match.whereabouts.seats, kNoRelay) != 0 || !match.whereabouts.whole)
            figures_.whole_after = elapsed;
          if (match.takeovers > 0 && match.handoffs == 0) heirs.insert(world_.site_of(match.authority()));
        }
        return false;
      },
      8s);
  figures_.bounds_without.measure(world_);
  figures_.heir_sites = heirs.size();
  figures_.lost = before - matches.size();
  for (auto& [id, handoffs] : hot_handoffs_) handoffs = matches.contains(id) ? matches.at(id).handoffs : 0;
}

void Rehearsal::bring_it_back() {
  for (const RelayId id : hot_) world_.start(id);
  wait_for(
      [&] {
        figures_.demand_peak_on_return = std::max(figures_.demand_peak_on_return, greatest_demand());
        return false;
      },
      10s);
  figures_.bounds_after.measure(world_);
  double back = 0;
  for (const auto& [id, handoffs] : hot_handoffs_) {
    const auto found = world_.shards().matches().find(id);
    if (found == world_.shards().matches().end() ||
        world_.site_of(found->second.authority()) != launch_.hot_site)
      continue;
    ++back;
    figures_.handoffs_each += found->second.handoffs - handoffs;
  }
  figures_.share_back = back / static_cast<double>(hot_handoffs_.size());
  figures_.handoffs_each /= std::max(back, 1.0);
}

}  // namespace

std::vector<MockMesh::SitePlan> fleet_of(const Scenario& scenario) {
  std::vector<MockMesh::SitePlan> plan;
  plan.reserve(scenario.sites.size());
  for (SiteNumber site = 0; site < scenario.sites.size(); ++site)
    plan.push_back({scenario.site_name(site), 0, static_cast<std::uint8_t>(scenario.threads_per_relay)});
  for (const RelayPlan& relay : scenario.relays) {
    if (!relay.entry) ++(relay.joined ? plan[relay.site].joined : plan[relay.site].relays);
  }
  return plan;
}

std::vector<MockMesh::SitePlan> plan_for(const Launch& launch) {
  if (!launch.fleet.empty()) return launch.fleet;
  const std::size_t shares = kSites.size() - 1 + launch.hot_site_size;
  std::size_t left = launch.relays - launch.relays / shares * shares;
  std::vector<MockMesh::SitePlan> plan;
  for (const std::string_view site : kSites) {
    const bool hot = site == launch.hot_site;
    const std::size_t extra = left > 0 ? 1 : 0;
    left -= extra;
    plan.push_back({std::string(site), launch.relays / shares * (hot ? launch.hot_site_size : 1) + extra,
                    static_cast<std::uint8_t>(launch.threads)});
  }
  for (MockMesh::SitePlan& site : plan) site.joined = launch.joined ? std::exchange(site.relays, 1) - 1 : 0;
  return plan;
}

LaunchFigures rehearse(const Launch& launch, Geography geography) {
  return Rehearsal(launch, std::move(geography)).run();
}

}  // namespace tw::lab
