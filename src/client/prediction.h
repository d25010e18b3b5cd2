// Runs a copy of the world on from the authority's head to the tick that the player is at.
#pragma once

#include "client/estimates.h"
#include "client/world_copy.h"
#include "tidewater/client.h"

namespace tw::client {

class Prediction {
 public:
  Prediction(const LocalGame& game, const Ticket& ticket);

  [[nodiscard]] WorldCopy& copy() { return copy_; }
  void take_input(InputSeq seq, const Input& input);

  /// The tick to draw, and how far the picture has come from the one before.
  struct Moment {
    Tick tick;
    float fraction = 0;
  };
  /// `views` is what to draw if the world cannot be predicted, or if there is no moment.
  tw_world show(std::optional<Moment> moment, const tw_screen& views);

 private:
  struct Own {
    Tick stamp;
    tw_input input;
  };

  [[nodiscard]] bool step_through(Tick last);
  /// Notes each present player's last input, as far as the authority has stepped.
  void find_last_inputs();
  void guess(Tick tick);

  WorldCopy copy_;
  PlayerIndex player_;
  std::size_t view_bytes_;
  std::vector<Own> own_;  ///< Those whose ticks are not confirmed.
  std::array<std::optional<tw_input>, TW_PLAYERS_MAX> last_inputs_;
  TickContents guessed_;

  Tick shown_;
  float shown_fraction_ = 0;  ///< Of the way to that tick.
  bool shown_was_predicted_ = false;
  Bytes shown_view_;
  Bytes mistaken_view_;
};

}  // namespace tw::client
