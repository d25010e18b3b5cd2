// A trial's spectators: the public library, behind shaped links, on a thread of their own.
#pragma once

#include <deque>
#include <map>
#include <thread>

#include "lab/bots/bot_sockets.h"
#include "lab/history/history.h"
#include "lab/mesh/carrier.h"
#include "lab/mesh/mailbox.h"
#include "lab/shaping/delay_line.h"
#include "lab/shaping/dice.h"

namespace tw::lab {

/// One spectator's stay. The counts are of the timed part of the trial.
struct Visit {
  const SpectatorKind* kind = nullptr;
  history::Watching watching;
  std::optional<Duration> first_state;  ///< After it opened its ticket.
  Duration watched{};                   ///< From its first state on.
  Duration longest_wait{};              ///< Between two states.
  std::uint64_t states = 0;
  std::uint64_t up_bytes = 0;
  std::uint64_t down_bytes = 0;
  std::uint32_t gaps = 0;  ///< In its events, after the first state.
  std::uint32_t relay_changes = 0;
  bool saw_the_end = false;
};

class Crowd {
 public:
  /// All that is referred to outlives the crowd.
  struct Setting {
    const Scenario& scenario;
    const MeshFile& mesh;
    const Weather& weather;
    Address prefix;
  };

  struct Admission {
    MatchId match;
    const SpectatorKind* kind = nullptr;
    std::vector<std::string> tickets;
  };
  /// Every ticket that is admitted comes back as one of these.
  struct Departure {
    MatchId match;
    Visit visit;
  };

  Crowd(const Setting& setting, std::uint64_t seed);
  ~Crowd();

  void admit(Admission admission) { orders_.post(std::move(admission)); }
  /// Sends home those who are still watching the match.
  void dismiss(const MatchId& match) { orders_.post(match); }
  /// Throws what the thread threw.
  std::vector<Departure> take_departures();
  CarrierFigures stop();

 private:
  struct Spectator;
  struct Packet {
    HostNumber host = 0;
    bool up = false;
    Address relay_address;
    RelayNumber relay = 0;
    bool queued = false;
  };

  void run(const std::stop_token& stop);
  void turn();
  void seat(Admission& admission, Instant now);
  void take_in();
  void carry(Spectator& spectator, const Packet& packet, ByteView bytes, Instant sent);
  void deliver(Instant at, const Packet& packet, ByteView bytes);
  /// Reads its events, and lets it go if the last has come.
  void poll(Spectator& spectator, Instant now);
  void release(Spectator& spectator);

  Setting setting_;
  RelayFinder finder_;
  Dice dice_;
  Weather::Outlook outlook_;
  std::vector<std::unique_ptr<BotSockets>> sockets_;
  std::vector<std::unique_ptr<Spectator>> spectators_;  ///< By host. Null once one has left.
  std::deque<HostNumber> free_hosts_;
  DelayLine<Packet> line_;  ///< A packet with no bytes is a spectator's alarm.
  CarrierFigures figures_;
  Mailbox<std::variant<Admission, MatchId>> orders_;
  Mailbox<std::variant<Departure, std::exception_ptr>> departures_;
  std::jthread thread_;
};

}  // namespace tw::lab
