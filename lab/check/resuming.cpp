#include <algorithm>
#include <utility>

#include "lab/check/rules.h"

namespace tw::check {
namespace {

constexpr Duration kResumeMax = 1s;
/// A relay that has run smoothly for this long owes the second again.
constexpr Duration kStarvationOverAfter = 250ms;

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

/// Whether that client was there to see play resume. One that had fallen silent may have timed out.
bool watched(const Facts& facts, std::size_t diary, Instant from, Instant until) {
  const Stay& stay = facts.stays[diary];
  return stay.stopped > until && std::ranges::any_of(facts.inputs[stay.player], [&](const InputFact& input) {
           return input.diary == diary && input.judged_at <= from && input.judged_at > from - kResumeMax;
         });
}

bool was_watched(const Facts& facts, Instant from, Instant until) {
  for (std::size_t diary = 0; diary < facts.stays.size(); ++diary) {
    if (watched(facts, diary, from, until)) return true;
  }
  return false;
}

/// When a wait must be over. A lapse of the lab's is a fault too, so the second begins again at its end. So
/// it does after stalls of the machine that follow each other closely enough to starve a relay. A lone one
/// adds its length.
Instant deadline(const Facts& facts, Instant since) {
  for (const history::Trouble& trouble : facts.history.troubles) {
    if (trouble.lapse && trouble.from <= since + kResumeMax) since = std::max(since, trouble.until);
  }
  Instant due = since + kResumeMax;
  Instant last_ended = kLongAgo;
  for (const history::Trouble& stall : facts.history.setbacks) {
    if (!stall.lapse || stall.from > due) continue;
    const bool starves = stall.from < std::exchange(last_ended, stall.until) + kStarvationOverAfter;
    if (stall.until <= since) continue;
    due =
        starves ? std::max(due, stall.until + kResumeMax) : due + (stall.until - std::max(stall.from, since));
  }
  return due;
}

struct Wait {
  Instant from;
  Instant until;

  [[nodiscard]] std::string describe() const {
    return until == kNever ? "again" : fmt::format("for {} ms", to_ms(until - from));
  }
};

/// Frames that were under way still arrive after the failure, so look at each wait that begins soon.
std::optional<Wait> long_wait(const std::vector<Instant>& progress, const history::Trouble& failure) {
  Instant since = failure.from;
  for (auto next = std::ranges::upper_bound(progress, since);
       next != progress.end() && since < failure.from + kResumeMax; since = *next++) {
    if (*next - since > kResumeMax) return Wait{since, *next};
  }
  return std::nullopt;
}

/// How one client was served.
struct Service {
  std::vector<Instant> progress;
  Duration line_stall{};  ///< Its longest wait away from any failure, if that was long enough for a stall.
};

Service service_of(const Facts& facts, std::size_t diary) {
  Service service;
  bool closed = false;
  facts.history.diaries[diary].read([&](Instant at, const history::Entry& entry) {
    closed |= std::holds_alternative<down::Closed>(entry);
    if (!std::holds_alternative<history::Confirmed>(entry) && !std::holds_alternative<down::Closed>(entry))
      return;
    const auto* const end = std::get_if<down::Closed>(&entry);
    if (end != nullptr && end->why == down::Closed::Why::kSaved &&
        facts.stays[diary].confirmed == end->final_tick)
      return;
    const Instant since = service.progress.empty() ? at : service.progress.back();
    const auto explains = [&](const history::Trouble& trouble) {
      return trouble.from <= at && since <= trouble.until;
    };
    if (!closed && at - since > kRewindWindow && std::ranges::none_of(facts.history.troubles, explains))
      service.line_stall = std::max(service.line_stall, at - since);
    service.progress.push_back(std::max(at, since));
  });
  if (!closed && !facts.confirmed.empty() && facts.stays[diary].confirmed < facts.confirmed.back().tick)
    service.progress.push_back(kNever);
  return service;
}

/// The match resumed in time, and must have done so for each player. Returns whether that could be settled.
bool check_each_player(const Facts& facts, const history::Trouble& failure, Notebook& notebook) {
  bool settled = true;
  for (std::size_t diary = 0; diary < facts.stays.size(); ++diary) {
    const Service service = service_of(facts, diary);
    const std::optional<Wait> wait = long_wait(service.progress, failure);
    if (!wait || !watched(facts, diary, wait->from, wait->from + kResumeMax)) continue;
    const Instant due = deadline(facts, wait->from) + service.line_stall;
    if (wait->until <= due || due > failure.until || facts.stays[diary].stopped <= due) {
      settled = false;
      continue;
    }
    notebook.broken(Promise::kSavedAndResumed,
                    "after the authority failed, player {} got no confirmed tick {}",
                    facts.stays[diary].player, wait->describe());
  }
  return settled;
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
    const std::optional<Wait> wait = long_wait(progress, trouble);
    if (!wait) {
      ++notebook.counts(check_each_player(facts, trouble, notebook)).resumptions;
      continue;
    }
    const Instant due = deadline(facts, wait->from);
    // Past the trouble's end, another fault may have struck the group.
    const bool overdue = wait->until > due && due <= trouble.until && was_watched(facts, wait->from, due);
    ++notebook.counts(overdue).resumptions;
    if (!overdue) continue;
    notebook.broken(Promise::kSavedAndResumed, "after the authority failed, no tick was confirmed {}",
                    wait->describe());
  }
}

}  // namespace tw::check
