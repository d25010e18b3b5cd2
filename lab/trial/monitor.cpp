#include "lab/trial/monitor.h"

#include <numeric>

#include "net/clock.h"

namespace tw::lab {

Monitor::Monitor(Circumstances& circumstances, Rig& rig, const Venue& venue, TrialTotals& totals,
                 bool meter_stalls)
    : around_(circumstances),
      rig_(rig),
      totals_(totals),
      link_drops_(venue),
      dice_(circumstances.scenario.seed + 1),
      latest_(circumstances.scenario.relays.size(), {.at = circumstances.timed.from, .ready = true}),
      ran_after_(latest_.size(), circumstances.timed.from) {
  totals_.relays.resize(latest_.size());
  around_.tick_rate = totals.tick_rate;
  if (meter_stalls) stall_meter_.emplace();
}

void Monitor::poll(Instant now) {
  rig_.mail.throw_any_error();
  around_.lapses = rig_.weather.lapses();
  if (stall_meter_) around_.long_stalls = stall_meter_->long_stalls();
  if (now >= drops_read_ + 20ms) note_drops();
  for (RelayStatus& status : rig_.mail.statuses.take()) note(std::move(status));
  std::ranges::move(rig_.mesh.tend(), std::back_inserter(totals_.mishaps));
  if (now < next_weighing_) return;
  next_weighing_ = now + 500ms;
  if (stall_meter_) around_.stalls = stall_meter_->shadows();
  for (RelayNumber relay = 0; relay < latest_.size(); ++relay) {
    totals_.relays[relay].peak_rss_mib = rig_.mesh.peak_rss_mib(relay);
    const RelayLine& out = rig_.weather.line_from(relay);
    const RelayLine& in = rig_.weather.line_to(relay);
    totals_.relays[relay].line_out = out.figures();
    totals_.relays[relay].line_in = in.figures();
    around_.full_lines[relay] = out.full_times();
    std::ranges::copy(in.full_times(), std::back_inserter(around_.full_lines[relay]));
  }
}

void Monitor::note_drops() {
  const Instant since = std::exchange(drops_read_, net::now());
  for (RelayNumber relay = 0; const LinkDrops::Drops& drops : link_drops_.take()) {
    if (drops.up > 0) around_.overflows.push_back({relay, {since, net::now()}});
    dropped_.up += drops.up;
    dropped_.down += drops.down;
    ++relay;
  }
}

void Monitor::note(RelayStatus status) {
  RelayFigures& relay = totals_.relays[status.relay];
  relay.most_led = std::max(relay.most_led, status.leading);
  if (status.activity_missed > 0 && !std::exchange(feed_overflowed_, true)) {
    totals_.mishaps.push_back("the lab fell behind the activity feed of " +
                              around_.scenario.relays[status.relay].name);
  }
  if (status.counters["overflowed_datagrams"] > 0) {
    // A shard counts its losses once a second, but only while it runs.
    around_.overflows.push_back(
        {status.relay, {std::min(ran_after_[status.relay], status.at) - 1s, net::now()}});
  }
  if (status.counters["player_datagrams_in"] + status.counters["ticks"] + status.counters["trunk_bytes_out"] >
      0)
    ran_after_[status.relay] = latest_[status.relay].at;
  if (around_.timed.contains(status.at)) {
    totals_.timeline.add(status, around_.timed);
    for (const auto& [name, count] : status.counters) relay.counters[name] += count;
    for (std::size_t steps = 0; steps < status.ticks_by_steps.size(); ++steps) {
      totals_.steps_per_tick.add(static_cast<double>(steps), status.ticks_by_steps[steps]);
    }
  }
  latest_[status.relay] = std::move(status);
}

void Monitor::read_cpu(int sign) {
  for (RelayNumber relay = 0; relay < latest_.size(); ++relay) {
    const CpuUse use = rig_.mesh.cpu_use(relay);
    totals_.relays[relay].cpu_time += sign * use.total;
    cpu_use_.add(use, sign);
  }
}

std::vector<RelayNumber> Monitor::healthy() const {
  std::vector<RelayNumber> all(latest_.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<RelayNumber> well = all;
  std::erase_if(well, [&](RelayNumber relay) {
    const auto ails = [&](const Strike& strike) {
      return (strike.stops(relay) || strike.isolates(relay)) && latest_[relay].at < strike.until;
    };
    return !latest_[relay].ready || !rig_.mesh.is_running(relay) ||
           std::ranges::any_of(around_.strikes, ails);
  });
  return well.empty() ? all : well;
}

RelayNumber Monitor::any_healthy() {
  const std::vector<RelayNumber> relays = healthy();
  return relays[dice_.below(relays.size())];
}

RelayNumber Monitor::healthy_near(City city) {
  const Scenario& scenario = around_.scenario;
  const auto distance = [&](RelayNumber relay) {
    return scenario.geography.round_trip(city, scenario.city_of(relay));
  };
  std::vector<RelayNumber> relays = healthy();
  const Duration least = distance(std::ranges::min(relays, {}, distance));
  std::erase_if(relays, [&](RelayNumber relay) { return distance(relay) > least; });
  return relays[dice_.below(relays.size())];
}

std::vector<double> Monitor::busy_by_site() const {
  std::vector<double> busy(around_.scenario.sites.size());
  std::vector<int> relays(busy.size());
  for (RelayNumber relay = 0; relay < latest_.size(); ++relay) {
    const SiteNumber site = around_.scenario.relays[relay].site;
    const RelayPlan& plan = around_.scenario.relays[relay];
    if (!plan.entry && (!plan.grown || rig_.mesh.is_running(relay)))
      busy[site] += (latest_[relay].busy - busy[site]) / ++relays[site];
  }
  return busy;
}

}  // namespace tw::lab
