#include "lab/mock_mesh/upheaval.h"

namespace tw::lab {
namespace {

constexpr Duration kStep = 25ms;
constexpr Duration kWarmUp = 6s;
constexpr Duration kBeforeFailure = 20s;
constexpr Duration kAfterFailure = 10s;
constexpr Duration kMatchLength = 2s;
constexpr Duration kSpreadingTime = 10s;

/// Every machine stalls now and then, and cannot reach a few others. Some are congested, and lose all their
/// traffic for seconds at a time.
constexpr double kStallsPerSecond = 0.2;
constexpr Duration kStallMax = 600ms;
constexpr double kBrokenLinksShare = 0.005;
constexpr double kCongestedShare = 0.05;
constexpr Duration kSpellMean = 3s;
constexpr double kEmptiedShare = 0.03;

class Upheaval {
 public:
  Upheaval(const std::vector<MockMesh::SitePlan>& plan, std::uint64_t seed, Geography geography)
      : world_(plan, seed, std::move(geography)), dice_(seed) {
    world_.loss = 0.01;
    for (const Site& site : world_.mesh().sites) lobbies_.push_back(world_.lobby_in(site.name));
    const std::string& doomed_site = plan[dice_.below(plan.size())].city;
    for (const Relay& relay : world_.mesh().relays) {
      for (const Relay& other : world_.mesh().relays) {
        if (dice_.chance(kBrokenLinksShare)) world_.machine(relay.id).out_of_reach.insert(other.id);
      }
      (world_.site_of(relay.id) == doomed_site ? doomed_
       : dice_.chance(kEmptiedShare)           ? emptied_
       : dice_.chance(kCongestedShare)         ? congested_
                                               : sound_)
          .push_back(relay.id);
    }
  }

  UpheavalFigures run() {
    world_.run_for(kWarmUp);
    play_and_meter();
    count_copies();
    for (const RelayId id : doomed_) world_.kill(id);
    for (const RelayId id : emptied_) {
      world_.kill(id);
      world_.machine(id).disk = {};
      world_.start(id);
    }
    for (Duration run{}; run < kAfterFailure; run += kStep) play();
    read_back();
    return figures_;
  }

 private:
  RelayId any_sound() { return sound_[dice_.below(sound_.size())]; }
  void endure();
  void play();
  void play_and_meter();
  void count_copies();
  std::size_t copies_of(const MatchId& match);
  void read_back();

  MockMesh world_;
  Dice dice_;
  Homes homes_{world_.mesh()};
  std::vector<request::Create> lobbies_;
  std::vector<RelayId> doomed_;
  std::vector<RelayId> emptied_;
  std::vector<RelayId> congested_;
  std::vector<RelayId> sound_;
  std::deque<std::pair<Instant, MatchId>> to_end_;
  std::map<MatchId, Instant> saved_at_;
  UpheavalFigures figures_;
};

/// For one step.
void Upheaval::endure() {
  for (const Relay& relay : world_.mesh().relays) {
    if (dice_.chance(kStallsPerSecond * to_seconds(kStep)))
      world_.machine(relay.id).paused_until = world_.now() + dice_.between(0ms, kStallMax);
  }
  for (const RelayId id : congested_)
    world_.machine(id).cut_off ^= dice_.chance(to_seconds(kStep) / to_seconds(kSpellMean));
  world_.run_for(kStep);
}

/// One match begins in each step.
void Upheaval::play() {
  world_.ask(any_sound(), lobbies_[dice_.below(lobbies_.size())], [this](const Reply& reply) {
    if (const auto* const created = std::get_if<reply::Created>(&reply))
      to_end_.emplace_back(world_.now() + kMatchLength, created->match);
  });
  for (; !to_end_.empty() && to_end_.front().first <= world_.now(); to_end_.pop_front())
    world_.ask(any_sound(), request::End{to_end_.front().second}, [](const Reply&) {});
  endure();
  for (const MatchId& match : world_.shards().saved()) saved_at_.try_emplace(match, world_.now());
}

void Upheaval::play_and_meter() {
  std::vector<double> datagrams(sound_.size());
  std::vector<double> cpu(sound_.size());
  const auto add = [&](double sign) {
    for (std::size_t index = 0; index < sound_.size(); ++index) {
      datagrams[index] += sign * static_cast<double>(world_.machine(sound_[index]).datagrams_sent);
      cpu[index] += sign * to_seconds(world_.machine(sound_[index]).cpu);
    }
  };
  add(-1);
  for (Duration run{}; run < kBeforeFailure; run += kStep) play();
  add(+1);
  const auto median_rate = [](std::vector<double>& totals) {
    std::ranges::sort(totals);
    return totals[totals.size() / 2] / to_seconds(kBeforeFailure);
  };
  figures_.datagrams = median_rate(datagrams);
  figures_.cpu_share = median_rate(cpu);
}

std::size_t Upheaval::copies_of(const MatchId& match) {
  return std::ranges::count_if(homes_.of(match), [&](RelayId home) {
    return world_.machine(home).plane && world_.machine(home).disk.copies().contains(match);
  });
}

void Upheaval::count_copies() {
  for (const auto& [match, saved_at] : saved_at_) {
    if (saved_at + kSpreadingTime < world_.now()) ++figures_.held_by.at(copies_of(match));
  }
}

void Upheaval::read_back() {
  std::size_t open = figures_.saved = saved_at_.size();
  for (const auto& [match, saved_at] : saved_at_) {
    figures_.lost += copies_of(match) == 0 ? 1 : 0;
    world_.ask(any_sound(), request::ReadResult{match}, [&](const Reply& reply) {
      --open;
      if (std::holds_alternative<reply::Saved>(reply)) return;
      ++(std::holds_alternative<reply::Unavailable>(reply) ? figures_.delayed : figures_.denied);
    });
  }
  while (open > 0) endure();
}

}  // namespace

UpheavalFigures go_through_upheaval(const std::vector<MockMesh::SitePlan>& plan, std::uint64_t seed,
                                    Geography geography) {
  return Upheaval(plan, seed, std::move(geography)).run();
}

}  // namespace tw::lab
