// A studio's backend: it creates matches, seats players at them, ends some, and keeps asking about all of
// them.
#pragma once

#include <deque>
#include <filesystem>
#include <list>
#include <mutex>

#include "audit/live/api.h"
#include "audit/live/feed.h"

namespace audit {

class Backend {
 public:
  // With `basics_only` it asks nothing of a match that the first release cannot do. Downloads go to `folder`,
  // and `program` replays them.
  Backend(const Api& api, const Network& network, bool basics_only, std::string program,
          std::filesystem::path folder, uint64_t seed);

  // Replaces matches as they end, so that this many run.
  void keep_running(uint32_t matches) { target_ = matches; }
  // These two return at once, so that a fault can land in the middle of what they start.
  void begin_matches(uint32_t count, std::optional<uint32_t> near);
  void end_matches(uint32_t count);
  void await_a_saved_result(Time patience) const;

  // A match that is left empty, and that only `end_match` ends early. Returns its reference once it is made.
  std::string begin_empty_match(Attendance attendance, std::vector<uint32_t> sites);
  // A match that diverges after a second, and that its game never ends. Returns its id, or nothing if it was
  // refused.
  std::string begin_diverging_match();
  void end_match(const std::string& reference);
  // Whether all the matches of that kind that began before that time are over.
  bool are_over(bool empty_ones, Time began_before) const;
  // The sites that a match was limited to, even if its creation was never answered.
  std::vector<uint32_t> sites_of(const std::string& reference) const;

  // Ends every match, and waits for the players to hear of it. After `patience` they give up.
  void wind_down(Time patience);
  // Asks for every result and recording until the answer is a settled one, or `patience` runs out.
  void read_back(Time patience);
  // Waits for the feed to give an ending for every match, and returns the wait.
  Span await_endings(Time patience);

  void hand_in(Record& record);

 private:
  // `mutex_` guards all but the match's nodes, connections, spectators, orders and activity, which belong to
  // `players`.
  struct Lobby {
    Match match;
    bool over = false;    // Its steady player has stopped, or its result has been read.
    bool hosted = false;  // Its players and spectators have all gone.
    bool saved = false;
    bool told_to_end = false;
    Time began{};
    std::jthread players;
  };

  Lobby& open_lobby();
  void start_hosting(Lobby& lobby, uint32_t near);
  void await_creation(const Lobby& lobby) const;
  void send_errand(Lobby& lobby);
  void await_expiry(Lobby& lobby, const std::stop_token& stop);
  int ask(Lobby& lobby, Call what, uint32_t relay);
  Answer download(const std::string& match, uint32_t relay);
  void read_back(Lobby& lobby, uint32_t relay, Time deadline);
  void host(Lobby& lobby, uint32_t near, const std::stop_token& stop);
  void keep_asking(const std::stop_token& stop, Dice dice);
  void keep_matchmaking(const std::stop_token& stop);
  std::vector<Lobby*> created_lobbies();
  uint32_t running() const;

  const Api& api_;
  const Network& network_;
  bool basics_only_;
  std::string program_;
  std::filesystem::path folder_;
  std::atomic<uint32_t> downloads_ = 0;
  std::atomic<uint32_t> target_ = 0;
  std::atomic<uint32_t> results_seen_ = 0;
  std::atomic<uint32_t> hosting_ = 0;

  mutable std::mutex mutex_;
  Dice dice_;
  FeedReader feed_;
  std::deque<Lobby> lobbies_;
  std::list<std::jthread> errands_;
  std::list<std::jthread> clerks_;
};

}  // namespace audit
