// The call of a game's init for one new match.
#pragma once

#include "match/hosted_game.h"
#include "match/primer.h"

namespace tw {

class FirstState final : GameHost::Receiver {
 public:
  struct Refusal {
    std::string why;
    bool by_game = true;  ///< If not, the host could not run it.
  };

  FirstState(const HostedGame& hosted, const GameSetup& setup);
  FirstState(const FirstState&) = delete;

  /// Says whether there is a state or a refusal. It waits for that, unless the call may hang.
  [[nodiscard]] bool poll();

  Bytes state;
  Primer primer;
  std::optional<Refusal> refusal;

 private:
  void take(const GameHost::Reply& reply) override;

  HostedGame hosted_;
  Bytes calls_;
  std::unique_ptr<GameHost::Slot> slot_;
  int tries_ = 0;
  bool is_busy_ = false;
  bool is_distrusted_ = false;
};

}  // namespace tw
