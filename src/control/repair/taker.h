// Our side of another relay's drain. We vouch for its results only once repair has fetched what we lacked,
// and our disk has read every row of them back. Likewise for its endings, if it asks for that.
#pragma once

#include <bitset>

#include "control/repair/repair.h"

namespace tw::control {

class Taker {
 public:
  Taker(Context& context, Repair& repair, EndingsFeed& feed)
      : context_(context), repair_(repair), feed_(feed) {}

  void on(RelayId from, const Take& take);
  /// Our disk has lost something. What it had read back is still sound.
  void disk_damaged();
  void beat();

 private:
  struct Leaver {
    Take take;  ///< Its newest.
    Instant heard_at;
    std::bitset<kSlotCount> verified;
    std::uint64_t log_reading = 0;  ///< The first reading of our log that began after it asked. Or 0.
  };

  /// It has not exited, as it will once any of those that it asks has everything.
  [[nodiscard]] bool is_waiting(const Leaver& leaver) const;
  [[nodiscard]] bool has_results_of(RelayId relay, const Leaver& leaver) const;
  [[nodiscard]] Taken answer_for(RelayId relay, const Leaver& leaver) const;
  [[nodiscard]] bool stays() const;
  void confirm(RelayId relay, const Take& take);
  void verify_results(RelayId relay, const Leaver& leaver);
  void verify_log();
  void end_batch();
  /// `then` is called only if the disk did it.
  void verify(store::Task task, std::function<void(const store::Answer&)> then);

  Context& context_;
  Repair& repair_;
  EndingsFeed& feed_;
  std::map<RelayId, Leaver> leavers_;
  std::size_t jobs_ = 0;
  std::uint64_t batch_rows_ = 0;  ///< How many to read at once, for each relay that drains.
  Instant batch_began_at_ = kLongAgo;
  Instant verify_at_ = kLongAgo;
  std::optional<LogMark> log_read_to_;  ///< By the reading under way.
  std::uint64_t log_readings_ = 0;      ///< That have ended.
  std::uint64_t log_pages_read_ = 0;
};

}  // namespace tw::control
