// Finds out whether this listed relay was taken out of the mesh file while it was down, hung or cut off.
//
// The others drop its trunks' datagrams unread, which looks like their death. So it asks the silent ones,
// outside the trunks, whether they list it. Their word stands while they repeat it, and answer no later
// probe.
//
// Mesh files have no order, so the one that lacks us may be an old one. Its word counts only if as many
// relays back it as still answer us, or all that it lists do.
#pragma once

#include "control/peers/watch.h"

namespace tw::control {

class Removal {
 public:
  Removal(Context& context, const Watch& watch) : context_(context), watch_(watch) {
    context.listing_in_doubt = context.custody.knows_the_past();
  }

  void on(Question question, const joining::Unlisted& unlisted);
  /// For a relay that our file lacks.
  [[nodiscard]] joining::Unlisted denial_of(const joining::ListingCheck& check) const;
  /// Asks the next few.
  void ask();
  /// Call it whenever the time advances, before anything else is done.
  void note_gap(Duration gap);
  void beat();

 private:
  struct Denial {
    Instant asked_at = kLongAgo;
    joining::Unlisted word;
  };

  [[nodiscard]] bool is_silent(const Relay& relay) const;
  /// Sets Context::removed.
  void review();
  void log_going_back();

  Context& context_;
  const Watch& watch_;
  std::map<RelayId, Denial> denials_;
  bool all_had_us_ = context_.custody.is_in_every_roster();  ///< At some time in this run.
  bool going_back_ = false;                                  ///< As last logged.
  std::size_t turn_ = 0;
  Instant woke_at_ = kLongAgo;
  Duration doubt_left_{};  ///< Since then. It runs down by beats, so that our own stalls do not count.
};

}  // namespace tw::control
