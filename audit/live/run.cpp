#include "audit/live/run.h"

#include <fmt/format.h>

#include <csignal>

#include "audit/live/rotation.h"
#include "audit/live/saboteur.h"

namespace audit {
namespace {

// A group is meant to be whole again within 2 s, so each episode starts from a healthy mesh.
constexpr Time kCalm = 2500ms;
constexpr Time kPincerHold = 25s;  // Longer than a drain may take without cause.
constexpr Time kEmptyMatchTimeMax = 150s;

void watch_for_overflows(const std::stop_token& stop, const Network& network,
                         std::vector<Overflow>& overflows) {
  std::map<uint64_t, uint64_t> known;
  for (Time looked = now(); !stop.stop_requested(); std::this_thread::sleep_for(250ms)) {
    const Time before = std::exchange(looked, now());
    for (const auto& [socket, drops] : network.drops()) {
      if (std::exchange(known[socket], drops.count) != drops.count)
        overflows.push_back({drops.relay, {before, now()}});
    }
  }
}

using Note = std::function<void(const Episode&)>;

std::vector<std::function<Episode()>> steps_of_upgrade(const Plan& plan, Saboteur& saboteur) {
  std::vector<std::function<Episode()>> steps;
  const auto roll = [&](Release release) {
    for (uint32_t relay = 0; relay < plan.shape.processes(); ++relay)
      steps.emplace_back([&saboteur, relay, release] { return saboteur.roll(relay, release); });
  };
  if (!plan.upgrade_from.empty()) roll(Release::kNewer);
  if (plan.goes_back) roll(Release::kOlder);
  if (plan.goes_back && plan.raise_to != 0) roll(Release::kNewer);
  if (plan.raise_to != 0) steps.emplace_back([&] { return saboteur.raise_version(plan.raise_to); });
  return steps;
}

// After every second episode comes one more, aimed at leases. An upgrade goes a relay at a time between them.
void make_trouble(const Plan& plan, Saboteur& saboteur, Backend& backend, Rotation& rotation, Record& record,
                  const Note& note) {
  const std::vector<std::function<Episode()>> steps = steps_of_upgrade(plan, saboteur);
  const auto upgrades = static_cast<uint32_t>(steps.size());
  const auto after_calm = [&](auto act) {
    std::this_thread::sleep_for(kCalm);
    rotation.confirm();
    note(act());
  };
  for (uint32_t turn = 0; turn < std::max(plan.episodes, upgrades); ++turn) {
    if (turn < upgrades) after_calm(steps[turn]);
    if (turn < upgrades) record.upgraded_at = now();
    if (turn >= plan.episodes) continue;
    after_calm([&] { return saboteur.strike([&] { rotation.advance(); }); });
    if (turn % 2 == 1) after_calm([&] { return turn % 4 == 1 ? saboteur.ambush() : saboteur.starve(); });
    if (turn % 2 == 1) continue;
    if (plan.shape.narrow_lines) after_calm([&] { return saboteur.narrow(); });
    if (plan.shape.step_us > 0) after_calm([&] { return saboteur.squeeze(); });
    if (plan.shape.entries > 0) after_calm([&] { return saboteur.strike_entry(); });
  }
  if (upgrades == 0) after_calm([&] { return saboteur.pincer(plan.seed % 4 == 2 ? kNever : kPincerHold); });
  std::this_thread::sleep_for(kCalm);

  // Chance seldom strikes the one right seat of a game that diverges.
  const std::string match = backend.begin_diverging_match();
  after_calm([&] { return saboteur.stun_authority(match); });
  after_calm([&] { return saboteur.remove_authority(match, plan.seed % 3 == 0); });

  // The worst lines that promise 5 counts as one failure.
  after_calm([&] { return saboteur.degrade({.loss_percent = 20}); });
  after_calm([&] { return saboteur.degrade({.delay = 50ms}); });
  std::this_thread::sleep_for(kCalm);
}

// They live through the first minute of faults.
void begin_empty_matches(const Plan& plan, Backend& backend) {
  for (const Attendance attendance : {Attendance::kNobodyJoins, Attendance::kEverybodyVanishes}) {
    backend.begin_empty_match(attendance, {});
    backend.begin_empty_match(
        attendance, plan.upgrade_from.empty() ? std::vector<uint32_t>{0, 1, 2} : std::vector<uint32_t>{});
  }
}

// A short run has too few faults to go with every step.
void finish_rotation(Rotation& rotation) {
  rotation.confirm();
  while (!rotation.is_done()) {
    rotation.advance();
    std::this_thread::sleep_for(kCalm);
    rotation.confirm();
  }
}

// Lets about half of the results expire, and gives them each chance to come back.
void expire_results(Mesh& mesh, Saboteur& saboteur, Backend& backend, Record& record, const Note& note) {
  const auto read_after_calm = [&] {
    std::this_thread::sleep_for(kCalm);
    backend.read_back(20s);
  };
  saboteur.back_up(0);
  record.retention =
      std::chrono::floor<std::chrono::seconds>(now() - record.episodes.at(record.episodes.size() / 2).began);
  record.retention_in_force.began = now();
  mesh.set_retention(record.retention);
  read_after_calm();
  note(saboteur.swap_disk(0, Disk::kOld));
  read_after_calm();
  note(saboteur.swap_disk(1, Disk::kEmpty));
  read_after_calm();
  record.retention_in_force.ended = now();
  mesh.set_retention(kNever);
  read_after_calm();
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

  Record record{.sites = plan.shape.sites,
                .seats = std::min(plan.shape.seats, plan.shape.sites),
                .first_entry = plan.shape.relays()};
  const std::string program = plan.program.empty() ? TIDEWATER_PROGRAM : plan.program;
  Dice dice(plan.seed);
  Network network(plan.shape, dice.bits());
  Mesh mesh(plan.shape, network, plan.folder, program, plan.upgrade_from);
  Api api(plan.shape, network, mesh.old_token());
  Backend backend(api, network, !plan.upgrade_from.empty(), program, plan.folder, dice.bits());
  Saboteur saboteur(plan.shape, network, mesh, api, backend, dice.bits());
  Rotation rotation(mesh, api, backend, record);
  std::jthread watcher(
      [&](const std::stop_token& stop) { watch_for_overflows(stop, network, record.overflows); });
  const auto note = [&](const Episode& episode) {
    progress << fmt::format("{:7.3f} s  {}", episode.began / 1.0s, episode.what) << std::endl;
    record.episodes.push_back(episode);
  };

  api.await_ready();
  begin_empty_matches(plan, backend);
  backend.keep_running(plan.matches);
  make_trouble(plan, saboteur, backend, rotation, record, note);
  backend.keep_running(0);
  await(kEmptyMatchTimeMax, [&] { return backend.are_over(true, now()); });
  backend.wind_down(20s);
  finish_rotation(rotation);
  backend.read_back(20s);
  record.feed_waits.push_back(backend.await_endings(30s));

  note(saboteur.black_out());
  backend.wind_down(0s);
  backend.read_back(20s);
  record.feed_waits.push_back(backend.await_endings(30s));
  expire_results(mesh, saboteur, backend, record, note);

  mesh.revive_the_dead();
  watcher = {};
  mesh.hand_in(record);
  record.drains = saboteur.drains();
  backend.hand_in(record);
  record.exchanges = network.exchanges();
  record.stalls = network.shut_down();
  return record;
}

}  // namespace audit
