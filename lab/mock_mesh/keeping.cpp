#include "lab/mock_mesh/keeping.h"

#include "control/context.h"
#include "lab/mock_mesh/mock_mesh.h"
#include "store/results_file.h"
#include "store/sqlite_store.h"

namespace tw::lab {
namespace {

constexpr std::size_t kBytesBesideOutcome = 41;
constexpr std::size_t kGroup = 200;

std::vector<store::Job> puts(std::size_t first, std::size_t count, std::size_t bytes = kResultBytes) {
  std::vector<store::Job> jobs;
  for (std::size_t number = first; number < first + count; ++number) {
    const MatchResult result{.match = numbered_match(number),
                             .outcome = std::string(bytes - kBytesBesideOutcome, 'o')};
    jobs.push_back({number, store::Put{{result.match, control::pack_result(result), true}}});
  }
  return jobs;
}

Duration time_of(const auto& work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  return std::chrono::steady_clock::now() - began;
}

}  // namespace

RepairFigures measure_repair(std::size_t results, std::size_t missed, Geography geography) {
  MockMesh world({{"london"}, {"amsterdam"}, {"paris"}, {"frankfurt"}, {"milan"}}, 1, std::move(geography));
  world.loss = 0.0005;
  const RelayId patient = world.relay_at("paris");
  const auto plant = [&](const std::vector<store::Job>& jobs) {
    for (const Relay& relay : world.mesh().relays) {
      if (world.machine(relay.id).plane) world.machine(relay.id).disk.execute(jobs);
    }
  };
  const auto refill = [&](const auto& while_down) {
    world.run_for(2s);
    world.kill(patient);
    while_down();
    const Instant began = world.now();
    const std::uint64_t bytes_before = world.bytes_sent();
    world.start(patient);
    while (!std::get<reply::Status>(world.ask(patient, request::Status{})).caught_up) world.run_for(45ms);
    return Refill{world.now() - began, world.bytes_sent() - bytes_before};
  };
  plant(puts(0, results));
  // The feed's keepers pull the endings, which is no cost of repair.
  world.run_for(200us * static_cast<int>(results));
  return {.intact = refill([] {}),
          .behind = refill([&] { plant(puts(results, missed)); }),
          .empty = refill([&] { world.machine(patient).disk = {}; })};
}

StoreFigures measure_store(std::size_t results, const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory)) throw std::runtime_error(directory.string() + " exists already");
  std::unique_ptr<Store> store;
  const auto open = [&] {
    auto opened = open_sqlite_store(directory);
    if (const auto* const why = std::get_if<std::string>(&opened)) throw std::runtime_error(*why);
    store = std::get<std::unique_ptr<Store>>(std::move(opened));
  };
  const auto execute = [&](const std::vector<store::Job>& jobs) {
    const store::Outcome last = store->execute(jobs).back();
    if (const auto* const failed = std::get_if<store::Failed>(&last.answer))
      throw std::runtime_error(failed->why);
  };
  std::size_t stored = 0;
  const auto put_rate = [&](std::size_t count, std::size_t group) {
    const Duration took = time_of([&] {
      for (const std::size_t end = stored + count; stored < end; stored += group)
        execute(puts(stored, group));
    });
    return static_cast<double>(count) / to_seconds(took);
  };

  open();
  put_rate(results, 100 * kGroup);
  StoreFigures figures{.single_puts_per_s = put_rate(5 * kGroup, 1),
                       .grouped_puts_per_s = put_rate(100 * kGroup, kGroup)};
  store.reset();
  figures.bytes_per_result = std::filesystem::file_size(directory / "results.db") / stored;
  figures.reopening = time_of(open);
  constexpr std::size_t kGets = 10'000;
  figures.gets_per_s = kGets / to_seconds(time_of([&] {
                         for (std::size_t number = 0; number < kGets; ++number)
                           execute({{0, store::Get{{numbered_match(scatter(number) % stored)}}}});
                       }));
  store.reset();
  std::filesystem::remove_all(directory);
  return figures;
}

void plant_results(std::size_t results, std::size_t bytes, const std::filesystem::path& directory) {
  if (!std::filesystem::create_directories(directory))
    throw std::runtime_error(directory.string() + " exists already");
  constexpr std::size_t kPerCommit = 1'000'000;
  constexpr std::size_t kDayS = 24 * 3600;
  const std::int64_t now_s = std::time(nullptr);
  ResultsFile file(directory / "results.db");
  file.enlarge_cache();
  for (std::size_t first = 0; first < results; first += kPerCommit) {
    std::vector<store::Job> jobs = puts(first, std::min(kPerCommit, results - first), bytes);
    for (store::Job& job : jobs)
      job.now_s = now_s - static_cast<std::int64_t>((results - job.number) * kDayS / results);
    file.execute(jobs, std::nullopt);
  }
}

}  // namespace tw::lab
