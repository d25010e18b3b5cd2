#include "store/memory_store.h"

namespace tw {
namespace {

std::pair<std::int64_t, MatchId> age_of(const store::Copy& copy) {
  return {store::is_open(copy) ? store::kUndated : copy.stored_at_s, copy.match};
}

}  // namespace

std::vector<store::Outcome> MemoryStore::execute(const std::vector<store::Job>& jobs) {
  std::vector<store::Outcome> outcomes;
  outcomes.reserve(jobs.size());
  for (const store::Job& job : jobs) {
    now_s_ = job.now_s;
    store::Answer answer = unreadable_
                               ? store::Failed{"the disk cannot be read"}
                               : std::visit([this](const auto& task) { return perform(task); }, job.task);
    outcomes.push_back({job.number, std::move(answer), std::exchange(damaged_, false), 1000 * calendar_s_});
  }
  return outcomes;
}

void MemoryStore::corrupt(const MatchId& match) {
  if (!copies_.contains(match)) return;
  erase(match);
  damaged_ = true;
}

void MemoryStore::check(const MatchId& match) {
  if (is_rotten(match)) corrupt(match);
}

bool MemoryStore::add_tail(const std::vector<recording::Piece>& tail) {
  if (full_) return tail.empty();
  for (const recording::Piece& piece : tail) tails_.emplace(piece.label, piece.frame);
  return true;
}

store::Answer MemoryStore::perform(const store::DropTail& drop) {
  std::erase_if(tails_, [&](const auto& piece) { return piece.first.match == drop.match; });
  return store::Done{};
}

store::Answer MemoryStore::keep(const store::Put& put, std::int64_t now_s) {
  if (!add_tail(put.tail)) return store::Failed{"the disk is full"};
  check(put.copy.match);
  if (const auto held = copies_.find(put.copy.match); held != copies_.end()) {
    held->second.settled |= put.copy.settled;
    if (const auto learned = store::learned_from(put.copy, held->second)) hold(*learned);
    return store::Done{};
  }
  if (full_) return store::Failed{"the disk is full"};
  store::Copy kept = put.copy;
  kept.stored_at_s = store::date_for(kept, now_s);
  hold(kept);
  if (const std::optional<MatchEnding> ending = ending_of(put.copy.result)) endings_.add(*ending, now_s_);
  unfinished_.erase(put.copy.match);
  tally(put.copy.match);
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::PutAll& put) {
  if (!add_tail(put.tail)) return store::Failed{"the disk is full"};
  for (const store::Copy& copy : put.copies) {
    if (store::Answer answer = keep({copy}, store::kUndated); !std::holds_alternative<store::Done>(answer))
      return answer;
  }
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Settle& settle) {
  if (const auto held = copies_.find(settle.match); held != copies_.end()) held->second.settled = true;
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Get& get) {
  store::Copies found;
  for (const MatchId& match : get.matches) {
    check(match);
    if (const auto held = copies_.find(match); held != copies_.end())
      found.copies.push_back(store::as_read_from(witness, held->second));
  }
  return found;
}

store::Answer MemoryStore::perform(const store::Summarize& /*summarize*/) {
  store::Summary summary{.count = copies_.size(),
                         .space = space_,
                         .may_have_open = !by_age_.empty() && by_age_.begin()->first == store::kUndated,
                         .salvaging = salvaging_};
  summary.may_have_old_marks =
      std::any_of(by_age_.begin(), by_age_.lower_bound({store::kUndated + 1, {}}),
                  [&](const auto& open) { return copies_.at(open.second).expired(); });
  for (const auto& [slot, digest] : digests_) summary.slots.push_back(digest);
  return summary;
}

store::Answer MemoryStore::perform(const store::List& list) {
  store::Ids held{ids_in(list.range)};
  for (const MatchId& match : held.ids) {
    if (!(list.with_open || list.with_old_marks) || !by_age_.contains({store::kUndated, match})) continue;
    if (list.with_open) held.open.push_back(match);
    if (list.with_old_marks && copies_.at(match).expired()) held.old_marks.push_back(match);
  }
  return held;
}

store::Answer MemoryStore::perform(const store::Scrub& scrub) {
  for (const MatchId& match : ids_in({scrub.slot})) check(match);
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Drop& drop) {
  if (const auto held = digests_.find(drop.slot);
      held != digests_.end() && held->second.digest == drop.digest) {
    for (const MatchId& match : ids_in({drop.slot})) erase(match);
  }
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::MarkUnfinished& mark) {
  if (full_) return store::Failed{"the disk is full"};
  if (!mark.unfinished) unfinished_.erase(mark.match);
  if (mark.unfinished && !copies_.contains(mark.match)) {
    std::string& game_name = unfinished_[mark.match];
    if (!mark.game_name.empty()) game_name = mark.game_name;
  }
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::ListUnfinished& /*list*/) {
  store::Unfinished found{unfinished_};
  for (const auto& [label, frame] : tails_) found.tails.push_back({label, frame});
  return found;
}

store::Answer MemoryStore::perform(const store::LogEndings& log) {
  if (full_) return store::Failed{"the disk is full"};
  return endings_.add(log, now_s_);
}

store::Answer MemoryStore::perform(const store::ReadEndings& read) {
  if (read.after && read.after->position == 0 && std::exchange(log_rotten_, false)) {
    endings_ = {};
    damaged_ = true;
  }
  return endings_.read(read);
}

store::Answer MemoryStore::perform(const store::Expire& expire) {
  const auto held = copies_.find(expire.match);
  if (held != copies_.end() && by_age_.contains(age_of(held->second)))
    hold(store::mark_of(held->second, expire.date_fixed));
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Redate& redate) {
  const auto held = copies_.find(redate.match);
  if (held != copies_.end() && !held->second.expired() &&
      by_age_.erase({store::kUndated, redate.match}) != 0) {
    held->second.stored_at_s = redate.stored_at_s;
    held->second.date_fixed = redate.date_fixed;
    by_age_.insert(age_of(held->second));
  }
  return store::Done{};
}

store::Answer MemoryStore::perform(const store::Tidy& tidy) {
  if (full_ && tidy.probe) return store::Failed{"the disk is full"};
  if (now_s_ == store::kUndated) return store::Tidied{};
  store::Tidied tidied;
  for (const auto& [stored_at_s, match] : by_age_) {
    if (stored_at_s > std::max(store::horizon_of(now_s_, tidy.retention_s), tidy.expired_through_s)) break;
    tidied.due.push_back(match);
  }
  if (tidy.retention_s != 0) endings_.trim(now_s_ - std::max(tidy.retention_s, kEndingsKeptMinS));
  return tidied;
}

std::vector<MatchId> MemoryStore::ids_in(const IdRange& range) const {
  std::vector<MatchId> ids;
  const auto end = copies_.upper_bound(range.last());
  for (auto copy = copies_.lower_bound(range.first()); copy != end; ++copy) ids.push_back(copy->first);
  return ids;
}

void MemoryStore::hold(const store::Copy& copy) {
  if (const auto held = copies_.find(copy.match); held != copies_.end()) by_age_.erase(age_of(held->second));
  copies_[copy.match] = copy;
  if (!copy.expired() || store::is_open(copy)) by_age_.insert(age_of(copy));
}

void MemoryStore::erase(const MatchId& match) {
  by_age_.erase(age_of(copies_.at(match)));
  copies_.erase(match);
  rotten_.erase(match);
  tally(match);
}

/// Call it once the copy has come or gone.
void MemoryStore::tally(const MatchId& match) {
  const Slot slot = slot_of(match);
  store::SlotDigest& held = digests_[slot];
  held = {slot, held.digest ^ digest_of(match), copies_.contains(match) ? held.count + 1 : held.count - 1};
  if (held.count == 0) digests_.erase(slot);
}

}  // namespace tw
