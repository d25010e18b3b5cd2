// How a seat comes by the unplaced pieces that its snapshot had no room for: it fetches them from the others,
// a sheaf at a time. Who leads does not matter, so neither a takeover nor a drain cuts that short.
#pragma once

#include <vector>

#include "group/group.h"
#include "recording/tape.h"

namespace tw::recording {

class Sheaves {
 public:
  Sheaves(Group& group, Tape& tape) : group_(group), tape_(tape) {}

  /// For each snapshot that the seat adopts. Keeps Condition::lacks_pieces true until it has all that a seat
  /// which lacks none has, or else all that every other member has.
  void follow(const Snapshot& snapshot, Instant now);
  /// Whether the message was for it. Call it for every one, since they also drive its repeats.
  bool receive(RelayId from, const seat::Message& message, Instant now);

  /// Another seat is fetching from this one, which should therefore stay.
  [[nodiscard]] bool is_giving() const { return !gifts_.empty(); }

 private:
  struct Gift {
    SeatId to;
    std::uint32_t number = 0;
    bool is_partial = false;
    Bytes bytes{};
    BlobSender parts{};
    Instant asked_at{};
  };

  void hear(SeatId from, const seat::SheafWanted& wanted, Instant now);
  void give(Gift& gift, Instant now);

  void hear(RelayId from, const seat::SheafPart& part, Instant now);
  void review_source(Instant now);
  void begin(SeatId source, Position from, Instant now);
  void ask(const BlobReceipt& receipt, Instant now);

  Group& group_;
  Tape& tape_;
  std::vector<Gift> gifts_;

  LogIndex through_;
  SeatId source_;
  bool source_is_partial_ = false;
  std::vector<SeatId> exhausted_;  ///< They gave all that they had, but lacked some themselves.
  std::vector<SeatId> members_;    ///< While they did.
  Position from_ = 0;
  std::uint32_t number_ = 0;
  BlobReceiver parts_;
  Instant asked_at_ = kLongAgo;
  Instant gained_at_ = kLongAgo;
};

}  // namespace tw::recording
