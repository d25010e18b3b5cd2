// The results' part of a drain's proof: see control/drain_proof.h. It covers every row, and so receipts and
// creation ids, as well as the log of endings and the tails of recordings. Besides, every slot of ours must
// be left with enough relays to save a result.
//
// We only ask. The others fetch what they lack by a pass of repair, so while a slot keeps a home, nothing is
// copied that does not belong there.
#pragma once

#include <bitset>
#include <map>

#include "control/peers/mesh_stop.h"
#include "control/results/stand_ins.h"
#include "control/results/tails.h"
#include "recording/debt.h"

namespace tw::control {

class HandOver {
 public:
  HandOver(Context& context, Watch& watch, const Tails& tails)
      : context_(context), watch_(watch), tails_(tails) {}

  /// Joined relays have no disk, so their matches' results need homes that are up. While they hold seats,
  /// drains therefore take turns, and leave each slot enough homes to save one. The hand-over waits for that.
  [[nodiscard]] bool waits_for_joined(Instant drain_began_at) const;
  /// Once nothing else holds the drain up. The first call sets Context::handing_over.
  Debt beat();
  void on(RelayId from, const Taken& taken);
  /// The homes have changed, or what our disk holds.
  void start_over();

  /// Whether the relay is to fetch the slot, though it is not its home.
  [[nodiscard]] bool leaves_to(RelayId relay, Slot slot) const;

 private:
  using Slots = std::bitset<kSlotCount>;
  /// Taken::has_results or Taken::has_log.
  using Claim = bool Taken::*;

  struct Asked {
    Question question = 0;
    Slots stands_in_for{};
    bool with_log = false;
    Instant ask_at = kLongAgo;
    std::optional<Taken> answer{};
    decltype(Taken::progress) furthest{};
  };

  void read_disk();
  void note_disk(const store::Summary& summary, const LogMark& log_end);
  void owe_all();
  /// Each asks for what is still needed, and returns whether the slot is done with.
  bool hand_over_duties(Slot slot, const std::vector<RelayId>& staff);
  bool hand_over_results(Slot slot, const std::vector<RelayId>& staff);
  /// Returns Debt::confirmed_at of our endings, or nothing if no relay has them.
  std::optional<Instant> hand_over_log();
  Asked& ask(RelayId relay);
  void ask_anew(Asked& asked);
  /// Asks again. Returns when we asked, if the last answer makes that claim and may still be believed.
  std::optional<Instant> confirmation(RelayId relay, Claim claim);
  [[nodiscard]] std::string owed(bool log_is_taken) const;

  Context& context_;
  Watch& watch_;
  const Tails& tails_;
  StandIns stand_ins_{context_, watch_};
  Debt debt_;
  Instant began_at_ = kNever;

  Instant read_at_ = kLongAgo;       ///< kNever while our disk has the question.
  Instant unchanged_at_ = kLongAgo;  ///< When it was asked the one that it last answered, unless that failed.
  std::vector<store::SlotDigest> held_;
  std::optional<LogMark> log_end_;  ///< Set once the disk has been read.
  bool salvaging_ = false;

  std::vector<Slot> owed_;
  Instant review_at_ = kLongAgo;
  std::size_t fewest_owed_ = kSlotCount;
  std::map<RelayId, Asked> asked_;
  std::set<RelayId> counted_on_;  ///< For the slots that are not owed.
};

}  // namespace tw::control
