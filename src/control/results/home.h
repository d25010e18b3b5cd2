// This relay as a home or a stand-in: it remembers where matches are, keeps their results, and tells those
// who ask.
#pragma once

#include <map>
#include <set>

#include "control/peers/detours.h"
#include "control/repair/repair.h"
#include "control/results/leads.h"
#include "control/results/tails.h"

namespace tw::control {

/// A match whose homes have heard nothing for this long is presumed lost.
inline constexpr Duration kLostAfter = 3 * report::kRefreshPeriod;

class Home {
 public:
  /// Near this many, the matches that are presumed lost are forgotten early.
  static constexpr std::size_t kEntriesMax = 500'000;

  Home(Context& context, const Watch& watch, Detours& detours, Tails& tails, const Repair& repair,
       const Leads& leads)
      : context_(context), watch_(watch), detours_(detours), tails_(tails), repair_(repair), leads_(leads) {}

  void on(RelayId from, const Announce& announce);
  void keep(RelayId from, store::Put keep);
  void on(RelayId from, const Settled& settled);
  void on(RelayId from, const Ask& ask);
  /// Its homes may never have heard of the match, so we watch over it too, home or not.
  void on(const report::Orphaned& orphaned);
  /// The disk may have lost its record of the matches that we know.
  void distrust_disk();
  void beat();

  /// The matches that have been silent for long enough to be presumed lost, and are not yet logged as that.
  [[nodiscard]] std::vector<MatchId> overdue() const;
  /// Every match that it knows of, in order from that slot on and wrapping round, until `visit` returns
  /// false.
  void visit_from(Slot first, const std::function<bool(const MatchId&)>& visit) const;
  [[nodiscard]] std::string game_of(const MatchId& match) const;
  void mourned(const MatchId& match);
  void forget(const MatchId& match);

 private:
  struct Entry {
    Whereabouts whereabouts;  ///< Without seats if it is only from the disk, or from an orphan.
    Instant refreshed_at;
    enum class OnDisk : std::uint8_t { kNo, kWriting, kYes } on_disk = OnDisk::kNo;
    bool mourned = false;
    std::string game_name{};  ///< Empty if it is not known.
  };

  /// That a result which is not on our disk was never meant to be. In rising order.
  enum class Certainty : std::uint8_t { kNone, kButForHomes, kFull };

  [[nodiscard]] Certainty certainty(const Ask& ask) const;
  [[nodiscard]] bool is_overdue(const Entry& entry) const {
    return context_.now >= entry.refreshed_at + kLostAfter;
  }
  /// Calls `then` once the disk has been tried, unless a write is under way already.
  void note_birth(Entry& entry, const MatchId& match, const std::string& game_name,
                  std::function<void()> then);
  [[nodiscard]] bool may_linger(const Entry& saved) const {
    return context_.now < saved.refreshed_at + report::kLingerMax;
  }
  void recall_unfinished();
  [[nodiscard]] bool takes_result_of(const MatchId& match) const;
  [[nodiscard]] bool is_disputed(const MatchId& match) const;
  [[nodiscard]] Tell recall(const Ask& ask) const;

  Context& context_;
  const Watch& watch_;
  Detours& detours_;
  Tails& tails_;
  const Repair& repair_;
  const Leads& leads_;
  std::map<MatchId, Entry>
      entries_;  ///< One leaves only when its result is on the disk, or long after it was lost.
  std::set<std::pair<MatchId, RelayId>> writing_;  ///< So that repeats do not bury a slow disk.
  std::map<MatchId, Entry> lingering_;  ///< Those whose results have lately come, refreshed just then.
  Instant swept_at_ = kLongAgo;
  Instant recall_at_ = kLongAgo;
};

}  // namespace tw::control
