// What one bot sent and received, from the start of its client until the end.
#pragma once

#include <optional>
#include <variant>

#include "base/prefetch.h"
#include "base/wire.h"
#include "protocol/closed.h"
#include "tidewater/client.h"

namespace tw::history {

/// Stands in for a view. The checker tries billions of guesses in a long sweep, and none may match by chance.
using ViewHash = std::uint64_t;
ViewHash hash_view(ByteView view);

/// The match accepted this client.
struct Joined {
  void fields(auto& /*io*/) {}
};

struct Submitted {
  InputSeq seq;
  Input input;

  void fields(auto& io) {
    ByteView bytes = input.bytes.view();
    io(seq, input.stamp, input.if_late, bytes);
    io.require(bytes.size() <= TW_INPUT_BYTES_MAX);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      input.bytes.size = static_cast<std::uint8_t>(std::min<std::size_t>(bytes.size(), TW_INPUT_BYTES_MAX));
      std::copy_n(bytes.begin(), input.bytes.size, input.bytes.data.begin());
    }
  }
};

/// A delivery is noted this soon after it, unless Delivering says otherwise.
inline constexpr Duration kDeliveryNotedWithin = 5ms;

/// By this time, the network had handed a relay a datagram with this client's input `last`, and those just
/// before it. Leave it out when in doubt.
struct Delivered {
  InputSeq last;
  RelayId relay = kNoRelay;
  bool leads = true;         ///< The relay leads the epoch of the client's newest frame.
  std::uint8_t earlier = 0;  ///< How many others it held.

  [[nodiscard]] InputSeq first() const { return last - std::int64_t{earlier}; }

  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(earlier << 1 | (leads ? 1 : 0));
    io(last, relay, packed);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      leads = (packed & 1) != 0;
      earlier = packed >> 1;
    }
  }
};

/// The input may be one that an earlier client of the same player submitted.
struct Judged {
  InputSeq seq;
  Verdict verdict;

  void fields(auto& io) { io(seq, verdict); }
};

/// A frame's head. Write it before the verdicts that came in the same frame.
struct Provisional {
  Epoch epoch;
  Tick head;
  ViewHash view = 0;
  /// How long the frame had been on its way, at least. The shaper's delay will do, and so will 0.
  std::uint32_t age_us = 0;
  /// The earliest tick that the client was told had changed, if any had.
  std::optional<Tick> corrected_from;

  void fields(auto& io) { io(epoch, head, Fixed<8>(view), age_us, corrected_from); }
};

struct Confirmed {
  Tick tick;
  ViewHash view = 0;

  void fields(auto& io) { io(tick, Fixed<8>(view)); }
};

/// A confirmed join, leave or game event.
struct Announced {
  EventNumber number;
  Tick tick;
  MatchEvent::Kind kind = MatchEvent::Kind::kGame;
  PlayerIndex player = 0;  ///< Unless it is the game's.
  ViewHash bytes = 0;      ///< If it is the game's: hash_view of its bytes.

  void fields(auto& io) { io(number, tick, kind, player, Fixed<8>(bytes)); }
};

/// The client was told that the match no longer remembers some events.
struct MissedEvents {
  EventNumber from;
  EventNumber to;

  void fields(auto& io) { io(from, to); }
};

/// The bot is owed nothing more: it restarts, or the trial is over, or it has left and only listens.
struct Stopped {
  void fields(auto& /*io*/) {}
};

/// The client took a reliable command.
struct Commanded {
  CommandNumber number;
  Bytes bytes;

  void fields(auto& io) {
    io(number, bytes);
    io.require(bytes.size() <= TW_COMMAND_BYTES_MAX);
  }
};

struct CommandJudged {
  CommandNumber number;
  Tick tick;  ///< 0 if it was refused.

  void fields(auto& io) { io(number, tick); }
};

/// Follows Joined, if the match had taken commands from earlier clients of this player.
struct CommandsResume {
  CommandNumber next;

  void fields(auto& io) { io(next); }
};

