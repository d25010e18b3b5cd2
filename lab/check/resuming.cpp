#include <algorithm>

#include "lab/check/rules.h"

namespace tw::check {
namespace {

constexpr Duration kResumeMax = 1s;

/// The times at which some player learned of a confirmed tick newer than any before.
std::vector<Instant> progress_times(const Facts& facts) {
  std::vector<Sight> by_time = facts.confirmed;
  std::ranges::sort(by_time, {}, &Sight::at);
  std::vector<Instant> times;
  Tick newest;
  for (const Sight& sight : by_time) {
    if (sight.tick <= newest) continue;
    newest = sight.tick;
    times.push_back(sight.at);
  }
  return times;
}

/// Whether a player was there to see play resume. One that had fallen silent may have timed out.
bool was_watched(const Facts& facts, Instant from, Instant until) {
  for (const std::vector<InputFact>& inputs : facts.inputs) {
    for (const InputFact& input : inputs) {
      const bool playing = input.judged_at <= from && input.judged_at > from - kResumeMax;
      const Instant stopped = facts.stays[input.diary].stopped;
      if (playing && stopped > until) return true;
    }
  }
  return false;
}

/// When a wait must be over. A lapse of the lab's is a fault too, so the second begins again at its end.
Instant deadline(const Facts& facts, Instant since) {
  for (const history::Trouble& trouble : facts.history.troubles) {
    if (trouble.lapse && trouble.from <= since + kResumeMax) since = std::max(since, trouble.until);
  }
  return since + kResumeMax;
}

}  // namespace

void check_resuming(const Facts& facts, Notebook& notebook) {
  if (std::ranges::none_of(facts.history.troubles, &history::Trouble::must_resume)) return;
  std::vector<Instant> progress = progress_times(facts);
  const bool finished = !facts.saved.empty() && !facts.confirmed.empty() &&
                        facts.confirmed.back().tick == facts.saved.front().final_tick;
  if (!finished) progress.push_back(kNever);

  for (const history::Trouble& trouble : facts.history.troubles) {
    if (!trouble.must_resume) continue;
    // Frames that were under way still arrive after the failure, so look at each wait that begins soon.
    Instant since = trouble.from;
    auto next = std::ranges::upper_bound(progress, since);
    while (next != progress.end() && since < trouble.from + kResumeMax && *next - since <= kResumeMax) {
      since = *next++;
    }
    const bool stalled = next != progress.end() && since < trouble.from + kResumeMax;
    const Instant due = deadline(facts, since);
    // Past the trouble's end, another fault may have struck the group.
    const bool overdue = stalled && *next > due && due <= trouble.until && was_watched(facts, since, due);
    ++notebook.counts(!stalled || overdue).resumptions;
    if (!overdue) continue;
    notebook.broken(Promise::kSavedAndResumed, "after the authority failed, no tick was confirmed {}",
                    *next == kNever ? "again" : fmt::format("for {} ms", to_ms(*next - since)));
  }
}

}  // namespace tw::check
