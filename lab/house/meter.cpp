#include "lab/house/meter.h"

#include "lab/sim/fixture.h"

namespace tw::house {
namespace {

constexpr Duration kLookPeriod = 5ms;

}  // namespace

Meter::Meter(sim::World& world) : world_(world) {
  world.on_report = [this](sim::Node relay, const Report& report) {
    if (const auto* const load = std::get_if<report::Load>(&report)) hear(relay, *load);
    if (const auto* const line = std::get_if<report::Activity>(&report)) hear(relay, *line);
  };
}

Phase Meter::measure(Duration span, std::optional<sim::Node> struck) {
  struck_ = struck;
  counts_.clear();
  moves_.clear();
  phase_ = {.whole_after = 0s, .seats_before = struck_seats()};
  const Instant began = world_.timeline.now();
  for (Duration passed = kLookPeriod; passed <= span; passed += kLookPeriod) {
    world_.run_for(kLookPeriod);
    look(began);
    if (passed == 1s) phase_.late_at_first = late_share();
  }
  phase_.on_time = 1 - late_share();
  phase_.seats_left = struck_seats();
  for (const auto& [relay, count] : counts_) {
    phase_.busy += count.busy / count.reports / static_cast<double>(counts_.size());
    phase_.busiest = std::max(phase_.busiest, count.busy / count.reports);
  }
  return phase_;
}

sim::Node Meter::busiest() const {
  return std::ranges::max_element(last_, {},
                                  [&](const auto& each) {
                                    return std::pair(world_.machines[each.first]->is_running(),
                                                     each.second.leading);
                                  })
      ->first;
}

void Meter::hear(sim::Node relay, const report::Load& load) {
  const ShardCounters before = std::exchange(last_[relay], load).counters;
  if (relay == struck_) return;
  Count& count = counts_[relay];
  count.ticks += static_cast<double>(load.counters.ticks - before.ticks);
  count.late += static_cast<double>(load.counters.late_ticks - before.late_ticks);
  count.busy += load.busy;
  ++count.reports;
}

void Meter::hear(sim::Node relay, const report::Activity& line) {
  using Kind = report::Activity::Kind;
  if (line.kind != Kind::kTookOver && line.kind != Kind::kInherited) return;
  ++phase_.moves;
  if (relay != struck_ && sim::node_of(line.other) != struck_) ++phase_.sound_moves;
  phase_.most_moves = std::max(phase_.most_moves, ++moves_[line.match]);
}

void Meter::look(Instant began) {
  const Instant now = world_.timeline.now();
  bool are_whole = struck_seats() == 0;
  for (const auto& match : world_.fixtures) {
    if (!match->is_created()) continue;
    are_whole = are_whole && match->roll().newest().whole;
    for (const auto& player : match->players) {
      const Instant since = player->experience().last_confirmation;
      if (since == kLongAgo) continue;  // It has yet to join.
      Duration& longest = since < began + Phase::kFirst ? phase_.first_wait : phase_.later_wait;
      longest = std::max(longest, now - since);
    }
  }
  phase_.whole_after = are_whole ? std::optional(phase_.whole_after.value_or(now - began)) : std::nullopt;
}

double Meter::late_share() const {
  Count all;
  for (const auto& [relay, count] : counts_) {
    all.ticks += count.ticks;
    all.late += count.late;
  }
  return all.late / std::max(all.ticks, 1.0);
}

unsigned Meter::struck_seats() const {
  if (!struck_) return 0;
  const RelayId relay = world_.mesh->relays[*struck_].id;
  unsigned seats = 0;
  for (const auto& match : world_.fixtures) {
    if (match->is_created())
      seats += static_cast<unsigned>(std::ranges::count(match->roll().newest().seats, relay));
  }
  return seats;
}

}  // namespace tw::house
