// How much more this relay can take, so that it and its neighbours have the cores, memory, bytes and
// datagrams for all their matches through the loss of any one site.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/admission/costs.h"
#include "control/admission/guests.h"
#include "control/admission/memory.h"
#include "control/admission/resources.h"
#include "control/admission/strain.h"
#include "control/peers/watch.h"
#include "control/shortage.h"
#include "mesh/cover.h"

namespace tw::control {

class Capacity {
 public:
  struct Verdict {
    std::optional<PortIndex> port;  ///< The thread that takes the match. Call founded() at once.
    bool soon = false;   ///< If none does: it may yet fit, once the latest matches have shown what they cost.
    bool burst = false;  ///< Those are more than would come to replace matches that have ended.
    Shortage shortage{};
    bool barred = false;  ///< It has room, but no thread takes this guest.
  };

  Capacity(const Context& context, const Watch& watch);

  void on(PortIndex port, report::Load load);
  void on(RelayId from, const Beacon& beacon) { costs_.hear(from, beacon.games, beacon.costs); }
  void mesh_changed() { costs_.keep_only(*context_.mesh, context_.games); }
  /// How many cores the process may use.
  void set_cores(double cores);
  void set_memory(const Memory& memory);
  /// What the seats of all threads together may book. Nothing until it has been told its memory.
  [[nodiscard]] std::optional<std::uint64_t> seat_memory() const { return seat_memory_; }
  [[nodiscard]] order::LimitMemory memory_limit() const { return {seat_memory_.value_or(0), memory_pool_}; }

  /// A match that is pinned here is taken whenever it has memory and a process. A guest from another region
  /// may have only one of `guest_ports`, and only while there is plenty of room. As a `last_resort` it may
  /// also have any thread that is nearly idle.
  [[nodiscard]] Verdict admit(const MatchSpec& spec, bool pinned,
                              const std::optional<Guests::Ports>& guest_ports = {}, bool last_resort = false);
  /// Charges its thread for a match, until reports show it or it has ended.
  void founded(const MatchId& match, const MatchSpec& spec);
  void ended(const MatchId& match);
  /// The figures behind a refusal, for an operator.
  [[nodiscard]] std::string explain(Shortage shortage, const MatchSpec& spec) const;

  [[nodiscard]] RelayLoad load();
  [[nodiscard]] std::vector<SeatCosts> costs() const { return costs_.published(context_.games); }
  [[nodiscard]] double stalls() const { return strain_.stalls(); }
  [[nodiscard]] Shedding shedding() const { return strain_.shedding(context_.now); }
  /// Every thread has reported, well after `since`, that it holds no seat.
  [[nodiscard]] bool is_empty(Instant since) const;
  [[nodiscard]] std::vector<report::Load> reports() const;
  void report_quiet_ports(PortCheck& check) const;
  /// By thread.
  [[nodiscard]] std::vector<std::uint32_t> standbys() const;

 private:
  /// Loads are shares of one thread's time.
  struct Lane {
    report::Load last;
    Instant reported_at = kLongAgo;
    double busy = 0;  ///< This and the next four are smoothed over a few reports.
    double waiting = 0;
    double essential = 0;
    double link_share = 0;
    double joined = 0;          ///< What the seats that made that traffic cost.
    double peak = 0;            ///< What its seats would come to at their dearest of late.
    double played_seats = 0;    ///< How many it has, smoothed over a quarter of a minute.
    std::uint32_t ordered = 0;  ///< Matches founded since its report.
    Resources ordered_price;
    double holds = 0;  ///< How many matches it could hold in all, when that last swung.
    Instant swung_at = kLongAgo;

    // As of its report, or of the view.
    double limit = kBusyLimit;
    double used = 0;
    Resources free;                           ///< Negative past a limit.
    std::map<SiteIndex, Resources> reserves;  ///< What the loss of a site would add.
    Resources worst_reserve;
    double seats = 0;  ///< What they cost by the books.

