// What a result keeps of how its match was served: each player's network, and the authorities.
#pragma once

#include <vector>

#include "base/handoff_why.h"
#include "base/ids.h"
#include "base/wire.h"
#include "spec/marked_parts.h"

namespace tw {

/// A spell in which a player acknowledged no new frame, though one was at least 100 ms overdue.
struct Wait {
  enum class Cause : std::uint8_t {
    kOwnPath,     ///< Frames were made, and most others had them.
    kSharedPath,  ///< Frames were made, and most others were in trouble too, or the relay's link was full.
    kStandstill,  ///< The authority made none.
    kChangeOfAuthority,
    kLast = kChangeOfAuthority,
  };

  std::uint32_t ms = 0;
  Tick since;
  Cause cause = Cause::kOwnPath;

  bool operator==(const Wait&) const = default;
  void fields(auto& io) { io(ms, since, cause); }
};

/// What one player missed. These add up across authorities.
struct Lag {
  std::uint32_t skipped_frames = 0;  ///< Made, and not sent to it, for the sake of its own path.
  std::uint32_t waits = 0;
  std::uint32_t waited_ms = 0;
  std::uint32_t own_waited_ms = 0;  ///< The share whose cause was kOwnPath.
  Wait longest_wait{};

  Lag& operator+=(const Lag& more) {
    skipped_frames += more.skipped_frames;
    waits += more.waits;
    waited_ms += more.waited_ms;
    own_waited_ms += more.own_waited_ms;
    if (more.longest_wait.ms > longest_wait.ms) longest_wait = more.longest_wait;
    return *this;
  }
  bool operator==(const Lag&) const = default;
  void fields(auto& io) { sparse(io, skipped_frames, waits, waited_ms, own_waited_ms, longest_wait); }
};

/// A seat's taking office.
struct AuthorityChange {
  enum class Cause : std::uint8_t {
    kBirth,
    kHandoff,
    kFailover,  ///< The last authority fell silent.
    kCrash,     ///< Its watcher saw its process end.
    kStepDown,  ///< It had lost its standbys, and said so.
    kLast = kStepDown,
  };

  Cause cause = Cause::kBirth;
  Tick head;                   ///< Of the log that it inherited.
  std::uint32_t pause_ms = 0;  ///< Since the next tick was due.
  RelayId from = kNoRelay;
  HandoffWhy why{};  ///< Only for kHandoff.

  void fields(auto& io) {
    io(cause, head, pause_ms, from);
    if (cause == Cause::kHandoff) io(why);
  }
};

/// What a result keeps of its match's authorities.
struct Reigns {
  static constexpr std::size_t kChangesMax = 32;

  bool known = false;  ///< Releases up to 0.7 logged none of this, nor the marked parts of PlayerFigures.
  std::uint32_t failovers = 0;
  std::uint32_t handoffs = 0;
  std::vector<AuthorityChange> changes;  ///< The last ones.
  std::uint32_t thinned_ticks = 0;       ///< Those for which an authority, for its own sake, sent no frame.

  void add(const AuthorityChange& change) {
    known = true;
    if (change.cause == AuthorityChange::Cause::kBirth) return;
    ++(change.cause == AuthorityChange::Cause::kHandoff ? handoffs : failovers);
    if (changes.size() >= kChangesMax) changes.erase(changes.begin());
    changes.push_back(change);
  }
  void fields(auto& io) { io(known, failovers, handoffs, changes, thinned_ticks); }
};

}  // namespace tw
