// Gives a result that its homes have not taken a place on this relay's disk, because this relay holds one of
// the match's seats. Repair takes it to the homes when they are back, and only then is it saved.
#pragma once

#include <map>

#include "control/results/tails.h"

namespace tw::control {

class SeatCopies {
 public:
  /// So that a slow disk still serves as a home. Past this, a result waits in its seat, which offers it
  /// again.
  static constexpr std::size_t kOpenMax = 512;

  SeatCopies(Context& context, Detours& detours, Tails& tails)
      : context_(context), detours_(detours), tails_(tails) {}

  void on(const report::Unsaved& unsaved);
  /// Returns whether the question was ours.
  bool take(const Tell& tell);
  void beat();

 private:
  struct Guest {
    MatchId match;
    Instant forget_at = kNever;  ///< Set once it is on our disk.
  };

  void ask_other_sites(Question question, const MatchId& match, const std::vector<RelayId>& seats);

  Context& context_;
  Detours& detours_;
  Tails& tails_;
  std::map<Question, Guest> open_;
};

}  // namespace tw::control
