#include "lab/mock_mesh/following.h"

#include "control/endings/endings_feed.h"

namespace tw::lab {
namespace {

constexpr Duration kPollPeriod = 100ms;
constexpr Duration kPhase = 10s;

class Follower {
 public:
  Follower(MockMesh& world, RelayId via) : world_(world), via_(via) {}

  /// Unless it is waiting for an answer.
  void poll() {
    if (std::exchange(asking_, true)) return;
    world_.ask(via_, request::Endings{.cursor = cursor}, [this](const Reply& reply) {
      asking_ = false;
      const auto* const page = std::get_if<reply::Endings>(&reply);
      if (page == nullptr) return;
      cursor = page->next;
      for (const MatchEnding& ending : page->endings)
        repeated += read_at.emplace(ending.match, world_.now()).second ? 0 : 1;
    });
  }

  FeedCursor cursor;
  std::map<MatchId, Instant> read_at;
  std::size_t repeated = 0;

 private:
  MockMesh& world_;
  RelayId via_;
  bool asking_ = false;
};

}  // namespace

FollowingFigures follow_feed(const std::vector<MockMesh::SitePlan>& plan, std::size_t results_per_s,
                             Geography geography) {
  MockMesh world(plan, 1, std::move(geography));
  world.loss = 0.0005;
  world.run_for(2 * kPhase);
  const Homes homes(world.mesh());
  const RelayId keeper = control::keepers_of(homes).front();
  std::vector<RelayId> survivors;
  for (const Relay& relay : world.mesh().relays) {
    if (world.site_of(relay.id) != world.site_of(keeper)) survivors.push_back(relay.id);
  }

  Follower follower(world, survivors.front());
  std::map<MatchId, Instant> ended_at;
  const auto phase = [&](std::size_t rate) {
    for (Duration run{}; run < kPhase; run += kPollPeriod) {
      for (std::size_t count = 0; count < rate / (1s / kPollPeriod); ++count) {
        const MatchId match = numbered_match(ended_at.size());
        world.report(survivors[ended_at.size() % survivors.size()], 1,
                     report::Finished{MockShards::result_of(match)});
        ended_at[match] = world.now();
      }
      follower.poll();
      world.run_for(kPollPeriod);
    }
  };
  const MockMesh::Machine& machine = world.machine(keeper);
  const auto [bytes_before, cpu_before] = std::pair(machine.bytes_sent, machine.cpu);
  phase(results_per_s);
  FollowingFigures figures{
      .keeper_bytes_per_s = static_cast<double>(machine.bytes_sent - bytes_before) / to_seconds(kPhase),
      .keeper_cpu_share = to_seconds(machine.cpu - cpu_before) / to_seconds(kPhase)};
  for (const Relay& relay : world.mesh().relays) {
    if (world.site_of(relay.id) == world.site_of(keeper)) world.kill(relay.id);
  }
  phase(results_per_s);
  phase(0);

  std::vector<Duration> delays;
  for (const auto& [match, read_at] : follower.read_at) delays.push_back(read_at - ended_at.at(match));
  std::ranges::sort(delays);
  figures.saved = world.shards().saved().size();
  figures.missed = ended_at.size() - delays.size();
  figures.repeated = follower.repeated;
  figures.delay_p50 = delays.at(delays.size() / 2);
  figures.delay_max = delays.back();
  return figures;
}

}  // namespace tw::lab
