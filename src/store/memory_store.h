// The reference for what a Store does, and the simulator's disk. Copy one to keep an old disk.
#pragma once

#include <map>
#include <set>

#include "control/custody/lineage.h"
#include "control/results/store.h"
#include "store/memory_endings.h"

namespace tw {

class MemoryStore : public Store {
 public:
  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs) override;

  /// While it is full, every Put of a new result fails.
  void set_full(bool full) { full_ = full; }
  /// What it says of its room.
  void set_space(const store::Space& space) { space_ = space; }
  /// While it is unreadable, every job fails.
  void set_unreadable(bool unreadable) { unreadable_ = unreadable; }
  /// By the machine's calendar.
  void set_time(std::int64_t now_s) { calendar_s_ = now_s; }
  /// Loses one copy, as a failed checksum would. The next outcome says so.
  void corrupt(const MatchId& match);
  /// Likewise, but only once a job reads it.
  void rot(const MatchId& match) { rotten_.insert(match); }
  [[nodiscard]] bool is_rotten(const MatchId& match) const { return rotten_.contains(match); }
  /// The next job that reads the oldest ending finds it damaged, and the log is lost.
  void rot_log() { log_rotten_ = true; }
  /// What it says in a Summary.
  void set_salvaging(bool salvaging) { salvaging_ = salvaging; }
  /// In place of the copy that it has.
  void hold(const store::Copy& copy);

  [[nodiscard]] const std::map<MatchId, store::Copy>& copies() const { return copies_; }
  [[nodiscard]] const std::map<MatchId, std::string>& unfinished() const { return unfinished_; }
  [[nodiscard]] const std::map<recording::Label, Bytes>& tails() const { return tails_; }

  store::Witness witness = 0;  ///< If it has one.
  Lineage lineage;             ///< As a file beside the results would be.

 private:
  store::Answer keep(const store::Put& put, std::int64_t now_s);
  store::Answer perform(const store::Put& put) { return keep(put, now_s_); }
  store::Answer perform(const store::PutAll& put);
  store::Answer perform(const store::DropTail& drop);
  [[nodiscard]] bool add_tail(const std::vector<recording::Piece>& tail);
  store::Answer perform(const store::Settle& settle);
  store::Answer perform(const store::Get& get);
  store::Answer perform(const store::Summarize& summarize);
  store::Answer perform(const store::List& list);
  store::Answer perform(const store::Scrub& scrub);
  store::Answer perform(const store::Drop& drop);
  store::Answer perform(const store::MarkUnfinished& mark);
  store::Answer perform(const store::ListUnfinished& list);
  store::Answer perform(const store::LogEndings& log);
  store::Answer perform(const store::ReadEndings& read);
  store::Answer perform(const store::Expire& expire);
  store::Answer perform(const store::Redate& redate);
  store::Answer perform(const store::Tidy& tidy);
  [[nodiscard]] std::vector<MatchId> ids_in(const IdRange& range) const;
  void check(const MatchId& match);
  void erase(const MatchId& match);
  void tally(const MatchId& match);

  std::map<MatchId, store::Copy> copies_;
  std::map<Slot, store::SlotDigest> digests_;          ///< Of the slots that are not empty.
  std::set<std::pair<std::int64_t, MatchId>> by_age_;  ///< The open ones, then those not emptied.
  std::map<MatchId, std::string> unfinished_;
  std::map<recording::Label, Bytes> tails_;
  std::set<MatchId> rotten_;
  MemoryEndings endings_;
  std::int64_t calendar_s_ = 0;
  std::int64_t now_s_ = store::kUndated;  ///< Of the job in hand.
  store::Space space_;
  bool full_ = false;
  bool unreadable_ = false;
  bool salvaging_ = false;
  bool log_rotten_ = false;
  bool damaged_ = false;
};

}  // namespace tw
