#pragma once

#include <queue>
#include <set>
#include <unordered_map>

#include "lab/bots/swarm.h"
#include "lab/report/report.h"
#include "lab/shaping/dice.h"
#include "lab/trial/backend.h"
#include "lab/trial/roles.h"

namespace tw::lab {

/// Plays a studio's backend: asks for matches, hands their tickets to bots, and sees each to its result.
class Matchmaker {
 public:
  struct Parts {
    const Circumstances& around;
    Backend& backend;
    Directory& monitor;
    Swarm& swarm;
    Filing& archive;
    TrialTotals& totals;
  };

  struct Progress {
    std::size_t live = 0;
    std::size_t saved = 0;
    std::size_t takeovers = 0;
    std::size_t handoffs = 0;
    std::size_t long_waits = 0;  ///< See Swarm::Waited.
    std::size_t surging = 0;     ///< A surge's requests that are still open.
    Distribution create_ms;      ///< From the first request until the tickets.
    Distribution save_ms;        ///< From when a match was to end until its result was read.
  };

  Matchmaker(const Parts& parts, std::size_t players_per_match);

  void poll(Instant now);
  void hear(const Activity& event);

  void surge(const Strike& strike);
  void end_surge(const Strike& strike);
  void reconnect(const Strike& strike, Dice& dice);

  /// Asks for no more matches, and ends those that are running.
  void wind_down();
  /// Stops waiting for results, and sends every bot home.
  void give_up();
  /// Whether every match is in the archive.
  [[nodiscard]] bool done() const { return matches_.empty() && requests_open_ == 0; }

  [[nodiscard]] const Progress& progress() const { return progress_; }
  [[nodiscard]] std::vector<std::size_t> led_by_relay() const;
  [[nodiscard]] const std::vector<MatchId>& created() const { return created_; }
  /// Those that were given up before the API or any player had been told that they were saved.
  [[nodiscard]] const std::set<MatchId>& never_saved() const { return never_saved_; }

 private:
  struct Match {
    MatchRecord record;
    bool from_surge = false;
    RelayNumber authority = 0;
    Epoch epoch;
    Instant end_at;      ///< When to ask the API to end it.
    Instant call_after;  ///< kNever while a call about it is under way.
    bool ending = false;
    Instant saved_at = kNever;
    Instant gone_at = kNever;  ///< When its last bot stopped.
    bool dismissed = false;

    [[nodiscard]] bool is_live() const { return record.live.until == kNever; }
  };

  void request(Instant now, const Strike* surge);
  void send(const std::shared_ptr<Match>& match, RelayNumber relay);
  void on_creation(const std::shared_ptr<Match>& match, const api::Answer& answer);
  void start(Match match, const api::Json& reply);
  void on_news(Swarm::News& news, Instant now);
  /// Returns whether it has gone to the archive.
  bool tend(Match& match, Instant now);
  void end(Match& match);
  void ask_for_result(Match& match, Instant now);
  void read_seats(const Activity& event);
  void mark_over(Match& match, Instant at);
  Match* find(const MatchId& match);

  Parts parts_;
  const Scenario& scenario_;
  std::size_t players_per_match_;
  std::uint64_t lineups_drawn_ = 0;
  std::priority_queue<Instant, std::vector<Instant>, std::greater<>> wanted_at_;
  std::multimap<Instant, std::shared_ptr<Match>> retries_;
  std::size_t requests_open_ = 0;
  std::unordered_map<MatchId, Match> matches_;
  /// Apart from the matches, because a feed may tell of one before the reply that creates it has come.
  std::unordered_map<MatchId, std::vector<Activity>> activity_;
  std::vector<MatchId> created_;
  std::set<MatchId> never_saved_;
  Progress progress_;
  bool winding_down_ = false;
  bool given_up_ = false;
};

}  // namespace tw::lab
