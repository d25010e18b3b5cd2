#include "shard/seat/roll_call.h"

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

/// Its founder has yet to seat the first standbys. If any player has a ticket, the homes know of them.
bool is_of_a_birth(const between::Present& present) {
  return present.end.epoch == Epoch{1} && present.seating && present.seating->former.size() == 1;
}

}  // namespace

between::Present RollCall::answer(const between::Call& call, const Mesh& mesh, const Group* group) {
  between::Present present{.to = call.from,
                           .called_ms = call.called_ms,
                           .roll = roll_of(mesh.listed()),
                           .joined_roll = roll_of(mesh.joined())};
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

void RollCall::hear(const order::LastSeen& seen, Instant now) {
  if (std::ranges::count(seen.seats, group_.self().relay) == 0) return;
  for (const RelayId relay : seen.seats) note_fellow({relay}, now);
}

void RollCall::note_fellow(SeatId seat, Instant now) {
  if (is_joined(seat.relay) && seat.relay != group_.self().relay &&
      std::ranges::count(fellows_, seat, &Fellow::seat) == 0)
    fellows_.push_back({seat, stamp_of(now)});
}

void RollCall::review_fellows(Instant now) {
  for (const auto& [relay, present] : answers_) {
    if (!present.seating || !present.seating->has(group_.self()) || is_of_a_birth(present)) continue;
    for (const SeatId seat : present.seating->members()) note_fellow(seat, now);
  }
  for (Fellow& fellow : fellows_) {
    const auto found = answers_.find(fellow.seat.relay);
    const bool has_answered = found != answers_.end() && found->second.called_ms >= fellow.named_ms;
    // One that only the homes named is a fellow by its own answer now, or else is none.
    const SeatToken token = fellow.seat.token;
    fellow.gone |= (has_answered && (token == SeatToken{} || token != found->second.seat)) ||
                   fellow.seat.relay == group_.dead().relay ||
                   std::ranges::count(context_.view->ended, fellow.seat.relay) != 0;
  }
}

void RollCall::name_fellows(std::set<RelayId>& relays) const {
  for (const Fellow& fellow : fellows_) {
    if (!fellow.gone) relays.insert(fellow.seat.relay);
  }
}

bool RollCall::is_passed_over() const {
  return is_recruit() && std::ranges::any_of(answers_, [&](const auto& entry) {
           const between::Present& its = entry.second;
           return its.seating && its.settled_in > group_.last_authority().epoch &&
                  !its.seating->has(group_.self());
         });
}

bool RollCall::could_win_with_us(const between::Present& candidate, bool awaits_joined) const {
  const auto could_vote = [&](SeatId seat) {
    const auto found = answers_.find(seat.relay);
    if (found != answers_.end())
      return found->second.seat == seat.token && found->second.end <= candidate.end;
    if (!is_joined(seat.relay)) return context_.mesh().find(seat.relay) != nullptr;
    const auto fellow = std::ranges::find(fellows_, seat, &Fellow::seat);
    return fellow != fellows_.end() ? !fellow->gone : awaits_joined;
  };
  return candidate.seating && candidate.seating->has(group_.self()) &&
         candidate.seating->is_quorum(could_vote);
}

void RollCall::review(Instant now) {
  if (spare_) return;
  std::erase_if(answers_,
                [&](const auto& entry) { return entry.second.called_ms < stamp_of(now - kAnswerLife); });
  const between::Present& own = answers_[group_.self().relay] =
      answer({.called_ms = stamp_of(now)}, context_.mesh(), &group_);

  review_fellows(now);

  const bool awaits_joined = !context_.view->has_had_joined || now < silent_since_ + kJoinedForgottenAfter;
  std::set<RelayId> to_call;
  for (const auto& [relay, present] : answers_) {
    if (!could_win_with_us(present, awaits_joined)) continue;
    for (const SeatId seat : present.seating->members()) to_call.insert(seat.relay);
  }
  // A successor knows nothing of the recruits of the authority before it.
  for (const SeatId seat : group_.log().seating().members()) {
    if (is_recruit() && !to_call.contains(seat.relay)) call(seat.relay, now);
  }
  for (const Fellow& fellow : fellows_) {
    if (!fellow.gone && !answers_.contains(fellow.seat.relay)) to_call.insert(fellow.seat.relay);
  }
  // The whole mesh is troubled only when that could settle the matter.
  if (to_call.empty() && (awaits_joined || context_.draining)) {
    for (const Relay& relay : awaits_joined ? std::span(context_.mesh().relays) : context_.mesh().listed()) {
      if (relay.entry || answers_.contains(relay.id)) continue;
      if (!context_.view->of(relay).up) return;
      to_call.insert(relay.id);
    }
    spare_ = to_call.empty() && std::ranges::all_of(answers_, [&](const auto& entry) {
               return entry.second.roll == own.roll &&
                      (!awaits_joined || entry.second.joined_roll == own.joined_roll);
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
