// Promise 2: every input gets a verdict, and the right one.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {
namespace {

void check_sequence(Case& c, const Connection& connection) {
  for (size_t i = 0; i < connection.verdicts.size(); ++i) {
    c.require("verdicts-in-order", connection.verdicts[i].seq == connection.next_seq + i, [&] {
      return fmt::format("player {} started at seq {}, and its verdict {} is for seq {}", connection.player,
                         connection.next_seq, i, connection.verdicts[i].seq);
    });
  }
  if (!closed_as_saved(connection)) return;
  c.require("none-is-dropped", connection.verdicts.size() == connection.inputs.size(), [&] {
    return fmt::format("player {} closed at {:.3f} s with {} verdicts for {} inputs", connection.player,
                       seconds(connection.closing.at), connection.verdicts.size(), connection.inputs.size());
  });
}

// What the judge knows of one player when it comes to an input.
struct Standing {
  uint32_t last_accepted_stamp = 0;
  uint32_t last_join = 0;
  bool was_on_time = false;  // With its last accepted input.
};

// As the verdict came. A starved authority's head lags behind its clock, by which it judges.
// So may the head of a player who is late.
uint32_t tick_due_when_told(const Case& c, const Fate& fate, const Standing& standing) {
  const bool is_punctual = standing.was_on_time && standing.last_accepted_stamp + 1 == fate.input->stamp;
  uint32_t due = is_punctual ? fate.told_with->head : fate.told_by;
  const auto is_starved = [](const Episode& episode) { return episode.starves || episode.stall; };
  if (!c.overlaps_episode({fate.verdict->at - 1s, fate.verdict->at}, is_starved)) return due;
  for (const Frame& frame : fate.connection->frames) {
    const auto since = fate.told_with->arrived - frame.arrived;
    if (&frame > fate.told_with || frame.epoch != fate.told_with->epoch || since > 1s) continue;
    due = std::max(due, frame.head + static_cast<uint32_t>(std::max<int64_t>(0, since * kTickRate / 1s)));
  }
  return due;
}

bool has_grounds(const Case& c, const Fate& fate, const Standing& standing) {
  const Input& input = *fate.input;
  const uint32_t late = fate.verdict->late_ticks;
  const bool in_order =
      input.stamp > standing.last_accepted_stamp && input.stamp >= fate.connection->first_tick;
  switch (fate.verdict->fate) {
    case TW_FATE_APPLIED:
      return in_order && late <= kWindowTicks;
    case TW_FATE_MOVED:
      return in_order && input.move_if_late && late > 0;
    case TW_FATE_TOO_LATE:
      return !input.move_if_late || would_move_past_an_order(c, fate);
    case TW_FATE_TOO_FAR_AHEAD:
      return !fate.judging_epoch() || input.stamp >= fate.frame_at_submission()->head + 2 * kWindowTicks;
    case TW_FATE_OUT_OF_ORDER:
      return !in_order || input.stamp < standing.last_join;
    default:  // A late input may find no tick left to move to.
      return !c.newest.final || input.stamp > c.newest.tick || fate.told_with == nullptr ||
             tick_due_when_told(c, fate, standing) >= std::min(input.stamp + kWindowTicks, c.newest.tick);
  }
}

void check_grounds(Case& c) {
  const std::vector<Mark> history = c.marks_since(c.newest.node, 0);
  std::array<Standing, kPlayers> standings;
  std::set<const Fate*> in_history;
  for (const Mark& mark : history) {
    if (mark.kind == kInputMark) in_history.insert(c.fate_of(mark));
  }
  for (const Fate& fate : c.fates) {
    Standing& standing = standings.at(fate.connection->player);
    if (fate.verdict == nullptr) {
      // Nobody is told the last verdicts of a player who is replaced.
      if (in_history.contains(&fate)) standing.last_accepted_stamp = fate.input->stamp;
      continue;
    }
    if (fate.verdict->fate == TW_FATE_OUT_OF_ORDER && fate.told_with != nullptr) {
      const auto join = std::ranges::find_if(history, [&](const Mark& mark) {
        return mark.kind == TW_JOINED && mark.player == fate.connection->player &&
               mark.tick <= fate.told_with->head + 1;
      });
      if (join != history.end()) standing.last_join = join->tick;
    }
    const auto evidence = [&] {
      return fmt::format("{}; move_if_late {}, last accepted stamp {}, first tick {}, newest tick {}",
                         fate.describe(), fate.input->move_if_late, standing.last_accepted_stamp,
                         fate.connection->first_tick, c.newest.tick);
    };
    c.require("verdict-has-grounds", has_grounds(c, fate, standing), evidence);
    c.count(fate.accepted() ? fate.verdict->fate == TW_FATE_MOVED ? "inputs moved" : "inputs applied"
                            : "inputs refused");
    if (!fate.accepted()) continue;
    standing.last_accepted_stamp = fate.input->stamp;
    standing.was_on_time = fate.verdict->late_ticks == 0;
    if (fate.told_with != nullptr) {
      c.require("verdict-follows-its-frame", fate.told_with->head >= fate.applied_at(), evidence);
    }
  }
}

}  // namespace

void check_verdicts(Case& c) {
  for (const Connection& connection : c.match.connections) check_sequence(c, connection);
  check_grounds(c);
}

}  // namespace audit
