#include "control/peers/inspections.h"

#include <fmt/format.h>

#include "control/peers/drain_wait.h"
#include "control/peers/link_figures.h"

namespace tw::control {
namespace {

constexpr Duration kRepeatPeriod = 400ms;

void add(Inspection& inspection, const ShardCounters& counters) {
  inspection.ticks += counters.ticks;
  inspection.late_ticks += counters.late_ticks;
  inspection.gated_ticks += counters.gated_ticks;
  inspection.player_bytes_out += counters.player_bytes_out;
  inspection.trunk_bytes_out += counters.trunk_bytes_out;
  for (std::size_t steps = 0; steps < counters.ticks_by_steps.size(); ++steps)
    inspection.ticks_by_steps[steps] += counters.ticks_by_steps[steps];
}

}  // namespace

void Inspections::start(RequestId id, const request::Inspect& request) {
  if (pending_.size() >= kPendingMax) {
    return context_.host.reply(id, reply::Unavailable{"too many questions are waiting for relays", 1s});
  }
  const Question question = context_.new_question();
  send(pending_[question] = {id, request, {question, request.filter}, context_.now + kPatience});
}

void Inspections::send(Pending& pending) {
  pending.repeat_at = context_.now + kRepeatPeriod;
  if (context_.mesh->find(pending.request.relay) != nullptr)
    context_.send(pending.request.relay, pending.message);
}

void Inspections::on(RelayId from, Inspected inspected) {
  const auto found = pending_.find(inspected.question);
  if (found == pending_.end() || found->second.request.relay != from) return;
  Pending& pending = found->second;
  if (pending.request.drain && !pending.message.drain_run) {
    // The order names one run, so that a repeat cannot drain the relay again after it has restarted. It is a
    // new question, so that a late answer to the first does not pass for obedience.
    Pending order = std::move(pending_.extract(found).mapped());
    order.message = {context_.new_question(), order.request.filter, inspected.inspection.run,
                     order.request.give_up_seats};
    return send(pending_[order.message.question] = order);
  }
  if (pending.request.drain && !inspected.inspection.draining) return;
  context_.host.reply(pending.id, reply::Inspected{std::move(inspected.inspection)});
  pending_.erase(found);
}

void Inspections::beat() {
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    Pending& pending = entry->second;
    if (context_.now < pending.deadline) {
      if (context_.now >= pending.repeat_at) send(pending);
      ++entry;
      continue;
    }
    const std::string why =
        fmt::format("the relay {} did not answer", context_.name_of(pending.request.relay));
    context_.host.reply(pending.id, reply::Unavailable{why, 1s});
    entry = pending_.erase(entry);
  }
}

void Inspections::answer(RelayId from, const Inspect& inspect, const reply::Status& status) {
  const MeshView& view = *watch_.view();
  const LinkFigures link(status);
  Inspection inspection{.run = run_,
                        .uptime_us = static_cast<std::uint64_t>(to_us(status.uptime)),
                        .draining = status.draining,
                        .drain_waits_for = drain_waits_for(status),
                        .load = view.of(view.me()).load,
                        .results_stored = status.results_stored,
                        .store_trouble = status.store_trouble,
                        .disk_free_bytes = status.disk_free_bytes,
                        .disk_low = status.disk_low,
                        .link_use_bytes_per_s = link.use,
                        .link_limit_bytes_per_s = link.limit,
                        .link_queueing_us = static_cast<std::uint64_t>(to_us(link.queueing)),
                        .trunk_bytes_out = status.counters.trunk_bytes_out,
                        .events = feed_.notable(inspect.filter.about, context_.now)};
  for (const report::Load& load : status.shards) add(inspection, load.counters);
  if (!inspect.filter.about) {
    inspection.trunks = trunks();
    inspection.matches = leads_.list(inspect.filter.after, Inspection::kMatchesMax + 1);
    inspection.more_matches = inspection.matches.size() > Inspection::kMatchesMax;
    if (inspection.more_matches) inspection.matches.pop_back();
  } else if (inspect.filter.states_from) {
    inspection.states = divergences_.page(*inspect.filter.about, *inspect.filter.states_from);
  }
  context_.send(from, Inspected{inspect.question, std::move(inspection)});
}

std::vector<Inspection::Trunk> Inspections::trunks() const {
  const MeshView& view = *watch_.view();
  std::vector<Inspection::Trunk> trunks;
  for (const Site& site : view.mesh->sites) trunks.push_back({.site = site.label()});
  for (const Relay& relay : view.mesh->relays) {
    const RelayCondition& condition = view.of(relay);
    Inspection::Trunk& trunk = trunks[relay.site];
    ++trunk.relays;
    if (!condition.up) continue;
    ++trunk.heard;
    if (!condition.rtt) continue;
    const auto rtt_us = static_cast<std::uint64_t>(to_us(*condition.rtt));
    trunk.rtt_us = std::min(trunk.rtt_us.value_or(rtt_us), rtt_us);
  }
  return trunks;
}

}  // namespace tw::control
