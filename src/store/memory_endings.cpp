#include "store/memory_endings.h"

namespace tw {

void MemoryEndings::add(const MatchEnding& ending, std::int64_t now_s) {
  if (known_.contains({ending.match, false}) || !known_.emplace(ending.match, ending.presumed_lost).second)
    return;
  append(ending, now_s);
}

void MemoryEndings::append(const std::optional<MatchEnding>& ending, std::int64_t now_s) {
  const LogMark last = rows_.back().mark;
  const std::uint64_t chain = chain_after(last.chain, ending ? encode(*ending) : Bytes());
  rows_.push_back({{kNoRelay, last.position + 1, chain}, now_s, ending});
}

void MemoryEndings::note_skip(const store::LogEndings::Stretch& stretch, std::int64_t now_s) {
  const auto pulled_at = [&](RelayId log) {
    const auto found = pulled_.find(log);
    return found != pulled_.end() ? found->second.at_s : first_pull_s_;
  };
  if (leaves_gap({stretch.after.relay, now_s}, stretch.second_copies, pulled_at, last_skip_))
    append({}, now_s);
}

LogMark MemoryEndings::add(const store::LogEndings& task, std::int64_t now_s) {
  if (task.stretch) {
    const auto& [after, end, partial, skips, second_copies] = *task.stretch;
    partial_ |= partial;
    const auto found = pulled_.find(after.relay);
    if (const LogMark held = found != pulled_.end() ? found->second.mark : LogMark{after.relay};
        held != after)
      return held;
    if (skips) note_skip(*task.stretch, now_s);
    if (!first_pull_s_ && now_s != store::kUndated) first_pull_s_ = now_s;
    pulled_[after.relay] = {end, now_s};
  }
  const LogMark before = rows_.back().mark;
  for (const MatchEnding& ending : task.endings) add(ending, now_s);
  if (task.stretch) return task.stretch->end;
  return rows_.back().mark != before ? rows_.back().mark : LogMark{};
}

EndingsPage MemoryEndings::read(const store::ReadEndings& task) const {
  const LogMark first = rows_.front().mark;
  EndingsPage page{.end = task.after.value_or(rows_.back().mark), .partial = partial_};
  std::size_t at = page.end.position - first.position;
  if (at >= rows_.size() || rows_[at].mark.chain != page.end.chain) {
    page.rewound = page.end.position >= first.position;
    page.trimmed = first.position > 0;
    page.end = first;
    at = 0;
  }
  for (std::size_t bytes = 0; ++at < rows_.size();) {
    page.more = page.endings.size() >= task.limit || bytes >= EndingsPage::kBytesMax;
    if (page.more) return page;
    page.end = rows_[at].mark;
    page.gap |= !rows_[at].ending;
    if (rows_[at].ending) bytes += encode(page.endings.emplace_back(*rows_[at].ending)).size();
  }
  for (const RelayId other : task.others) {
    if (pulled_.contains(other)) page.covered.push_back(pulled_.at(other).mark);
  }
  return page;
}

void MemoryEndings::trim(std::int64_t horizon_s) {
  std::size_t due = 0;
  for (std::size_t at = 1; at < rows_.size() && rows_[at].logged_at_s <= horizon_s; ++at) {
    if (rows_[at].logged_at_s != store::kUndated) due = at;
  }
  for (; due > 0; --due, rows_.pop_front()) {
    if (const auto& ending = rows_.front().ending) known_.erase({ending->match, ending->presumed_lost});
  }
}

}  // namespace tw
