#include "shard/seat/roll_call.h"

#include <set>

#include "mesh/scatter.h"

namespace tw {
namespace {

/// Answers must show the whole mesh at about one time, and a few may have to be asked for again.
constexpr Duration kAnswerLife = 4s;

std::int64_t stamp_of(Instant time) {
  return to_ms(time.time_since_epoch());
}

std::uint64_t roll_of(std::span<const Relay> relays) {
  std::uint64_t digest = 0;
  for (const Relay& relay : relays) {
    if (!relay.entry) digest = scatter(digest, static_cast<std::uint64_t>(relay.id));
  }
  return digest;
}

}  // namespace

between::Present RollCall::answer(const between::Call& call, const MeshView& view, const Group* group) {
  between::Present present{.to = call.from,
                           .called_ms = call.called_ms,
                           .roll = roll_of(view.mesh->listed()),
                           .knows_of_joined = view.has_had_joined || !view.mesh->joined().empty()};
  if (group == nullptr) return present;
  present.seat = group->self().token;
  const Log& log = group->log();
  present.end = log.end();
  if (log.seating().seats.empty()) return present;
  present.seating = log.seating();
  if (log.seating().revision <= log.committed()) present.settled_in = log.epoch_at(log.committed());
  return present;
}

void RollCall::hear(RelayId from, const between::Present& present) {
  between::Present& known = answers_.try_emplace(from, present).first->second;
  if (present.called_ms > known.called_ms) known = present;
}

bool RollCall::is_passed_over() const {
  return is_recruit() && std::ranges::any_of(answers_, [&](const auto& entry) {
           const between::Present& its = entry.second;
           return its.seating && its.settled_in > group_.last_authority().epoch &&
                  !its.seating->has(group_.self());
         });
}

bool RollCall::could_win_with_us(const between::Present& candidate) const {
  const auto could_vote = [&](SeatId seat) {
    const auto found = answers_.find(seat.relay);
    if (found != answers_.end())
      return found->second.seat == seat.token && found->second.end <= candidate.end;
    return is_joined(seat.relay) || context_.mesh().find(seat.relay) != nullptr;
  };
  return candidate.seating && candidate.seating->has(group_.self()) &&
         candidate.seating->is_quorum(could_vote);
}

void RollCall::review(Instant now) {
  if (spare_) return;
  std::erase_if(answers_,
                [&](const auto& entry) { return entry.second.called_ms < stamp_of(now - kAnswerLife); });
  const between::Present& own = answers_[group_.self().relay] =
      answer({.called_ms = stamp_of(now)}, *context_.view, &group_);

  std::set<RelayId> to_call;
  for (const auto& [relay, present] : answers_) {
    if (!could_win_with_us(present)) continue;
    for (const SeatId seat : present.seating->members()) to_call.insert(seat.relay);
  }
  // A successor knows nothing of the recruits of the authority before it.
  for (const SeatId seat : group_.log().seating().members()) {
    if (is_recruit() && !to_call.contains(seat.relay)) call(seat.relay, now);
  }
  // The whole mesh is troubled only when that could settle the matter.
  if (to_call.empty() && !own.knows_of_joined) {
    for (const Relay& relay : context_.mesh().listed()) {
      if (relay.entry || answers_.contains(relay.id)) continue;
      if (!context_.view->of(relay).up) return;
      to_call.insert(relay.id);
    }
    spare_ = to_call.empty() && std::ranges::all_of(answers_, [&](const auto& entry) {
               return entry.second.roll == own.roll && !entry.second.knows_of_joined;
             });
  }
  for (const RelayId relay : to_call) call(relay, now);
}

void RollCall::call(RelayId relay, Instant now) {
  if (relay == group_.self().relay) return;
  context_.egress.couriers.widen_search_for(context_.egress.peer_for(relay, match_));
  context_.egress.send(relay, match_, Traffic::kLog,
                       between::Call{match_, group_.self().token, stamp_of(now)});
}

}  // namespace tw
