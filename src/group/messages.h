// What the seats of one group say to each other. The trunk tells the sender's relay.
#pragma once

#include <optional>
#include <variant>

#include "base/handoff_why.h"
#include "group/moves.h"
#include "group/peer_health.h"
#include "group/record.h"
#include "trunk/blob.h"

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

// Replication.

/// Opens all that an authority sends to a standby.
struct Heading {
  Epoch epoch;
  std::uint8_t tag = 0;     ///< The authority's short name for this standby, echoed in answers.
  bool introduces = false;  ///< `from` is sent, and a pledge asked for, only until the standby has given one.
  SeatToken from{};

  void fields(auto& io) {
    io(epoch);
    with_flag(io, tag, introduces);
    if (introduces) io(Fixed<kSeatTokenBytes>(from));
  }
};

struct Append {
  Heading heading;
  std::int32_t committed_from_previous = 0;
  RecordRun run;

  [[nodiscard]] LogIndex committed() const { return run.previous.index + committed_from_previous; }
  void fields(auto& io) { io(heading, committed_from_previous, run); }
};

/// How a standby is, beyond what its log holds.
struct Condition {
  bool fit = false;      ///< Its state agrees with the log, so it may serve.
  bool leaving = false;  ///< It wants to be replaced.
  std::uint8_t linked_players = 0;
  bool diverged = false;  ///< Its state differs from the log. Until its first snapshot it is neither.
  // These are rare, and take more bytes.
  bool has_lived_through = false;      ///< See CommittedState.
  bool is_apart = false;               ///< Too few other standbys are in its reach to elect anybody.
  bool has_dismissed_unheard = false;  ///< See Group::unheard().
  bool lacks_sites = false;   ///< The group has three seats or more, and its mesh file has no three sites.
  bool lacks_pieces = false;  ///< See Sheaf.

  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(linked_players * 3 + (fit ? 1 : diverged ? 2 : 0));
    constexpr std::uint8_t kRare = 127;
    std::uint8_t first = has_lived_through || is_apart || has_dismissed_unheard || lacks_sites || lacks_pieces
                             ? kRare
                             : packed;
    with_flag(io, first, leaving);
    if (first == kRare)
      io(packed, has_lived_through, is_apart, has_dismissed_unheard, lacks_sites, lacks_pieces);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      if (first != kRare) packed = first;
      linked_players = packed / 3;
      fit = packed % 3 == 1;
      diverged = packed % 3 == 2;
    }
  }
};

struct Ack {
  Epoch epoch;
  std::uint8_t tag = 0;  ///< Below 64.
  bool gap = false;      ///< The append did not fit: try again after `index`.
  LogIndex index;        ///< Without a gap, the two logs agree up to here.
  Condition condition;
  /// The standby will vote for nobody else while its shard's support lasts in this term.
  std::optional<Term> pledge;

  void fields(auto& io) {
    bool pledges = pledge.has_value();
    auto packed = static_cast<std::uint8_t>(tag << 1 | (gap ? 1 : 0));
    io(epoch);
    with_flag(io, packed, pledges);
    io(index, condition);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      tag = packed >> 1;
      gap = (packed & 1) != 0;
      if (pledges) pledge.emplace();
    }
    if (pledge) io(*pledge);
  }
};

struct SnapshotPart {
  Heading heading;
  LogIndex index;  ///< With the epoch, names the snapshot.
  BlobPart part;

  void fields(auto& io) { io(heading, index, part); }
};

struct PartAck {
  Epoch epoch;
  std::uint8_t tag = 0;
  LogIndex index;
  BlobReceipt receipt;

  void fields(auto& io) { io(epoch, tag, index, receipt); }
};

/// To any seat: see recording::Sheaves. It also answers each part.
struct SheafWanted {
  SeatToken from{};
  std::uint32_t number = 0;  ///< Names the sheaf. The sender counts them from 1.
  std::uint32_t first_item = 0;
  LogIndex through;  ///< The last record that it may lack.
  BlobReceipt receipt;

