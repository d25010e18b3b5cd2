// Carries a question and its answer by way of a third relay, so that a broken link between two relays that
// are both up does not keep a match from being found, ended or saved. Probes never go this way.
#pragma once

#include <map>

#include "control/peers/watch.h"

namespace tw::control {

class Detours {
 public:
  /// A question that has had no answer for this long is also asked by a detour.
  static constexpr Duration kPatience = 1s;

  Detours(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  /// Sends it directly and, if `also_round`, through a relay that is drawn anew each time.
  void ask(RelayId to, const Message& message, bool also_round);
  /// Likewise to one of a match's seats. If that seems down, it also goes through another of them, since a
  /// relay with an older mesh file hears only those that it lists.
  void ask_seat(RelayId to, std::span<const RelayId> seats, const Message& message, bool also_round);
  /// Sends it directly, and back the way that a recent question came.
  void answer(RelayId to, const Message& message);

  /// Passes it on, or returns its message if that is for us.
  std::optional<Message> on(RelayId sender, const Detour& detour, Instant arrival);

 private:
  struct WayBack {
    RelayId courier{};
    Instant until;
  };

  [[nodiscard]] const Relay* draw_courier(RelayId to);

  Context& context_;
  const Watch& watch_;
  std::map<RelayId, WayBack> ways_back_;
};

}  // namespace tw::control
