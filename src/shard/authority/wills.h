// What each authority would want its standbys told if its thread died: that its lease is released, how far it
// had published, and who should follow it. Wills lie in memory that outlives the thread, where a watcher that
// is certain of the death reads them. A will names one epoch of one match, which only that run of the process
// ever led, so its notice is as true late or repeated as it was at first.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "group/messages.h"
#include "mesh/mesh.h"

namespace tw {

class Wills {
 public:
  /// Enough memory for so many at once. A match that finds no room has no will, and is taken over in silence.
  static std::size_t bytes_for(std::size_t count);

  /// `memory` is zeroed, and may be empty.
  Wills(std::span<std::byte> memory, Peer self);

  void set_secret(const Secret& secret);

  /// Sends the notice for each will in `memory`, whose thread is dead. `seed` is fresh.
  static void announce(std::span<const std::byte> memory, const Secret& seed, Outlet& outlet, Instant now);

 private:
  friend class Will;

  struct Addressee {
    RelayId relay{};
    std::uint8_t threads = 0;  ///< Zero in an unused place.
    SeatToken token{};
    Address trunk_address;
    Life life{};
  };
  /// The thread may die between any two stores, so `epoch` is set last and cleared first.
  struct Slot {
    std::atomic<std::uint32_t> epoch;
    std::atomic<std::uint32_t> head;
    std::atomic<SeatToken> bequeathed_by;  ///< Zero if there is no bequest.
    MatchId match;
    std::array<Addressee, 6> standbys;  ///< The heir first.
  };
  struct Header {
    Peer self;
    Secret secret;
    std::atomic<std::uint32_t> used;  ///< No later slot has ever been.
  };

  Header* header_ = nullptr;
  std::span<Slot> slots_;
  std::vector<Slot*> free_;
};

/// One authority's. It is revoked when it is destroyed.
class Will {
 public:
  Will(Wills& wills, const MatchId& match, Epoch epoch, Tick head);
  Will(const Will&) = delete;
  Will& operator=(const Will&) = delete;
  ~Will();

  /// Before a frame with this head leaves.
  void note_head(Tick head) {
    if (slot_ != nullptr) slot_->head.store(head.value, std::memory_order_release);
  }
  /// The heir first. It ends a bequest.
  void name(SeatToken own, std::span<const SeatId> standbys, const MeshView& view);
  /// A standby that has restarted can take a seat before the view has its new life, and would drop the
  /// notice.
  [[nodiscard]] bool is_outdated_by(const MeshView& view) const;
  /// Whether the heir gets a seat::Bequest. That must end before a seating is logged.
  void bequeath(bool whether) {
    if (slot_ != nullptr) slot_->bequeathed_by = whether ? own_ : SeatToken{};
  }

  [[nodiscard]] const void* memory() const { return slot_; }

 private:
  Wills& wills_;
  Wills::Slot* slot_ = nullptr;
  Epoch epoch_;
  SeatToken own_{};
};

}  // namespace tw
