#pragma once

#include <deque>
#include <latch>
#include <thread>
#include <unordered_map>

#include "lab/bots/bot.h"
#include "lab/bots/bot_sockets.h"
#include "lab/bots/inbox.h"
#include "lab/bots/swarm.h"
#include "lab/shaping/delay_line.h"

namespace tw::lab {

/// Runs some bots and their access links. A bot costs nothing until a datagram or its own timer is due.
class BotThread {
 public:
  struct Share {
    std::size_t bots = 0;
    HostNumber first_host = 0;   ///< Its bots take addresses in rotation from this.
    std::size_t heap_bytes = 0;  ///< To be faulted in before it starts.
    bool crowded = false;        ///< The trial needs most of the machine.
  };

  BotThread(const Swarm::Setting& setting, const Share& share, Mailbox<Swarm::News>& news);
  ~BotThread();

  void await_ready() const { ready_.wait(); }
  void post(const MatchId& match, Swarm::Order order) { orders_.post({match, std::move(order)}); }
  CarrierFigures stop();

 private:
  struct Player;
  struct Party;

  /// What is behind an address. One that is not in use has no player.
  struct Host {
    Player* player = nullptr;
    std::size_t via = 0;
  };

  struct Up {
    HostNumber from;
    std::uint16_t socket;
    Address to;
    std::uint16_t relay;
    std::optional<history::Delivered> delivery;  ///< If it holds inputs.
    bool queued = false;
  };

  void run(const std::stop_token& stop);
  void prepare();
  void turn();
  void visit_due(Instant until);
  void fetch_ahead();
  void obey(const MatchId& match, Swarm::Order& order);
  void obey_weather();
  void take_in();
  void admit(const BotSockets::Datagram& datagram);
  void pass_up(Instant until);
  /// Follows up anything that a bot did.
  void attend(Player& player, Instant now);
  void wake_by(Player& player, Instant at);
  HostNumber assign(Host host);
  [[nodiscard]] Duration distance(City city, RelayNumber relay) const;

  Swarm::Setting setting_;
  Share share_;
  RelayFinder finder_;
  Weather::Outlook outlook_;
  std::vector<bool> deaf_;  ///< By relay: whether what players send to it is lost,
  std::vector<bool> mute_;  ///< and what it sends to them.
  std::vector<std::unique_ptr<BotSockets>> sockets_;
  std::vector<Host> hosts_;
  HostNumber next_host_;
  DelayLine<Up> up_;
  DelayLine<HostNumber> alarms_;
  Inbox::Spares spares_;
  std::vector<std::pair<Player*, Instant>> rung_;  ///< Alarms, some of which have been replaced.
  std::vector<Player*> due_;
  /// The bot after the one that is being visited, until all its memory has been asked for.
  struct {
    const Player* player = nullptr;
    std::uint32_t stage = 0;
  } ahead_;
  std::vector<std::tuple<Player*, Instant, history::Delivered>> deliveries_;  ///< Sent no sooner than that.
  std::size_t parties_joined_ = 0;
  std::unordered_map<MatchId, std::unique_ptr<Party>> parties_;
  Mailbox<std::pair<MatchId, Swarm::Order>> orders_;
  std::deque<std::pair<MatchId, Swarm::Order>> backlog_;
  Mailbox<Swarm::News>& news_;
  CarrierFigures figures_;
  std::latch ready_{1};
  std::jthread thread_;
};

}  // namespace tw::lab
