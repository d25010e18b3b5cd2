// What a client sends inside a link.
//
// A relay that is not the authority passes all but Where, Response and Shrink on to the authority, and the
// answers come back the way they went. A standby also keeps a copy of the newest Inputs.
#pragma once

#include <variant>

#include "base/wire.h"
#include "protocol/down_names.h"
#include "protocol/input_coding.h"

namespace tw::up {

/// Answered by down::Route, Reckoning or Closed. The first message on a link should be this or Join.
/// Sent now and then, it keeps an idle link open.
struct Where {
  /// The newest that the client knows. A relay with no seat forwards there, unless it knows better.
  Epoch epoch;
  RelayId authority{};

  void fields(auto& io) { io(epoch, authority); }
};

/// Answered by down::Standing once the join is committed or refused; repeat it until then.
struct Join {
  /// The join happens only if this is the player's current generation, so that a delayed Join from a
  /// dead client cannot fence a live one. Start from 0, and correct it from the Standing.
  std::uint32_t replaces = 0;

  void fields(auto& io) { io(replaces); }
};

/// Sent once a tick from the Standing that accepts the client until the match is over, with or without
/// inputs. If the player had timed out, this joins it again, in the same generation.
struct Inputs {
  /// The `frame` of a client that has had none, if it will send Losses and Arrival. Its first Inputs is
  /// always such a one, since no frame is sent before it.
  static constexpr FrameNumber kWillReport{1};

  /// Frames should come down this link. Set it on exactly one. If that one falls silent, the authority
  /// uses whichever link it last heard.
  bool primary = false;
  /// The newest frame decoded, which may become a baseline, and how long ago it arrived.
  Epoch epoch;
  FrameNumber frame;
  std::uint8_t held_ms = 0;
  EventNumber next_event;    ///< The client has every event before this.
  InputSeq first_open;       ///< It has every verdict before this.
  std::uint8_t skipped = 0;  ///< The run starts this far past `first_open`, when one datagram is too small.
  ByteView run;              ///< See input_coding.h.
  bool wants_also_heard = false;  ///< Read from the run, and never written.

  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(skipped << 1 | (primary ? 1 : 0));
    io(packed, epoch, frame, held_ms, next_event, first_open, Rest{run});
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      primary = (packed & 1) != 0;
      skipped = packed >> 1;
      wants_also_heard = asks_for_also_heard(run);
    }
    io.require(skipped < kOpenInputsMax);
  }
};

/// Answered by down::Standing once it is committed.
struct Leave {
  void fields(auto& /*io*/) {}
};

/// Answered by the authority with down::Echo, to time a whole path.
struct Probe {
  std::uint32_t token = 0;

  void fields(auto& io) { io(token); }
};

/// Answers down::Challenge. The link then moves to the address that was challenged.
struct Response {
  std::uint64_t token = 0;

  void fields(auto& io) { io(Fixed<8>(token)); }
};

/// Answered by down::Standing once it is committed. Repeat it until then, and only then send the next.
struct Command {
  CommandNumber number;
  ByteView bytes;

  void fields(auto& io) {
    io(number, bytes);
    io.require(bytes.size() <= TW_COMMAND_BYTES_MAX);
  }
};

/// For a path that may be too narrow for a Command. Once every part has come, they count as that Command.
struct CommandPart {
  /// Each but the last has so many, and fits the least size of datagram.
  static constexpr std::size_t kBytes = 200;

  CommandNumber number;
  std::uint16_t command_bytes = 0;
  std::uint8_t index = 0;
  ByteView bytes;

  [[nodiscard]] std::size_t offset() const { return index * kBytes; }
  [[nodiscard]] std::size_t count() const { return (command_bytes + kBytes - 1) / kBytes; }

  void fields(auto& io) {
    io(number, command_bytes, index, bytes);
    io.require(command_bytes <= TW_COMMAND_BYTES_MAX && offset() < command_bytes &&
               bytes.size() == std::min(kBytes, command_bytes - offset()));
  }
};

/// What the client wants of its frames, and how they fare. It is not answered, and need never be sent.
struct Report {
  /// Loss is reported for about this many datagrams at a time.
  static constexpr std::uint8_t kDatagramsCounted = 24;
  /// The wish must be repeated within this time, and to each new authority.
  static constexpr Duration kStrideLasts = 3s;

  std::uint8_t stride = 1;   ///< It wants a frame no more often than every so many ticks.
  std::uint8_t arrived = 0;  ///< This and the next count datagrams, or are 0 if few were lost.
  std::uint8_t lost = 0;     ///< Several in a row count as one.

