// The window for inputs whose time of delivery is not known. Each had arrived by the time that its verdict
// came back. It assumes that no relay's monotonic clock jumps, which holds outside the simulator.
#include <algorithm>
#include <map>

#include "lab/check/rules.h"

namespace tw::check {
namespace {

/// For the beats on which ticks lie, and a second's drift between two clocks.
constexpr Duration kSlack = 5ms;

/// The epoch that spans the input's whole life, and so gave its verdict.
std::optional<Epoch> judge_of(const InputFact& input) {
  if (!input.judged_with || input.judged_with->epoch != input.submitted_after.epoch) return std::nullopt;
  return input.judged_with->epoch;
}

/// When ticks were due at the earliest, whatever the network's delays: not before an input left that was on
/// time for them.
class EarliestDues {
 public:
  explicit EarliestDues(const Facts& facts) : tick_rate_(facts.tick_rate()) {
    for (const auto& inputs : facts.inputs) {
      auto next = left_.begin();
      for (const InputFact& input : inputs) {
        const std::optional<Epoch> epoch = judge_of(input);
        if (!epoch || input.verdict->fate != Fate::kApplied || input.verdict->late_ticks > 0) continue;
        next = left_.try_emplace(next, {*epoch, input.input.stamp}, kLongAgo);
        Instant& left = next++->second;
        left = std::max(left, input.submitted_at);
      }
    }
  }

  /// Goes by an earlier tick of the same second, since a match's clock may slip but never leaps ahead.
  [[nodiscard]] std::optional<Instant> of(Epoch epoch, Tick tick) const {
    const auto next = left_.upper_bound({epoch, tick});
    if (next == left_.begin()) return std::nullopt;
    const auto& [known, left] = *std::prev(next);
    const std::uint32_t ticks = tick.value - known.second.value;
    if (known.first != epoch || ticks > tick_rate_) return std::nullopt;
    return left + Duration{1s} * ticks / tick_rate_ - kSlack;
  }

 private:
  std::uint32_t tick_rate_;
  std::map<std::pair<Epoch, Tick>, Instant> left_;
};

bool was_called_late(const InputFact& input) {
  return (input.verdict->fate == Fate::kTooLate || input.verdict->fate == Fate::kMoved) &&
         input.verdict->late_ticks > 0;
}

}  // namespace

void check_round_trips(const Facts& facts, Notebook& notebook) {
  std::optional<EarliestDues> dues;
  for (std::size_t player = 0; player < facts.inputs.size(); ++player) {
    for (std::size_t seq = 0; seq < facts.inputs[player].size(); ++seq) {
      const InputFact& input = facts.inputs[player][seq];
      const std::optional<Epoch> epoch = judge_of(input);
      if (!epoch || !was_called_late(input)) continue;
      const Stay& stay = facts.stays[input.diary];
      if (!stay.untimed && (input.delivered || !stay.notes_deliveries)) continue;
      if (!dues) dues.emplace(facts);
      const std::optional<Instant> due = dues->of(*epoch, input.input.stamp);
      if (!due || input.judged_at >= *due + kRewindWindow) continue;
      notebook.broken(Promise::kWindow,
                      "player {}'s seq {} was called late at most {} ms after tick {} was due", player, seq,
                      to_ms(input.judged_at - *due), input.input.stamp);
    }
  }
}

}  // namespace tw::check