    [[nodiscard]] Resources left() const { return free - ordered_price; }
    [[nodiscard]] Resources spare() const { return left() - worst_reserve; }
    /// For new matches, as of its report.
    [[nodiscard]] double process_room() const;
    /// The cores' worth of room that no guest may have.
    [[nodiscard]] double kept_from_guests() const;
    /// What it offers to its own site's matches of that price.
    [[nodiscard]] Resources open(const Resources& price) const;
  };

  struct Slack {
    double cores = 0;
    Shortage bound{};  ///< What would run out first.

    auto operator<=>(const Slack&) const = default;
  };

  /// What its seats cost by the books: all of them, and those whose players are there to be measured.
  struct Booked {
    double all = 0;
    double joined = 0;
  };

  struct Newborn {
    Instant at;
    GameVersion game{};
    double size = 0;
    std::optional<Resources> ordered_price;  ///< Until its thread next reports.
  };

  /// Of the matches that were founded too lately to show in all measurements and reports.
  struct Fresh {
    double all = 0;   ///< Reports may overstate the load by as much, for their births or their seats.
    double live = 0;  ///< They may have yet to show this.
  };

  [[nodiscard]] Booked booked(const report::Load& load) const;
  [[nodiscard]] PortIndex port_of(const Lane& lane) const {
    return static_cast<PortIndex>(1 + (&lane - lanes_.data()));
  }
  [[nodiscard]] bool is_closed(const Lane& lane) const;
  void follow_view();
  void assess(Lane& lane) const;
  void assess_reserves(Lane& lane) const;
  void note_swing(Lane& lane) const;
  /// The cores' worth that could still be given to new matches after one at this price. Negative if it does
  /// not fit.
  [[nodiscard]] Slack slack(const Price& price, const MatchSpec* spec, bool whole_cover) const;
  /// For how many more seats of that size there is memory here, and at each of enough other sites for a
  /// group.
  [[nodiscard]] double seats_left(double bytes, const MatchSpec* spec) const;
  /// `here`, or less if too few other sites have room for so many seats.
  [[nodiscard]] double with_standbys(double here, const MatchSpec* spec,
                                     const std::function<double(const Relay&)>& seats_at) const;
  [[nodiscard]] std::uint64_t memory_booked() const;
  /// The memory that all threads have left together, beside the reserve.
  [[nodiscard]] double seat_room() const;
  [[nodiscard]] double kept_from_guests() const;
  /// Our own, and those whose loss would add to our work.
  [[nodiscard]] std::set<SiteIndex> sites_to_cover() const;
  [[nodiscard]] std::string describe_cover(const MatchSpec& spec) const;
  /// In cores.
  [[nodiscard]] Fresh unproven();
  [[nodiscard]] bool is_ahead_of_probe() const;
  [[nodiscard]] Cost mean_cost() const;
  /// `cost` is that of a ten-player match.
  [[nodiscard]] Price price_of(const GameVersion& game, const Cost& cost, std::size_t players) const;
  [[nodiscard]] Price mean_price() const;
  void fill_reserves(RelayLoad& load, const Resources& price) const;

  const Context& context_;
  const Watch& watch_;
  Costs costs_;
  Strain strain_;
  Cover cover_;
  double cores_;
  std::optional<std::uint64_t> seat_memory_;
  /// Only the shards use it. Our books go by their reports, which agree with what we have ordered since.
  std::shared_ptr<std::atomic<std::uint64_t>> memory_pool_ = std::make_shared<std::atomic<std::uint64_t>>();
  std::vector<Lane> lanes_;             ///< By port, from 1.
  std::map<GameVersion, Fresh> fresh_;  ///< Their sizes, fading.
  std::map<MatchId, Newborn> newborns_;
  double limited_share_ = 1;  ///< Of the matches lately founded here, those that are limited to sites.
  Instant faded_at_;
  Instant founded_at_ = kLongAgo;
};

}  // namespace tw::control
