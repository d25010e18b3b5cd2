// Finds out whether the whole mesh is stopping, which alone lets a drain leave last copies on its disk.
//
// Silence proves nothing: a relay that has drained may have started again beyond a partition. So once nothing
// else holds our drain up, every other relay with a disk must answer a new probe, and say that it drains. In
// return we stay until each has its own answers. See journal/F266-a-stop-needs-witnesses.md.
#pragma once

#include "control/peers/watch.h"

namespace tw::control {

/// Once its seats are gone, a draining relay waits this long for requests, which may never stop coming, and
/// for other drains, whose seats may be waiting for its restart.
inline constexpr Duration kDrainGrace = 1s;

class MeshStop {
 public:
  enum class Verdict : std::uint8_t {
    kNone,  ///< Some relay stays, or has fallen silent without draining.
    kAsking,
    kCertain,
    kUnsure,  ///< All have drained or do, but some have left, and may be back. Or joined relays play on.
  };

  MeshStop(Context& context, Watch& watch) : context_(context), watch_(watch) {}

  /// Each beat of a drain. It is `ready` while only what is on its disk holds it up.
  void beat(bool ready);
  [[nodiscard]] Verdict verdict() const { return verdict_; }
  /// The matches of joined relays will have nowhere to save their results.
  [[nodiscard]] bool strands_joined() const { return strands_joined_; }
  /// Another relay may still need our answer.
  [[nodiscard]] bool is_witness() const { return is_witness_; }

 private:
  Context& context_;
  Watch& watch_;
  Instant asked_at_ = kNever;
  Verdict verdict_ = Verdict::kNone;
  bool is_witness_ = false;
  bool strands_joined_ = false;
};

}  // namespace tw::control
