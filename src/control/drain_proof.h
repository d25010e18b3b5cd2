// The one rule by which a drain ends. Status 0 tells the operator that the disk may go, so it takes proof:
//
// 1. Our disk takes nothing more, and we have read all of it.
// 2. Whatever is there has a copy that a relay which stays has verified during this drain, and will keep.
// 3. Asked after all that, each such relay has answered through its disk that it has lost none since, and our
//    own disk that it is unchanged. They are asked until we exit, and any other answer reopens the debt.
//
// Nothing else clears a debt. A time-out only ends the wait, with status 1. The one exception is the stop of
// a whole mesh, where no disk may go: see MeshStop.
#pragma once

#include "control/recorder.h"
#include "control/results/hand_over.h"

namespace tw::control {

class DrainProof {
 public:
  /// How long it waits for a debt with which it gets no further.
  static constexpr Duration kPatience = 1min;
  /// If that is Debt::in_vain. A relay of our site that is only being restarted is back by then.
  static constexpr Duration kPatienceInVain = 10s;

  DrainProof(Context& context, Recorder& recorder, HandOver& results)
      : context_(context), recorder_(recorder), results_(results) {}

  /// Each beat, once nothing else holds the drain up. Returns whether it has the proof, or has given up.
  bool beat(MeshStop::Verdict stop);
  /// In its place, while something does.
  void suspend();
  /// For an operator. Empty if nothing is owed.
  [[nodiscard]] const std::string& debt() const { return debt_; }

 private:
  /// Times are counted in beats, so that a pause of our own does not count.
  struct Account {
    std::string_view file;  ///< What it has. Empty for the pieces that are only in memory.
    Debt debt{};
    Duration stalled_for{};
    Duration unread_for{};

    void take(Debt fresh);
    [[nodiscard]] bool is_unreadable() const { return !file.empty() && unread_for >= store::kHungAfter; }
    [[nodiscard]] bool is_hopeless(MeshStop::Verdict stop) const;
  };

  [[nodiscard]] std::string owed_in(const Account& account) const;

  Context& context_;
  Recorder& recorder_;
  HandOver& results_;
  std::array<Account, 3> accounts_{{{""}, {"recordings"}, {"results"}}};
  Instant settled_at_ = kNever;  ///< Since when nothing has been owed.
  std::string debt_;
  bool said_stuck_ = false;
};

}  // namespace tw::control
