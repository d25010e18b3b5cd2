// A studio's backend: it creates matches, seats players at them, ends some, and keeps asking about all of
// them.
#pragma once

#include <deque>
#include <list>
#include <mutex>

#include "audit/live/network.h"

namespace audit {

class Backend {
 public:
  Backend(const Shape& shape, const Network& network, std::string token, uint64_t seed);

  // Throws if a relay is not ready in time.
  void await_ready() const;
  void drain(uint32_t relay) const;

  // Replaces matches as they end, so that this many run.
  void keep_running(uint32_t matches) { target_ = matches; }
  // These two return at once, so that a fault can land in the middle of what they start.
  void begin_matches(uint32_t count, std::optional<uint32_t> near);
  void end_matches(uint32_t count);
  void await_a_saved_result(Time patience) const;

  // Ends every match, and waits for the players to hear of it. After `patience` they give up.
  void wind_down(Time patience);
  // Asks for every result until the answer is a settled one, or `patience` runs out.
  void read_back(Time patience);

  std::vector<Match> take_matches();

 private:
  // `mutex_` guards all but the match's nodes and connections, which belong to `players`.
  struct Lobby {
    Match match;
    bool over = false;  // Its steady player has stopped, or its result has been read.
    bool told_to_end = false;
    Time began{};
    std::jthread players;
  };

  Answer call(uint32_t relay, bool post, const std::string& path, const std::string& body = "") const;
  int ask(Lobby& lobby, Call what, uint32_t relay);
  void host(Lobby& lobby, uint32_t near, const std::stop_token& stop);
  void keep_asking(const std::stop_token& stop, Dice dice);
  void keep_matchmaking(const std::stop_token& stop);
  std::vector<Lobby*> created_lobbies();
  uint32_t running() const;

  Shape shape_;
  const Network& network_;
  std::string token_;
  std::atomic<uint32_t> target_ = 0;
  std::atomic<uint32_t> results_seen_ = 0;
  std::atomic<uint32_t> hosting_ = 0;

  mutable std::mutex mutex_;
  Dice dice_;
  std::deque<Lobby> lobbies_;
  std::list<std::jthread> errands_;
  std::list<std::jthread> clerks_;
};

}  // namespace audit
