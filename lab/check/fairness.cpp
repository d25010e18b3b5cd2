// A player who has used up its allowance of lateness sees no tick before its input for it has been sent. The
// debt is reckoned from verdicts alone, so it is never more than the relay's.
#include <algorithm>

#include "lab/check/held_back.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

/// The ticks around each change of authority.
class Changes {
 public:
  explicit Changes(const Facts& facts) {
    std::map<Epoch, std::pair<Tick, Tick>> heads;
    for (const Sight& frame : facts.provisional)
      heads.try_emplace(frame.epoch, frame.tick, frame.tick).first->second.second = frame.tick;
    // Lateness is free until a second after the pause. A first frame may be held back by a window, from a
    // head that has yet to play through that pause.
    const std::int64_t margin = facts.window() + kOutageTicksMax + facts.tick_rate();
    Tick last_seen;
    for (const auto& [epoch, seen] : heads) {
      // The inherited log may end as far back as a clock can run ahead of its commits.
      if (epoch > Epoch{1}) spans_.emplace_back(last_seen - kOutageTicksMax, seen.first + margin);
      last_seen = seen.second;
    }
  }

  [[nodiscard]] bool cover(Tick tick) const {
    return std::ranges::any_of(spans_,
                               [&](const auto& span) { return span.first <= tick && tick <= span.second; });
  }

 private:
  std::vector<std::pair<Tick, Tick>> spans_;
};

bool saw_its_tick(const InputFact& input) {
  // A successor may open a tick again, if the record that closed it was lost.
  return input.verdict && input.verdict->fate == Fate::kApplied && input.judged_with &&
         input.judged_with->epoch == input.submitted_after.epoch &&
         input.submitted_after.head >= input.input.stamp;
}

/// Whoever held the place before owes nothing for it.
Tick held_from(const Facts& facts, std::size_t place) {
  Tick from;
  for (const history::Ordered& order : facts.history.orders) {
    if (order.filled == place) from = std::max(from, order.tick.value_or(Tick{~0U}));
  }
  return from;
}

void check_player(const Facts& facts, const Changes& changes, std::size_t player, Notebook& notebook) {
  const std::vector<InputFact>& inputs = facts.inputs[player];
  const std::int64_t window = facts.window();
  const std::int64_t allowance = kAllowanceSeconds * facts.tick_rate();
  const std::int64_t sustainable = kSustainableMs * facts.tick_rate();
  const Tick first = held_from(facts, player);
  Tick repaid_at;
  auto charged = inputs.begin();
  for (auto input = inputs.begin(); input != inputs.end(); ++input) {
    if (!saw_its_tick(*input)) continue;
    // Only what had come before the tick was due can have kept it from being shown.
    const Tick stamp = input->input.stamp;
    for (; charged != input && (!charged->accepted() || charged->arrival() + window < stamp); ++charged) {
      const Tick late = charged->input.stamp;
      if (!charged->accepted() || late < first || changes.cover(late)) continue;
      const std::int64_t units = std::min<std::int64_t>(charged->verdict->late_ticks, window);
      repaid_at = std::min(std::max(repaid_at, late) + units * 1000 / sustainable, late + 2 * allowance);
    }
    if (repaid_at <= stamp + window + 1 + allowance) continue;
    notebook.broken(Promise::kFairness,
                    "player {} was past its allowance, and had seen head {} when it sent seq {} for tick {}",
                    player, input->submitted_after.head, input - inputs.begin(), stamp);
  }
}

}  // namespace

void check_fairness(const Facts& facts, Notebook& notebook) {
  const Changes changes(facts);
  for (std::size_t player = 0; player < facts.inputs.size(); ++player)
    check_player(facts, changes, player, notebook);
}

}  // namespace tw::check
