// The authority of a one-player match, with no replication: just enough to give a client honest answers.
#pragma once

#include <map>
#include <vector>

#include "client/estimates.h"
#include "protocol/down.h"
#include "protocol/link.h"
#include "protocol/up.h"

namespace tw::client::testing {

/// The start of every view. The rest is filler that changes with the tick.
struct FakeView {
  std::uint32_t tick;
  std::uint32_t inputs_applied;
};

class FakeMatch {
 public:
  struct Decided {
    Input input;
    Verdict verdict;
    Duration lead;
    bool timed;
  };

  FakeMatch(std::uint32_t tick_rate, std::size_t view_bytes) : rate_(tick_rate), view_bytes_(view_bytes) {}

  [[nodiscard]] Tick due(Instant now) const { return rate_.tick_at(now - origin); }
  [[nodiscard]] Instant due_at(Tick tick) const { return origin + rate_.time_of(tick); }
  [[nodiscard]] InputSeq next_seq() const { return first_seq + std::ssize(decided); }
  [[nodiscard]] Bytes view_at(Tick tick) const;

  down::Standing join(ConnectionId from, const up::Join& join, Instant now);
  [[nodiscard]] down::Standing standing(Instant now) const;
  void take(const up::Inputs& inputs, Instant arrived, bool timed = true);
  /// An encoded down::Message.
  Bytes frame(Instant now);
  void start_epoch();
  void announce(std::uint8_t byte, Instant now);

  Instant origin;
  Epoch epoch{1};
  FrameNumber number;
  ConnectionId connection{};
  std::uint32_t generation = 0;
  bool left = false;
  InputSeq first_seq;
  std::vector<Decided> decided;
  std::optional<Tick> final_tick;
  std::uint8_t stride = 1;
  std::uint8_t corrected_ticks = 0;
  bool one_path = false;
  bool commits = true;
  EventNumber first_event;  ///< Earlier ones are forgotten.
  std::vector<MatchEvent> events;

 private:
  void decide(const Input& input, Instant arrived, bool timed);
  down::FrameTail tail(Tick head, Bytes& exceptions);

  TickRate rate_;
  std::size_t view_bytes_;
  Tick accepted_;
  InputSeq committed_;
  up::Inputs acknowledged_;
  std::map<FrameNumber, Bytes> heads_;
};

}  // namespace tw::client::testing
