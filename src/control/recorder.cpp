#include "control/recorder.h"

#include "control/results/stand_ins.h"

namespace tw::control {

void Recorder::on(RelayId from, recording::Message message) {
  if (auto* const task = std::get_if<recording::Task>(&message.body))
    return keeper.on(from, std::move(*task));
  if (const auto* const lost = std::get_if<recording::Lost>(&message.body)) return mender.on(from, *lost);
  const auto tell_sweeps = [&](const auto&... answer) {
    for (std::optional<recording::Sweep>* sweep : {&mender.sweep, &eviction_check.sweep, &hand_over.sweep}) {
      if (*sweep) (*sweep)->on(answer...);
    }
  };
  std::visit(Overloaded{[&](recording::Offered& offered) { outbox.on(from, offered); },
                        [&](recording::Holdings& holdings) {
                          if (holdings.readable) outbox.places.note(from, holdings.room.takes_pieces());
                          tell_sweeps(from, holdings);
                          hand_over.on(from, holdings);
                          searches.on(from, std::move(holdings));
                        },
                        [&](recording::Pulled& pulled) {
                          reads.on(from, pulled);
                          tell_sweeps(pulled);
                        },
                        [&](recording::Listed& listed) {
                          if (from == context_.self) mender.on(listed);
                          // A far relay would wait a whole turn of probes to hear the word taken back.
                          context_.rehoming = mender.is_rehoming();
                          tell_sweeps(listed);
                          hand_over.evicted_ids.on(from, listed);
                        }},
             std::get<recording::Answer>(message.body));
}

void Recorder::beat() {
  // The last date that was agreed runs on with the clock, as it would in a file that had been open then.
  if (const auto offset_us = context_.calendar.offset_us()) context_.host.set_calendar_offset(offset_us);
  if (context_.draining) {
    outbox.hurry();
    eviction_check.sweep.reset();
    mender.stand_down();
  } else if (!is_joined(context_.self)) {
    eviction_check.beat();
    mender.beat();
  }
  context_.rehoming = mender.is_rehoming();
  outbox.beat();
  keeper.beat();
  searches.beat();
  reads.beat();
}

/// A relay that fell silent without draining may only be cut off from us.
bool Recorder::is_last_to_leave() const {
  return std::ranges::all_of(mesh().listed(),
                             [&](const Relay& relay) { return relay.entry || is_leaving(relay.id); });
}

Debt Recorder::debt_of_pieces(bool alone) const {
  return {.owed = outbox.has_unsafe_piece(alone)
                      ? "another relay to take the last pieces that its seats recorded"
                      : "",
          .progress = figures.pieces_kept};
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