  void fields(auto& io) {
    io(Fixed<kSeatTokenBytes>(from), number, first_item, through, receipt);
    io.require(number > 0);
  }
};

struct SheafPart {
  std::uint32_t number = 0;
  bool is_partial = false;  ///< The sender lacks pieces itself.
  BlobPart part;

  void fields(auto& io) { io(number, is_partial, part); }
};

/// As of this committed record the seat was no member, or it wanted to leave and the group could spare it.
struct Dismiss {
  LogIndex as_of;

  void fields(auto& io) { io(as_of); }
};

// Succession.

/// The authority of `epoch` will never publish again, so no pledge to it binds anybody. That stays true, so
/// it does no harm late or repeated.
struct Release {
  enum class Cause : std::uint8_t {
    kHandoff,
    kTrouble,  ///< A handoff from a bad line or a thread that is behind: be slow to hand back.
    kDeposed,
    kDeath,
    kLast = kDeath,
  };

  Epoch epoch;
  Tick head;  ///< Neither it nor any earlier authority has published a later one.
  Cause cause = Cause::kDeposed;
  Moves moves{};
  HandoffWhy why{};  ///< Only for a handoff.

  [[nodiscard]] bool is_handoff() const { return cause <= Cause::kTrouble; }
  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(cause);
    bool has_moved = moves != Moves{};
    io(epoch, head);
    with_flag(io, packed, has_moved);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) cause = static_cast<Cause>(packed);
    io.require(cause <= Cause::kLast);
    if (has_moved) io(moves);
    if (is_handoff()) io(why);
  }
};

/// From an authority that hands off, or from the watcher of one that has died. Everybody votes for the heir.
struct Resign {
  Release release;
  SeatId heir;

  void fields(auto& io) { io(release, heir); }
};

/// From the watcher of a seat that has died, to Group::sole_heir(). Once the receiver's own seating has the
/// dead seat as its partner, it holds all that was committed, and nobody else can be elected.
struct Bequest {
  Release release;  ///< Of the last epoch that the dead seat led.
  SeatToken from{};

  void fields(auto& io) { io(release, Fixed<kSeatTokenBytes>(from)); }
};

/// Opens all that a seat says while there is no authority.
struct Standing {
  SeatToken from{};
  Epoch epoch;
  Release release;  ///< The newest that it knows.
  Position end;     ///< Of its log.
  LogIndex committed;
  LogIndex revision;  ///< Of its seating.

  void fields(auto& io) { io(Fixed<kSeatTokenBytes>(from), epoch, release, end, committed, revision); }
};

/// The sender wants another authority. It binds nobody: it only shows who is there, and who should lead.
struct Doubt {
  Standing standing;
  bool sure = false;          ///< Otherwise it only suspects, and expects to be sure soon.
  std::uint8_t handicap = 0;  ///< The least leads, and then the best rank.
  std::uint8_t rank = 0;
  std::uint8_t linked_players = 0;

  void fields(auto& io) { io(standing, sure, handicap, rank, linked_players); }
};

/// The sender stands in its epoch, and wants votes, or more of a voter's log.
struct VoteRequest {
  Standing standing;
  bool has_led = false;  ///< It is the last authority that it knows of.

  void fields(auto& io) { io(standing, has_led); }
};

/// For the receiver to lead the sender's epoch. It counts once the receiver's log is as good as the sender's.
struct Vote {
  Standing standing;
  RecordRun run;  ///< What the receiver may lack.
  /// The clock that wrote the sender's last record has run at least so long. It is 0 if that is not known.
  std::uint64_t match_time_us = 0;

  void fields(auto& io) {
    io(standing, match_time_us, run);
    io.require(match_time_us < std::uint64_t{1} << 44);
  }
};

using Message = std::variant<Append, Ack, SnapshotPart, PartAck, Dismiss, Resign, Doubt, VoteRequest, Vote,
                             Bequest, SheafWanted, SheafPart>;

}  // namespace tw::seat
