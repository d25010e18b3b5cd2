#include "lab/sim/disorder.h"

#include "lab/sim/fixture.h"

namespace tw::sim {
namespace {

constexpr Duration kFirstDate = 1'800'000'000s;
constexpr Duration kHoldMax = 150ms;
constexpr Duration kEndingTime = 1500ms;
/// Far more than all the jumps of a run's monotonic clocks.
constexpr Duration kStepMin = 2h;

}  // namespace

Disorder::Disorder(World& world, std::uint64_t seed)
    : world_(world), dice_(seed), reorders_(dice_.chance(0.25)) {
  for (const auto& machine : world.machines) {
    machine->calendar_offset = kFirstDate;
    machine->recording_store.extra_latency = 100ms;  // A relay gathers pieces for so long before it commits.
  }
  if (dice_.chance(0.2)) wrong_site_ = static_cast<SiteIndex>(dice_.below(world.mesh->sites.size()));
}

void Disorder::reorder(Duration span) {
  const auto some = [&] { return dice_.chance(0.5) ? ~NodeSet{0} : static_cast<NodeSet>(dice_.next()); };
  const NodeSet from = some();
  const NodeSet to = some();
  const Reordering reordering{0.4 * dice_.unit(), dice_.chance(0.5) ? kHoldMax : dice_.between({}, kHoldMax)};
  fault::reorder(world_, from, to, reordering, span);
}

void Disorder::strike_within(Duration span) {
  if (reorders_ && dice_.chance(0.7)) reorder(dice_.between(span / 2, span));
  if (!wrong_site_) return;
  const Duration size = dice_.between(kStepMin, 1000h);
  const Duration by = dice_.chance(0.7) ? size : -size;
  const Duration wait = dice_.between({}, span / 2);
  world_.timeline.after(wait, [this, by, length = dice_.between({}, span - wait)] {
    for (const auto& machine : world_.machines) {
      if (machine->relay().site == wrong_site_) fault::step_calendar(world_, machine->node(), by, length);
    }
  });
}

void Disorder::strike_at_the_end() {
  const bool crashes = dice_.chance(0.1);
  if (!reorders_ && !wrong_site_ && !crashes) return;
  strike_within(2 * kEndingTime);
  for (const auto& fixture : world_.fixtures) fixture->end();
  if (crashes) crash_at_the_save();
  world_.run_for(kEndingTime);
}

void Disorder::crash_at_the_save() {
  const Fixture& fixture = *world_.fixtures.front();
  if (!fixture.is_created()) return;
  const Instant limit = world_.timeline.now() + kEndingTime;
  const std::size_t sites = 1 + dice_.below(2);
  while (world_.sites_that_stored(fixture.id()) < sites && world_.timeline.now() < limit) world_.run_for(1ms);
  for (const auto& machine : world_.machines) {
    if (dice_.chance(0.8)) fault::crash(world_, machine->node(), dice_.between(1ms, 1s));
  }
}

void Disorder::check_dates() {
  for (const auto& machine : world_.machines) {
    const std::string& name = machine->relay().name;
    for (const auto& [match, copy] : machine->disk.copies()) {
      const Duration error = std::chrono::seconds(copy.stored_at_s) - kFirstDate;
      if (copy.stored_at_s != store::kUndated && std::chrono::abs(error) > kStepMin / 2)
        world_.failures.add("calendar", "{} has a result whose date is {} s ahead", name, error / 1s);
      if (ending_of(copy.result) && end_date_of(copy.result) == MatchDate{})
        world_.failures.add("calendar", "{} has a result that does not say when it ended", name);
    }
    for (const auto& fixture : world_.fixtures) {
      if (!fixture->is_created() || machine->recording_store.usage.recordings == 0) continue;
      const recording::Task seek = recording::Seek{0, fixture->id()};
      const recording::TaskDone done = machine->recording_store.execute({&seek, 1}, machine->now());
      const std::chrono::microseconds age(std::get<recording::Holdings>(done.answers.at(0)).age_us);
      if (age > kStepMin / 2)
        world_.failures.add("calendar", "{} has a recording that is {} s old", name, age / 1s);
    }
  }
}

}  // namespace tw::sim
