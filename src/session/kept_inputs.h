// The inputs that have reached this relay, and that it could not judge or whose verdicts may yet be lost.
// They have arrived, whenever it comes to judge them, so only their client's word that it has their verdicts
// lets them go.
#pragma once

#include <vector>

#include "match/referee.h"
#include "protocol/input_run.h"
#include "session/path.h"

namespace tw {

class KeptInputs {
 public:
  struct Player {
    Origin origin;    ///< Of the last message.
    up::Inputs acks;  ///< That message, without its run.
    /// In order, from `acks.first_open` on. There may be gaps, since datagrams overtake each other and a
    /// client leaves out what the authority has heard.
    std::vector<Referee::Offer> inputs;
  };

  void keep(const Origin& from, const up::Inputs& message);
  /// Only the inputs, of a message that may be a recording. When there are too many, the oldest goes.
  void keep_run(const Origin& from, const up::Inputs& message);
  /// What an authority had judged, as it leaves office.
  void keep(std::span<const Referee::Offer> uncommitted);
  /// The player's client has every verdict before `first_open`. Says whether any input is left.
  bool forget_before(PlayerIndex player, InputSeq first_open);

  /// Null unless the sender's own input with that number is here.
  [[nodiscard]] const Referee::Offer* find(const Origin& sender, InputSeq seq) const;
  [[nodiscard]] std::span<const Player> players() const { return players_; }
  /// Player by player, and each one's in order.
  [[nodiscard]] std::vector<Referee::Offer> all() const;

 private:
  [[nodiscard]] Player& of(PlayerIndex player);

  std::vector<Player> players_;
};

}  // namespace tw
