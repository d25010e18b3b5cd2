// What the seats of one group say to each other. The trunk tells the sender's relay.
#pragma once

#include <optional>
#include <variant>

#include "base/traffic.h"
#include "group/record.h"

namespace tw::seat {

/// Packs a flag beside a number below 128.
void with_flag(auto& io, std::uint8_t& number, bool& flag) {
  auto packed = static_cast<std::uint8_t>(number << 1 | (flag ? 1 : 0));
  io(packed);
  if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
    number = packed >> 1;
    flag = (packed & 1) != 0;
  }
}

/// Opens all that an authority sends to a standby.
struct Heading {
  Epoch epoch;
  std::uint8_t tag = 0;     ///< The authority's short name for this standby, echoed in answers.
  bool introduces = false;  ///< `from` is sent only until the standby has answered in this epoch.
  SeatToken from{};

  void fields(auto& io) {
    io(epoch);
    with_flag(io, tag, introduces);
    if (introduces) io(Fixed<kSeatTokenBytes>(from));
  }
};

struct Append {
  Heading heading;
  LogIndex previous;
  Epoch previous_epoch;
  std::int32_t committed_from_previous = 0;
  ByteView records;

  void fields(auto& io) { io(heading, previous, previous_epoch, committed_from_previous, Rest{records}); }
};

/// How a standby is, beyond what its log holds.
struct Condition {
  bool fit = false;      ///< Its state agrees with the log, so it may serve.
  bool leaving = false;  ///< It wants to be replaced.
  std::uint8_t linked_players = 0;

  /// Of two seats with equal logs, one that is goes first, whatever their ranks.
  [[nodiscard]] bool is_willing() const { return fit && !leaving; }

  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(linked_players << 1 | (fit ? 1 : 0));
    with_flag(io, packed, leaving);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      linked_players = packed >> 1;
      fit = (packed & 1) != 0;
    }
  }
};

struct Ack {
  Epoch epoch;
  std::uint8_t tag = 0;
  bool gap = false;  ///< The append did not fit: try again after `index`.
  LogIndex index;    ///< Without a gap, the two logs agree up to here.
  Condition condition;

  void fields(auto& io) {
    io(epoch);
    with_flag(io, tag, gap);
    io(index, condition);
  }
};

struct SnapshotPart {
  static constexpr std::size_t kBytesMax = 1024;
  static constexpr std::size_t kCountMax = 8192;

  Heading heading;
  LogIndex index;  ///< With the epoch, names the snapshot.
  std::uint16_t part = 0;
  std::uint16_t count = 0;
  ByteView bytes;

  void fields(auto& io) {
    io(heading, index, part, count, Rest{bytes});
    io.require(part < count && count <= kCountMax);
    io.require(part + 1 == count ? bytes.size() <= kBytesMax : bytes.size() == kBytesMax);
  }
};

struct PartAck {
  Epoch epoch;
  std::uint8_t tag = 0;
  LogIndex index;
  std::uint16_t part = 0;

  void fields(auto& io) { io(epoch, tag, index, part); }
};

struct VoteRequest {
  SeatToken from{};
  Epoch epoch;           ///< That the candidate wants.
  bool trial = false;    ///< A pre-vote: it changes nothing at the voter.
  bool insists = false;  ///< It has deferred to its betters for a round, or it is the named heir.
  bool willing = false;  ///< See Condition.
  Epoch released;        ///< The candidate knows that this epoch's authority has given up its lease.
  Epoch last_epoch;
  LogIndex last;
  LogIndex revision;  ///< Of its seating.

  void fields(auto& io) {
    io(Fixed<kSeatTokenBytes>(from), epoch, trial, insists, willing, released, last_epoch, last, revision);
  }
};

struct Vote {
  SeatToken from{};
  Epoch epoch;  ///< The one asked for if granted, and otherwise the voter's.
  bool trial = false;
  bool granted = false;

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(from), epoch, trial, granted); }
};

/// The authority of `epoch` will never publish again, so its lease binds nobody.
struct Resign {
  Epoch epoch;
  std::optional<SeatId> heir;
  LogIndex last;
  bool lost_players = false;  ///< Its own line is bad or its players cannot reach it: be slow to hand back.

  void fields(auto& io) { io(epoch, heir, last, lost_players); }
};

/// As of this committed record the seat was no member, or it wanted to leave and the group could spare it.
struct Dismiss {
  LogIndex as_of;

  void fields(auto& io) { io(as_of); }
};

/// The authority hears no majority, and asks for an answer. It will never count on a lease that came with a
/// record up to `waived`, so a standby that holds no later one is free to vote.
struct Call {
  Heading heading;
  LogIndex waived;

  void fields(auto& io) { io(heading, waived); }
};

using Message = std::variant<Append, Ack, SnapshotPart, PartAck, VoteRequest, Vote, Resign, Dismiss, Call>;

}  // namespace tw::seat

namespace tw {

/// How a group reaches its other seats.
class Courier {
 public:
  virtual ~Courier() = default;

  virtual void send(SeatId to, Traffic traffic, const seat::Message& message) = 0;
  /// Whether the trunk has room for so many bytes now. Snapshots and repeats ask, so that they cannot starve
  /// the appends.
  [[nodiscard]] virtual bool admits(RelayId to, Traffic traffic, std::size_t bytes) = 0;
  /// An estimate, for use until the group has its own.
  [[nodiscard]] virtual Duration round_trip(RelayId relay) const = 0;
};

}  // namespace tw
