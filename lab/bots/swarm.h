#pragma once

#include <exception>
#include <memory>
#include <variant>

#include "lab/bots/bot_sockets.h"
#include "lab/mesh/carrier.h"
#include "lab/mesh/mailbox.h"
#include "lab/mesh/weather.h"
#include "lab/report/session.h"
#include "lab/scenario/lineup.h"

namespace tw::lab {

class BotThread;

/// All the bots of a trial, behind their shaped links. The bots of one match share a thread.
class Swarm {
 public:
  /// All that is referred to outlives the swarm.
  struct Setting {
    const Scenario& scenario;
    const MeshFile& mesh;
    const Weather& weather;
    const tw_game& game;
    BotSockets::Opener open_sockets;
    /// Whether a crowd of bots runs in the idle class. Real-time shards do not need that, and it lets any
    /// other thread starve them.
    bool gives_way = true;
    /// Whether diaries say when each input was handed to a relay, for which bots decrypt what they send.
    bool notes_deliveries = true;
    /// Whether threads take the long turns of a crowded machine at any load.
    bool takes_long_turns = false;
  };

  struct Join {
    Lineup lineup;
    std::vector<std::string> tickets;
  };
  struct Restart {
    PlayerIndex player = 0;
    Instant at;
  };
  struct Dismiss {};
  using Order = std::variant<Join, Restart, Dismiss>;

  /// The first of a match's bots has seen its end.
  struct Over {
    Instant at;
  };
  /// The last has stopped.
  struct Gone {
    std::vector<Session> sessions;
  };
  /// A bot whose waits are timed has waited a second for a verdict. At most one a second for each match.
  struct Waited {};
  struct News {
    MatchId match;
    std::variant<Over, Gone, Waited, std::exception_ptr> what;
  };

  /// `bots` is about how many there will be at the most.
  Swarm(const Setting& setting, std::size_t bots);
  ~Swarm();

  /// An order for a match whose bots are gone is ignored.
  void order(const MatchId& match, Order order);
  std::vector<News> take_news();
  CarrierFigures stop();

 private:
  [[nodiscard]] std::size_t choose_thread(const MatchId& match) const;

  std::size_t shards_;
  Mailbox<News> news_;
  std::unordered_map<MatchId, std::size_t> thread_of_;
  std::vector<std::size_t> matches_by_thread_;
  std::vector<std::unique_ptr<BotThread>> threads_;
};

}  // namespace tw::lab
