#include "store/memory_store.h"

namespace tw {

std::vector<store::Outcome> MemoryStore::execute(const std::vector<store::Job>& jobs) {
  std::vector<store::Outcome> outcomes;
  outcomes.reserve(jobs.size());
  for (const store::Job& job : jobs) {
    store::Answer answer = unreadable_
                               ? store::Failed{"the disk cannot be read"}
                               : std::visit([this](const auto& task) { return perform(task); }, job.task);
    outcomes.push_back({job.number, std::move(answer), std::exchange(damaged_, false)});
  }
  return outcomes;
}

void MemoryStore::corrupt(const MatchId& match) {
  if (!copies_.contains(match)) return;
  erase(match);
  damaged_ = true;
}

store::Answer MemoryStore::perform(const store::Put& put) {
  if (const auto held = copies_.find(put.copy.match); held != copies_.end()) {
    held->second.settled |= put.copy.settled;
    return store::Done{};
  }
  if (full_) return store::Failed{"the disk is full"};
  copies_.emplace(put.copy.match, put.copy).first->second.age_s = 0;
  if (!put.copy.expired()) stored_at_s_[put.copy.match] = now_s_ - put.copy.age_s;
  if (const std::optional<MatchEnding> ending = ending_of(put.copy.result)) endings_.add(*ending, now_s_);
  unfinished_.erase(put.copy.match);
  toggle(put.copy.match);
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Settle& settle) {
  if (const auto held = copies_.find(settle.match); held != copies_.end()) held->second.settled = true;
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Get& get) {
  store::Copies found;
  for (const MatchId& match : get.matches) {
    const auto held = copies_.find(match);
    if (held == copies_.end()) continue;
    store::Copy& copy = found.copies.emplace_back(held->second);
    if (!copy.expired())
      copy.age_s = static_cast<std::uint32_t>(std::max<std::int64_t>(0, now_s_ - stored_at_s_.at(match)));
  }
  return found;
}

store::Answer MemoryStore::perform(const store::Summarize& /*summarize*/) {
  store::Summary summary{.count = copies_.size()};
  for (const auto& [slot, digest] : digests_) summary.slots.push_back({slot, digest});
  return summary;
}

store::Answer MemoryStore::perform(const store::List& list) {
  return store::Ids{ids_in(list.range)};
}

store::Answer MemoryStore::perform(const store::Scrub& /*scrub*/) {
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Drop& drop) {
  if (const auto held = digests_.find(drop.slot); held != digests_.end() && held->second == drop.digest) {
    for (const MatchId& match : ids_in({drop.slot})) erase(match);
  }
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::MarkUnfinished& mark) {
  if (full_) return store::Failed{"the disk is full"};
  if (!mark.unfinished) unfinished_.erase(mark.match);
  if (mark.unfinished && !copies_.contains(mark.match)) unfinished_.insert(mark.match);
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::ListUnfinished& /*list*/) {
  return store::Ids{{unfinished_.begin(), unfinished_.end()}};
}

store::Answer MemoryStore::perform(const store::LogEndings& log) {
  if (full_) return store::Failed{"the disk is full"};
  return endings_.add(log, now_s_);
}

store::Answer MemoryStore::perform(const store::Expire& expire) {
  if (stored_at_s_.erase(expire.match) != 0) copies_.at(expire.match) = {expire.match, {}, true};
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Tidy& tidy) {
  if (tidy.retention_s == 0) return store::Tidied{};
  for (auto next = stored_at_s_.begin(); next != stored_at_s_.end();) {
    const auto [match, stored_at_s] = *next++;
    if (stored_at_s <= now_s_ - tidy.retention_s) perform(store::Expire{match});
  }
  endings_.trim(now_s_ - std::max(tidy.retention_s, kEndingsKeptMinS));
  return store::Tidied{};
}

std::vector<MatchId> MemoryStore::ids_in(const IdRange& range) const {
  std::vector<MatchId> ids;
  const auto end = copies_.upper_bound(range.last());
  for (auto copy = copies_.lower_bound(range.first()); copy != end; ++copy) ids.push_back(copy->first);
  return ids;
}

void MemoryStore::erase(const MatchId& match) {
  toggle(match);
  copies_.erase(match);
  stored_at_s_.erase(match);
}

void MemoryStore::toggle(const MatchId& match) {
  if ((digests_[slot_of(match)] ^= digest_of(match)) == 0) digests_.erase(slot_of(match));
}

}  // namespace tw