/// This client's frames crossed a real network, which may have held them for any time. So their arrivals do
/// not say when they were published. It may stand anywhere in the diary.
struct Untimed {
  void fields(auto& /*io*/) {}
};

/// The next Delivered was noted late. Its relay may have had the datagram from this time on.
struct Delivering {
  void fields(auto& /*io*/) {}
};

/// Stored by position: add new kinds at the end, and raise kFormatVersion if one changes.
using Entry =
    std::variant<Joined, Submitted, Delivered, Judged, Provisional, Confirmed, Announced, MissedEvents,
                 down::Closed, Stopped, Commanded, CommandJudged, CommandsResume, Untimed, Delivering>;

/// Entries in the order written, packed into some 60 bytes a tick. A restarted bot starts a new diary.
/// All diaries of a trial share one clock. Times are kept to the microsecond, and need not rise.
class Diary {
 public:
  Diary() = default;
  explicit Diary(PlayerIndex player) : player_(player) {}

  void write(Instant at, const Entry& entry) {
    std::visit([&](const auto& kind) { this->write(at, kind); }, entry);
  }

  template <class Kind>
  void write(Instant at, const Kind& entry) {
    static const auto kIndex = static_cast<std::uint8_t>(Entry{Kind{}}.index());
    const std::int64_t at_us = to_us(at.time_since_epoch());
    append(encoder()(at_us - std::exchange(last_us_, at_us), kIndex, entry));
  }

  /// Writes what one event of the client library says. `age` is as in Provisional, for a frame.
  void write_event(Instant at, const tw_event& event, std::size_t view_bytes, Duration age = {});

  /// Calls `visit(Instant, const Entry&)` for each entry. False if the diary is damaged.
  bool read(auto&& visit) const {
    return read_by_kind([&](Instant at, const auto& entry) { visit(at, static_cast<const Entry&>(entry)); });
  }

  /// The same, but with each entry as its own type, which is quicker.
  bool read_by_kind(auto&& visit) const {
    std::uint64_t at_us = 0;
    for (std::size_t page = 0; page <= full_pages_.size(); ++page) {
      Reader reader(page < full_pages_.size() ? full_pages_[page] : page_);
      while (!reader.empty()) {
        const std::size_t kind = read_head(reader, at_us);
        const auto take = [&](auto entry) {
          read_body(reader, entry);
          if (reader.ok()) visit(Instant{std::chrono::microseconds{at_us}}, std::as_const(entry));
          return true;
        };
        [&]<std::size_t... Is>(std::index_sequence<Is...>) {
          reader.require(((Is == kind && take(std::variant_alternative_t<Is, Entry>{})) || ...));
        }
        (std::make_index_sequence<std::variant_size_v<Entry>>{});
      }
      if (!reader.ok()) return false;
    }
    return true;
  }

  /// Fetches the memory that the next entries will go to.
  void prefetch() const { prefetch_end(page_); }

  [[nodiscard]] PlayerIndex player() const { return player_; }

  void fields(auto& io) {
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      io(player_, last_us_, page_);
    } else {
      io(player_, last_us_, joined_pages());
    }
  }

 private:
  /// Moves the time on, and returns the entry's kind.
  [[gnu::flatten]] static std::size_t read_head(Reader& reader, std::uint64_t& at_us) {
    at_us += reader.read<std::int64_t>();
    reader.require(at_us < std::uint64_t{1} << 50);
    return reader.read<std::uint8_t>();
  }
  [[gnu::flatten]] static void read_body(Reader& reader, auto& entry) { reader(entry); }

  /// The calling thread's.
  static Encoder& encoder();
  void append(ByteView entry);
  [[nodiscard]] Bytes joined_pages() const;

  PlayerIndex player_ = 0;
  std::int64_t last_us_ = 0;
  /// Pages hold whole entries, and never move. One array would double, for all of a trial's bots at once.
  Bytes page_;
  std::vector<Bytes> full_pages_;
};

}  // namespace tw::history
