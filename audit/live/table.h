// The four players of one match, who play, crash, come back and leave; and its spectators.
#pragma once

#include <mutex>
#include <stop_token>

#include "audit/live/network.h"

namespace audit {

// A ticket for a spectator, or the one that follows a player's revoked ticket.
struct Handout {
  uint8_t player = 0;
  uint32_t number = 0;
  std::string ticket;  // Empty if there is to be none.
  Time delay{};
};

// Where the backend's thread leaves tickets for the table's.
class Desk {
 public:
  void leave(Handout handout) {
    const std::lock_guard lock(mutex_);
    handouts_.push_back(std::move(handout));
  }
  std::vector<Handout> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(handouts_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Handout> handouts_;
};

// Plays until every client has closed, a stop is requested, or it is time for everybody to vanish. Fills the
// match's nodes, connections and spectators.
void play_match(Match& match, const std::vector<std::string>& tickets, Desk& desk, const Network& network,
                const std::stop_token& stop);

}  // namespace audit
