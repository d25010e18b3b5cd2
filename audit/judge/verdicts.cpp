// Promise 2: every input gets a verdict, and the right one.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {
namespace {

// The relay turns kernel timestamps into its own clock, and its ticks lie on beats of about 2 ms.
constexpr Time kClockSlack = 3ms;

Time time_of(uint32_t ticks) {
  return Time(1s) * ticks / kTickRate;
}

const Frame* frame_at_submission(const Fate& fate) {
  return fate.input->frames_seen == 0 ? nullptr : &fate.connection->frames[fate.input->frames_seen - 1];
}

// The epoch that judged the input, if there can be no doubt.
std::optional<uint32_t> judging_epoch(const Fate& fate) {
  const Frame* before = frame_at_submission(fate);
  if (before == nullptr || fate.told_with == nullptr || before->epoch != fate.told_with->epoch)
    return std::nullopt;
  return before->epoch;
}

void check_sequence(Case& c, const Connection& connection) {
  for (size_t i = 0; i < connection.verdicts.size(); ++i) {
    c.require("verdicts-in-order", connection.verdicts[i].seq == connection.next_seq + i, [&] {
      return fmt::format("player {} started at seq {}, and its verdict {} is for seq {}", connection.player,
                         connection.next_seq, i, connection.verdicts[i].seq);
    });
  }
  if (!saw_the_end(connection)) return;
  c.require("none-is-dropped", connection.verdicts.size() == connection.inputs.size(), [&] {
    return fmt::format("player {} closed at {:.3f} s with {} verdicts for {} inputs", connection.player,
                       seconds(connection.closing.at), connection.verdicts.size(), connection.inputs.size());
  });
}

// What the judge knows of one player when it comes to an input.
struct Standing {
  uint32_t last_accepted_stamp = 0;
  uint32_t last_join = 0;
};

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
      return !input.move_if_late;
    case TW_FATE_TOO_FAR_AHEAD:
      return !judging_epoch(fate) || input.stamp >= frame_at_submission(fate)->head + 2 * kWindowTicks;
    case TW_FATE_OUT_OF_ORDER:
      return !in_order || input.stamp < standing.last_join;
    default:  // A late input may find no tick left to move to.
      return !c.newest.final || input.stamp > c.newest.tick || fate.told_with == nullptr ||
             fate.told_with->head >= std::min(input.stamp + kWindowTicks, c.newest.tick);
  }
}

void check_grounds(Case& c) {
  const std::vector<Mark> history = c.marks_since(c.newest.node, 0);
  std::array<Standing, kPlayers> standings;
  for (const Fate& fate : c.fates) {
    if (fate.verdict == nullptr) continue;
    Standing& standing = standings.at(fate.connection->player);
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
    if (fate.told_with != nullptr) {
      c.require("verdict-follows-its-frame", fate.told_with->head >= fate.applied_at(), evidence);
    }
  }
}

// When each tick was due is bracketed from outside. It was due after an input that was on time for it was
// submitted, and before a frame that showed it was seen.
class DueTimes {
 public:
  explicit DueTimes(const Case& c) {
    for (const Fate& fate : c.fates) {
      const auto epoch = judging_epoch(fate);
      if (!epoch || fate.verdict->fate != TW_FATE_APPLIED || fate.verdict->late_ticks != 0) continue;
      Time& time = after_[{*epoch, fate.input->stamp}];
      time = std::max(time, fate.input->at);
    }
    for (const Connection& connection : c.match.connections) {
      for (const Frame& frame : connection.frames) {
        Time& time = before_.emplace(Place{frame.epoch, frame.head}, frame.at).first->second;
        time = std::min(time, frame.at);
      }
    }
  }

  std::optional<Time> earliest(uint32_t epoch, uint32_t tick) const {
    auto found = after_.upper_bound({epoch, tick});
    if (found == after_.begin() || (--found)->first.first != epoch) return std::nullopt;
    return found->second + time_of(tick - found->first.second);
  }

  std::optional<Time> latest(uint32_t epoch, uint32_t tick) const {
    const auto found = before_.lower_bound({epoch, tick});
    if (found == before_.end() || found->first.first != epoch) return std::nullopt;
    return found->second;
  }

 private:
  std::map<Place, Time> after_;
  std::map<Place, Time> before_;
};

bool surely_delivered(const Case& c, const Fate& fate) {
  // An earlier input that was lost holds this one up, so look back as far as one can have been open.
  const Span span = {fate.input->at - 1500ms, fate.verdict->at};
  return fate.input->reached != kNever &&
         !c.overlaps_episode(span, [](const Episode& episode) { return episode.loses_datagrams; }) &&
         std::ranges::none_of(c.record.overflows, [&](const Span& overflow) {
           return overflow.began <= span.ended && span.began <= overflow.ended;
         });
}

void check_window(Case& c) {
  const DueTimes due(c);
  for (const Fate& fate : c.fates) {
    const auto epoch = judging_epoch(fate);
    if (!epoch || fate.verdict->fate > TW_FATE_TOO_LATE) continue;
    const Input& input = *fate.input;
    const bool kept_its_tick = fate.verdict->fate == TW_FATE_APPLIED;

    const auto earliest = due.earliest(*epoch, input.stamp);
    if (earliest && input.reached < *earliest + kWindow - kClockSlack && surely_delivered(c, fate)) {
      c.require("in-window-keeps-its-tick", kept_its_tick, [&] {
        return fmt::format("{} arrived at most {} ms after its tick was due in epoch {}", fate.describe(),
                           (input.reached - *earliest) / 1ms, *epoch);
      });
    }
    const auto latest = due.latest(*epoch, input.stamp);
    if (latest && input.at > *latest + kWindow + kClockSlack) {
      c.require("past-window-loses-its-tick", !kept_its_tick, [&] {
        return fmt::format("{} left {} ms after its tick was shown in epoch {}", fate.describe(),
                           (input.at - *latest) / 1ms, *epoch);
      });
    }
  }
}

}  // namespace

void check_verdicts(Case& c) {
  for (const Connection& connection : c.match.connections) check_sequence(c, connection);
  check_grounds(c);
  check_window(c);
}

}  // namespace audit
