// The last step of a drain: every result on our disk must also be on a relay that stays, and every slot of
// ours must be left with enough relays to save a result.
//
// We only ask. The others fetch what they lack by a pass of repair, so while a slot keeps a home, nothing is
// copied that does not belong there.
#pragma once

#include <bitset>
#include <map>

#include "control/peers/mesh_stop.h"
#include "control/results/stand_ins.h"

namespace tw::control {

class HandOver {
 public:
  HandOver(Context& context, Watch& watch) : context_(context), watch_(watch) {}

  /// Joined relays have no disk, so their matches' results need homes that are up. While they hold seats,
  /// drains therefore take turns, and leave each slot enough homes to save one. The hand-over waits for that.
  [[nodiscard]] bool waits_for_joined(Instant drain_began_at) const;
  /// Each beat, once nothing else holds the drain up. Gives up after `patience` with no progress, or
  /// at once if all relays leave.
  bool may_exit(MeshStop::Verdict stop, Duration patience);
  void on(RelayId from, const Taken& taken);
  /// The homes have changed.
  void start_over();

  /// From then on we must take no result.
  [[nodiscard]] bool has_begun() const { return progress_at_ != kNever; }
  /// Whether the relay is to fetch the slot, though it is not its home.
  [[nodiscard]] bool leaves_to(RelayId relay, Slot slot) const;
  /// For an operator. Empty if nothing is owed.
  [[nodiscard]] std::string debt() const;

 private:
  using Slots = std::bitset<kSlotCount>;

  struct Taker {
    Question question = 0;
    Slots stands_in_for{};
    Instant ask_at = kLongAgo;
    std::optional<Taken> answer{};
  };

  enum class Disk : std::uint8_t { kUnread, kReading, kFailed, kRead };

  void read_disk();
  /// Each asks for what is still needed, and returns whether the slot is done with.
  bool hand_over_duties(Slot slot, const std::vector<RelayId>& staff);
  bool hand_over_results(Slot slot, const std::vector<RelayId>& staff);
  /// What it has answered so far. It is asked again until it has all.
  const std::optional<Taken>& ask(RelayId relay);
  [[nodiscard]] bool has_all(RelayId relay);
  void ask_anew(Taker& taker);

  Context& context_;
  Watch& watch_;
  StandIns stand_ins_{context_, watch_};
  Disk disk_ = Disk::kUnread;
  Slots held_;
  std::vector<Slot> owed_;
  std::map<RelayId, Taker> takers_;
  Instant progress_at_ = kNever;
  bool stuck_ = false;
};

}  // namespace tw::control
