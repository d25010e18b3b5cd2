#include "control/recorder.h"

#include <fmt/format.h>

#include "control/results/stand_ins.h"

namespace tw::control {
namespace {

/// For second copies: enough to give up on one home and be answered by the next.
constexpr Duration kExitWaitMax = 3s;

}  // namespace

void Recorder::on(RelayId from, recording::Message message) {
  if (auto* const task = std::get_if<recording::Task>(&message.body))
    return keeper.on(from, std::move(*task));
  if (const auto* const lost = std::get_if<recording::Lost>(&message.body)) return mender.on(from, *lost);
  std::optional<recording::Sweep>& sweep = context_.draining ? hand_over.sweep : mender.sweep;
  std::visit(Overloaded{[&](recording::Offered& offered) { outbox.on(from, offered); },
                        [&](recording::Holdings& holdings) {
                          if (sweep) sweep->on(from, holdings);
                          searches.on(from, std::move(holdings));
                        },
                        [&](recording::Pulled& pulled) {
                          reads.on(from, pulled);
                          if (sweep) sweep->on(std::move(pulled));
                        },
                        [&](recording::Listed& listed) {
                          if (sweep) sweep->on(listed);
                        }},
             std::get<recording::Answer>(message.body));
}

void Recorder::beat() {
  context_.host.set_calendar_offset(context_.calendar.offset_us());
  if (context_.draining) {
    outbox.hurry();
    mender.stand_down();
  } else if (!is_joined(context_.self)) {
    mender.beat();
  }
  outbox.beat();
  keeper.beat();
  searches.beat();
  reads.beat();
}

bool Recorder::may_exit(Instant emptied_at) {
  using State = recording::HandOver::State;
  hand_over.beat();
  const State state = hand_over.state();
  figures.drain_debt = hand_over.debt();
  if (state == State::kOwing || (!outbox.empty() && context_.now < emptied_at + kExitWaitMax)) return false;
  if (std::exchange(logged_, state) == state) return true;
  if (state == State::kStuck) {
    context_.host.log(
        ControlHost::Severity::kWarning,
        fmt::format("drain_stuck waited_for=\"{}\" advice=\"keep this disk\"", figures.drain_debt));
  } else if (keeps_last_copies()) {
    context_.host.log(
        ControlHost::Severity::kInfo,
        fmt::format("recordings_stay count={} why=\"no other relay stays\"", figures.usage.recordings));
  }
  return true;
}

std::vector<RelayId> Recorder::stand_ins(const MatchId& match) const {
  const Slot slot = slot_of(match);
  std::vector<RelayId> staff = StandIns(context_, watch_).staff_of(slot);
  std::erase_if(staff, [&](RelayId relay) { return context_.homes.includes(slot, relay); });
  return staff;
}

bool Recorder::is_lost(RelayId relay) const {
  return watch_.is_lost(relay);
}

bool Recorder::stays(RelayId relay) const {
  return !watch_.is_lost(relay) && !is_leaving(relay);
}

bool Recorder::is_leaving(RelayId relay) const {
  if (relay == context_.self) return context_.draining;
  const MeshView& view = *watch_.view();
  const Relay* const listed = view.mesh->find(relay);
  return listed == nullptr || view.of(*listed).draining ||
         (watch_.started_alone() && !is_joined(context_.self));
}

void Recorder::reply(std::uint64_t request, recording::Reply reply) {
  std::visit([&](auto& kind) { context_.host.reply(request, std::move(kind)); }, reply);
}

}  // namespace tw::control
