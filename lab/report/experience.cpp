#include "lab/report/experience.h"

#include <algorithm>

namespace tw::lab {

Experience::Experience(const Session& session, std::optional<Tick> final_tick) : lapses_(session.lapses) {
  in_match.until = session.ended;
  InputSeq first_seq;
  std::size_t unconfirmed = 0;
  Tick head;
  Epoch epoch;
  session.diary.read_by_kind([&](Instant at, const auto& entry) {
    const auto on_submit = [&](const history::Submitted& submitted) {
      if (inputs.empty()) first_seq = submitted.seq;
      inputs.push_back({at, submitted.input.stamp, head});
    };
    const auto on_verdict = [&](const history::Judged& judged) {
      const std::int64_t index = judged.seq - first_seq;
      if (index < 0 || index >= std::ssize(inputs)) return;
      inputs[index].judged = at;
      inputs[index].on_tick = judged.verdict.fate == Fate::kApplied;
      verdicts.push_back(at);
    };
    const auto on_confirmed = [&](const history::Confirmed& confirmed) {
      confirmations.push_back(at);
      while (unconfirmed < inputs.size() && inputs[unconfirmed].stamp <= confirmed.tick) {
        inputs[unconfirmed++].confirmed = at;
      }
    };
    const auto on_frame = [&](const history::Provisional& frame) {
      if (frames.empty()) first_epoch = frame.epoch;
      if (frame.epoch > epoch && !frames.empty()) new_epochs.emplace_back(frame.epoch, at);
      epoch = std::max(epoch, frame.epoch);
      frames.push_back(at);
      if (frame.head > head) heads.push_back(at);
      head = std::max(head, frame.head);
    };
    Overloaded{on_submit,
               on_verdict,
               on_confirmed,
               on_frame,
               [&](const history::Joined& /*joined*/) { in_match.from = at; },
               [](const auto& /*other*/) {}}(entry);
  });
  std::erase_if(inputs, [&](const Input& input) {
    return (final_tick && input.stamp > *final_tick) || (session.cut_short && input.judged > session.ended);
  });
}

Interval Experience::gap(const Interval& around) const {
  return std::ranges::max(verdict_wait(around), longest_wait(confirmations, around), {}, &Interval::length);
}

Duration Experience::gap_less_lapses(const Interval& around) const {
  const Interval wait = verdict_wait(around);
  Duration left = wait.length();
  for (const Interval& lapse : lapses_) left -= lapse.within(wait).length();
  return std::max(left, longest_wait(confirmations, around).length());
}

Interval Experience::longest_wait(const std::vector<Instant>& news, const Interval& around) const {
  Interval longest{};
  auto next = std::ranges::lower_bound(news, around.from);
  Instant since = next == news.begin() ? in_match.from : *std::prev(next);
  while (since <= around.until && since < in_match.until) {
    const Interval wait{since, next == news.end() ? in_match.until : std::min(*next++, in_match.until)};
    if (wait.until >= around.from && wait.length() > longest.length()) longest = wait;
    since = wait.until;
  }
  return longest;
}

std::vector<MatchStall> stalls_of(std::span<const Experience> players, const Interval& live) {
  constexpr Duration kShortest = 250ms;
  std::vector<MatchStall> stalls;
  for (Instant from = live.from; from < live.until;) {
    const Interval second{from, from + 1s};
    MatchStall stall{};
    for (const Experience& player : players) {
      const Interval wait = player.gap(second);
      if (wait.length() > stall.wait.length()) stall.wait = wait;
      if (wait.length() >= kShortest)
        stall.less_lapses = std::max(stall.less_lapses, player.gap_less_lapses(second));
    }
    from = second.until;
    if (stall.wait.length() < kShortest) continue;
    stalls.push_back(stall);
    // The other players' waits in the same outage end about now.
    from = std::max(from, stall.wait.until + kShortest);
  }
  return stalls;
}

}  // namespace tw::lab
