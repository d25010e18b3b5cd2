#include "audit/live/run.h"

#include <fmt/format.h>

#include <csignal>

#include "audit/live/saboteur.h"

namespace audit {
namespace {

// A group is meant to be whole again within 2 s, so each episode starts from a healthy mesh.
constexpr Time kCalm = 2500ms;

void watch_for_overflows(const std::stop_token& stop, const Network& network, std::vector<Span>& overflows) {
  std::map<uint64_t, uint64_t> known;
  for (Time looked = now(); !stop.stop_requested(); std::this_thread::sleep_for(250ms)) {
    const Time before = std::exchange(looked, now());
    for (const auto& [socket, drops] : network.drops()) {
      if (std::exchange(known[socket], drops) != drops) overflows.push_back({before, now()});
    }
  }
}

}  // namespace

Shape shape_for(uint64_t seed) {
  constexpr std::array kShapes = {Shape{.sites = 7, .trunk_delay_max = 70ms},
                                  Shape{},
                                  Shape{.threads = 2},
                                  Shape{.sites = 3},
                                  Shape{.sites = 7, .seats = 5},
                                  Shape{.sites = 4, .trunk_delay_max = 1ms},
                                  Shape{.sites = 7, .trunk_delay_max = 25ms},
                                  Shape{}};
  return kShapes[seed % kShapes.size()];
}

Record run(const Plan& plan, std::ostream& progress) {
  std::filesystem::create_directories(plan.folder);
  if (!std::filesystem::is_empty(plan.folder))
    throw std::runtime_error(plan.folder.string() + " is not empty");
  std::signal(SIGPIPE, SIG_IGN);

  Record record{.sites = plan.shape.sites, .seats = std::min(plan.shape.seats, plan.shape.sites)};
  Dice dice(plan.seed);
  Network network(plan.shape, dice.bits());
  Mesh mesh(plan.shape, network, plan.folder);
  Backend backend(plan.shape, network, mesh.token(), dice.bits());
  Saboteur saboteur(plan.shape, network, mesh, backend, dice.bits());
  std::jthread watcher(
      [&](const std::stop_token& stop) { watch_for_overflows(stop, network, record.overflows); });
  const auto note = [&](const Episode& episode) {
    progress << fmt::format("{:7.3f} s  {}", episode.began / 1.0s, episode.what) << std::endl;
    record.episodes.push_back(episode);
  };

  backend.await_ready();
  backend.keep_running(plan.matches);
  for (uint32_t episode = 0; episode < plan.episodes; ++episode) {
    std::this_thread::sleep_for(kCalm);
    note(saboteur.strike());
  }
  std::this_thread::sleep_for(kCalm);
  backend.wind_down(20s);
  backend.read_back(20s);

  note(saboteur.black_out());
  backend.wind_down(0s);
  backend.read_back(20s);

  mesh.revive_the_dead();
  watcher = {};
  record.bad_exits = mesh.bad_exits();
  record.matches = backend.take_matches();
  record.stalls = network.shut_down();
  return record;
}

}  // namespace audit