  void fields(auto& io) {
    io(stride, arrived, lost);
    io.require(stride >= 1 && stride <= down::kStrideMax);
  }
};

/// The path loses large datagrams. The relay that gets this sends none over `bytes` on the link from now on,
/// but for one Filler of `test_bytes`, if that is not 0. The request is about as large, so it amplifies
/// nothing.
struct Shrink {
  static constexpr std::uint16_t kBytesMin = 256;
  static constexpr std::size_t kUnpaddedBytesMax = 48;

  std::uint16_t bytes = kDatagramBytesMax;
  std::uint16_t test_bytes = 0;
  ByteView padding;

  void fields(auto& io) {
    io(bytes, test_bytes, Rest{padding});
    io.require(bytes >= kBytesMin && bytes <= kDatagramBytesMax);
    io.require(test_bytes == 0 || (test_bytes > bytes && test_bytes <= kDatagramBytesMax &&
                                   test_bytes <= padding.size() + kUnpaddedBytesMax));
  }
};

/// The sizes of datagram that a sender falls back through. The second fits what all of IPv4 must carry.
inline constexpr std::array<std::uint16_t, 3> kDatagramSteps{kDatagramBytesMax, 548, Shrink::kBytesMin};

/// The client understands frames that confirm nothing, and would rather have some of those than a large
/// confirmed view in every frame. It holds until the epoch ends.
struct FewerConfirmed {
  void fields(auto& /*io*/) {}
};

/// The client understands down::Events, and its frames bring as many events as they usually may. It holds
/// until the epoch ends.
struct EventsApart {
  void fields(auto& /*io*/) {}
};

/// Which down::EventRuns have arrived. One that names none asks for them in place of down::Events, until the
/// epoch ends.
struct Receipt {
  static constexpr std::size_t kSerialsMax = 256;
  /// One goes this often while they arrive.
  static constexpr Duration kPeriod = 75ms;

  std::uint32_t newest = 0;
  std::uint8_t held_ms = 0;  ///< How long ago that one arrived.
  Bytes arrived{};           ///< A bit for each serial, from `newest` down.

  [[nodiscard]] bool has(std::uint32_t serial) const {
    const std::uint32_t age = newest - serial;
    return age / 8 < arrived.size() && (arrived[age / 8] >> age % 8 & 1) != 0;
  }

  void fields(auto& io) {
    io(Fixed<4>(newest), held_ms, arrived);
    io.require(arrived.size() <= kSerialsMax / 8);
  }
};

/// Which Pieces of a message have come down this link. It is sent while they come one at a time.
struct PiecesHeld {
  /// No more often than this.
  static constexpr Duration kPeriod = 25ms;

  std::uint32_t message = 0;
  std::uint64_t held = 0;  ///< A bit for each index.

  void fields(auto& io) { io(message, Fixed<8>(held)); }
};

/// How many datagrams have come down, and how many are missing, since the client first had a frame of this
/// epoch. It is only for the match's result, and goes only while more go missing.
struct Losses {
  /// No more often than this.
  static constexpr Duration kPeriod = 2s;

  Epoch epoch;
  std::uint32_t arrived = 0;
  std::uint32_t lost = 0;

  void fields(auto& io) { io(epoch, arrived, lost); }
};

/// Acknowledgements name only the newest frame, so where frames overtake each other they time the quick ones.
/// This times one that was picked whatever its luck. It too is only for the match's result.
struct Arrival {
  /// One goes this often while frames are being overtaken.
  static constexpr Duration kPeriod = 250ms;

  Epoch epoch;
  FrameNumber frame;
  FrameNumber newest;         ///< When it came.
  std::uint8_t after_ms = 0;  ///< How long before it that one had come.

  void fields(auto& io) { io(epoch, frame, newest, after_ms); }
};

using Message =
    std::variant<Where, Join, Inputs, Leave, Probe, Response, Command, Report, Shrink, FewerConfirmed,
                 EventsApart, CommandPart, World, Receipt, PiecesHeld, Losses, Arrival>;

/// Its own datagram has `test_bytes` too.
inline Shrink size_test(std::uint16_t bytes, std::uint16_t test_bytes) {
  Shrink test{bytes, test_bytes};
  test.padding =
      ByteView{down::kPadding}.first(test_bytes - UpHeader::datagram_bytes(encode(Message{test}).size()));
  return test;
}

}  // namespace tw::up
