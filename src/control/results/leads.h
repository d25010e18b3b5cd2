// The matches that this relay leads. It keeps their homes informed, and answers those who visit them.
#pragma once

#include <map>
#include <set>

#include "control/peers/detours.h"
#include "control/results/stand_ins.h"

namespace tw::control {

class Leads {
 public:
  static constexpr std::size_t kVisitsMax = 10'000;

  Leads(Context& context, Watch& watch, Detours& detours)
      : context_(context), watch_(watch), detours_(detours) {}

  void on(const report::Leading& leading);
  /// It has gone elsewhere, or its result is saved.
  void forget(const MatchId& match);
  void on(RelayId from, const Noted& noted);
  void on(RelayId from, const Visit& visit);
  void on(RelayId from, const Beacon& beacon);
  void on(report::Details details);
  void on(RelayId from, Deliver deliver);

  /// A home keeps whereabouts in memory, so one that was away needs them again.
  void remind(RelayId home);
  /// Relays have come or gone, so others may be standing in for homes.
  void remind_stand_ins();
  void mesh_changed();
  void beat();

  [[nodiscard]] const Whereabouts* whereabouts_of(const MatchId& match) const;
  /// In order of id.
  [[nodiscard]] std::vector<Whereabouts> list(const std::optional<MatchId>& after, std::size_t limit) const;
  /// Enough homes know of the match that no inquiry can miss it.
  [[nodiscard]] bool is_known(const MatchId& match) const;
  /// And their disks have been tried.
  [[nodiscard]] bool is_noted(const MatchId& match) const;
  /// A new mesh file has made it the home of a match that it does not know of yet.
  [[nodiscard]] bool owes_news_to(RelayId home) const;
  /// A player of some running match could come back by no relay but this, if it restarted.
  [[nodiscard]] bool is_last_way_back() const;

 private:
  struct Lead {
    Whereabouts whereabouts;
    Instant reported_at;
    std::set<RelayId> informed;  ///< Homes that have noted these whereabouts.
    std::set<RelayId> aware;     ///< Homes that have noted any.
    std::set<RelayId> told;      ///< Those, and the homes that have it only in memory.
    std::vector<RelayId> ways_back;
    std::string game_name;
  };

  void announce(const Lead& lead, bool refresh);
  void send_gathered();
  void review_ways_back(const Lead& lead);
  [[nodiscard]] bool covers(const MatchId& match, std::set<RelayId> Lead::*homes) const;

  Context& context_;
  Watch& watch_;
  Detours& detours_;
  StandIns stand_ins_{context_, watch_};
  std::map<MatchId, Lead> leads_;
  std::map<MatchId, RelayId> last_ways_;        ///< Of the few that are down to one.
  std::set<RelayId> last_way_for_;              ///< The relays that have named us as one.
  std::map<MatchId, Instant> announce_at_;      ///< Of those that some home has yet to note.
  std::set<std::pair<RelayId, MatchId>> owed_;  ///< See owes_news_to().
  std::vector<MatchId> gathered_;               ///< Those whose refreshes have yet to be sent.
  Instant gathered_at_ = kLongAgo;
  std::map<std::uint64_t, std::pair<RelayId, Question>> visits_;
  TokenBucket repeats_;
  std::uint64_t next_visit_ = 0;
  Instant swept_at_ = kLongAgo;
};

}  // namespace tw::control
