// What a relay sends inside a link.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/wire.h"
#include "protocol/account.h"
#include "protocol/closed.h"
#include "protocol/down_names.h"
#include "protocol/link.h"
#include "protocol/pieces.h"
#include "protocol/terms.h"
#include "protocol/world.h"

namespace tw::down {

/// The part of a frame that all players with one audience and one baseline share.
struct FrameBody {
  Epoch epoch;
  FrameNumber number;  ///< Rises. Two players may get one frame under different numbers.
  /// Never falls. It repeats once the final tick is reached, or while only `confirmed` advances.
  Tick head;
  /// How many of the newest ticks, counted back from the head of frame `number - 1`, were simulated
  /// again since. Meaningless in an epoch's first frame.
  std::uint8_t corrected_ticks = 0;
  /// A frame comes about every `stride` ticks: the relay or the path is full, or the client asked for that.
  std::uint8_t stride = 1;
  /// The relay or the path is full: use a second path only if the first is dead.
  bool one_path = false;
  /// `confirmed` is the match's last tick.
  bool final = false;

  /// The head's view is `head_delta` applied to the head of frame `number - baseline_age`, which the
  /// client acknowledged or was lately sent. An age of 0 means a view of zeros.
  std::uint8_t baseline_age = 0;
  ByteView head_delta;

  /// The confirmed view is `confirmed_delta` applied to the head of frame `number - reference_age`,
  /// where an age of 0 is this frame. That frame need not be acknowledged: a client that missed it goes
  /// without this one confirmed view, and uses the rest of the frame.
  Tick confirmed;
  std::uint8_t reference_age = 0;
  ByteView confirmed_delta;

  /// A confirmed view that costs more than this may be left out, for a client that sent FewerConfirmed.
  static constexpr std::size_t kCheapConfirmedBytes = kDatagramBytesMax / 2;
  void confirm_nothing() {
    confirmed = {};
    reference_age = 0;
    confirmed_delta = {};
  }
  [[nodiscard]] bool confirms_nothing() const {
    return confirmed == Tick{} && reference_age == 0 && confirmed_delta.empty() && baseline_age != 0;
  }

  /// As a `reference_age`: `head_delta` holds Steps, from which the client makes both views itself.
  static constexpr std::uint8_t kStepped = 0x80;
  [[nodiscard]] bool has_steps() const { return reference_age == kStepped; }

  void fields(auto& io) {
    auto flags = static_cast<std::uint8_t>(corrected_ticks << 2 | (one_path ? 2 : 0) | (final ? 1 : 0));
    auto ages = static_cast<std::uint8_t>(baseline_age << 3 | stride);
    auto unconfirmed = static_cast<std::uint32_t>(head - confirmed);
    io(epoch, number, head, flags, ages, head_delta, unconfirmed, reference_age, confirmed_delta);
    io.require(unconfirmed <= head.value && (reference_age < kFramesRemembered || has_steps()) &&
               (ages & 7) != 0);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      corrected_ticks = flags >> 2;
      one_path = (flags & 2) != 0;
      final = (flags & 1) != 0;
      baseline_age = ages >> 3;
      stride = ages & 7;
      confirmed = head - std::int64_t{unconfirmed};
    }
  }
};

static_assert(kFramesRemembered == 32 && window_ticks(TW_TICK_RATE_MAX) < 64);

/// The events that a player may see, among those numbered from its `next_event` up to `end`.
struct EventBatch {
  /// A frame has no more than this many, unless its client is further behind and has not sent EventsApart.
  static constexpr std::size_t kUsualCount = 32;
  /// As an `end`: there is no telling how many events the match had.
  static constexpr EventNumber kUnknownEnd{0xffffffff};

  /// Greater than the client's `next_event` if the match no longer remembers some.
  EventNumber begin;
  EventNumber end;
  std::vector<MatchEvent> events;

  void fields(auto& io) { io(begin, end, events); }
};

inline constexpr Duration kLeadUnit = 250us;

/// The part of a frame that is one player's own.
struct FrameTail {
  /// Verdicts from `first_verdict` on, one for each input that `verdict_count` counts. Each is applied
  /// on time, but for those that `exceptions` lists (see read_verdicts).
  InputSeq first_verdict;
  std::uint8_t verdict_count = 0;
  ByteView exceptions;
  /// The authority has every input before `first_verdict + heard_count`. The last of them arrived
  /// `lead` units before its tick was due, if this authority timed it.
  std::uint8_t heard_count = 0;
  std::optional<std::int16_t> lead;
  /// Absent unless there are confirmed events that the client has not acknowledged.
  std::optional<EventBatch> events;
  /// Empty unless the head lacks an input that was moved, but has later ones. Then a bit for each input from
  /// `first_verdict + heard_count` on, set if it counts as heard too. Only for a client that has asked.
  ByteView also_heard{};

  void fields(auto& io) {
    io(first_verdict, verdict_count, exceptions, heard_count, lead, events, Rest{also_heard});
    io.require(also_heard.size() <= kOpenInputsMax / 8);
    io.require(verdict_count <= heard_count && heard_count <= kOpenInputsMax);
  }
};

/// An element of FrameTail::exceptions. They are in rising order.
struct VerdictException {
  std::uint8_t offset = 0;  ///< From `first_verdict`.
  Verdict verdict;

  void fields(auto& io) { io(offset, verdict); }
};

/// Fills the first `tail.verdict_count` verdicts. False if the exceptions are malformed.
[[nodiscard]] inline bool read_verdicts(const FrameTail& tail,
                                        std::array<Verdict, kOpenInputsMax>& verdicts) {
  std::fill_n(verdicts.begin(), tail.verdict_count, Verdict{});
  Reader reader(tail.exceptions);
  while (!reader.empty()) {
    const auto exception = reader.read<VerdictException>();
    reader.require(exception.offset < tail.verdict_count);
    if (reader.ok()) verdicts[exception.offset] = exception.verdict;
  }
  return reader.ok();
}

struct Frame {
  FrameBody body;
  FrameTail tail;

  void fields(auto& io) { io(body, tail); }
};

/// The player's committed place in the match. It answers Join, Leave and Command, and Inputs from a
/// connection that has been replaced or has left. The client is in if `connection` is its own and it has not
/// left. Otherwise one that was never in tries again with `replaces = generation`, and one that was gives up.
struct Standing {
  /// As a `first_tick`: the match is over. Its result may have refused inputs and commands that no relay
  /// heard, so their numbers must not be used again.
  static constexpr Tick kNoMoreStamps{1U << 30};

  Epoch epoch;
  std::uint32_t generation = 0;
  ConnectionId connection{};
  bool left = false;
  InputSeq next_seq;
  Tick first_tick;  ///< The earliest stamp that will be accepted.
  /// The tick that was due when this was sent, and how far into it the match clock was.
  Tick due;
  std::uint32_t due_for_us = 0;
  /// The verdicts just before `next_seq`, oldest first, which an earlier connection may have missed.
  std::vector<Verdict> earlier_verdicts;
  CommandNumber next_command;
  Tick command_tick;  ///< Of the command before that; 0 if the end of the match refused it.

  /// The backend has taken back the ticket that the link was opened with.
  [[nodiscard]] bool revoked() const { return left && connection == ConnectionId{}; }

  void fields(auto& io) {
    io(epoch, generation, Fixed<8>(connection), left, next_seq, first_tick, due, due_for_us, earlier_verdicts,
       next_command, command_tick);
    io.require(earlier_verdicts.size() <= std::min(kOpenInputsMax, next_seq.value));
  }
};

struct SeatAddress {
  RelayId relay{};
  Address address;

  void fields(auto& io) { io(relay, address); }
};

/// Where the match is, as far as this relay knows. The authority also sends it unasked, several times,
/// when it takes office, when the seats change and when it hands off. A client keeps a link to every
/// seat. Of two Routes, the one with the greater (epoch, revision) is newer.
struct Route {
  /// No authority has it. A relay that answers from the saved result names itself in it.
  static constexpr Epoch kAfterTheSeats{INT32_MAX};

  Epoch epoch;
  std::uint32_t revision = 0;
  RelayId authority{};  ///< kNoRelay during an election. After a handoff, the heir.
  std::vector<SeatAddress> seats;

  /// As a client is told it. Between relays it has their whole ids.
  [[nodiscard]] Route with_numbers() && {
    authority = number_of(authority);
    for (SeatAddress& seat : seats) seat.relay = number_of(seat.relay);
    return std::move(*this);
  }

  void fields(auto& io) { io(epoch, revision, authority, seats); }
};

struct Echo {
  std::uint32_t token = 0;

  void fields(auto& io) { io(token); }
};

/// Sent to a new address from which the link's datagrams have begun to come.
struct Challenge {
  std::uint64_t token = 0;

  void fields(auto& io) { io(Fixed<8>(token)); }
};

/// Goes ahead of a Closed that says saved, for a client that the last frames did not reach. A part is absent
/// if the result does not have it.
struct Reckoning {
  std::optional<EventNumber> event_count;
  std::optional<Account> account;

  static Reckoning of(const Settlement& settlement, PlayerIndex player) {
    const std::vector<Account>& accounts = settlement.accounts;
    return {settlement.event_count,
            player < accounts.size() ? std::optional(accounts[player]) : std::nullopt};
  }

  void fields(auto& io) { io(event_count, account); }
};

/// To a spectator: what this relay can show it. It answers watch::Watch, though seldom while scenes flow.
struct Programme {
  enum class Status : std::uint8_t {
    kSeeking,  ///< The relay is not in touch with the match.
    kWaiting,  ///< The oldest state that the mesh has kept is not yet as old as the delay.
    kLive,
    kElsewhere,  ///< It is loaded or draining, or cannot or may not replay the match: try another.
    kNoView,     ///< The game has no view for the ticket's audience, so no relay would do better.
    kLast = kNoView
  };

  Status status = Status::kSeeking;
  std::uint32_t wait_ms = 0;   ///< If it is waiting.
  std::uint8_t tick_rate = 0;  ///< This and the next two, if it is live.
  std::uint8_t player_count = 0;
  std::uint16_t view_bytes = 0;
  std::vector<RelayId> sources;  ///< For the next relay, should this one fail.

  void fields(auto& io) {
    io(status, wait_ms, tick_rate, player_count, view_bytes, sources);
    io.require(status != Status::kLive || (tick_rate >= TW_TICK_RATE_MIN && tick_rate <= TW_TICK_RATE_MAX &&
                                           view_bytes <= TW_VIEW_BYTES_MAX));
  }
};

/// To a spectator: the view of a confirmed tick, and the events up to it.
struct Scene {
  Tick tick;
  bool final = false;
  /// The view is `delta` applied to the scene so many numbers before this one, or to zeros if it is 0.
  std::uint8_t baseline_age = 0;
  ByteView delta;
  std::optional<EventBatch> events;

  void fields(auto& io) {
    io(tick, final, baseline_age, delta, events);
    io.require(baseline_age < kFramesRemembered && tick.value != UINT32_MAX);  // That would have no number.
  }
};

/// Shows that a datagram of its size gets through. Only a client that has asked with up::Shrink is sent one.
struct Filler {
  ByteView padding;

  void fields(auto& io) { io(Rest{padding}); }
};

/// From an authority whose link is full, in place of a frame that is not ready. The fault is not the path's,
/// and a search for another would only keep that link full.
struct Hold {
  /// It is repeated no more often than this, and outlasts the loss of a repeat.
  static constexpr Duration kPeriod = 120ms;
  static constexpr Duration kLasts = 3 * kPeriod;

  Epoch epoch;

  void fields(auto& io) { io(epoch); }
};

/// Confirmed events outside a frame. These may overtake each other, and leave holes that are filled later.
struct Events {
  /// The match has forgotten all before the batch, so no hole before it will be filled.
  bool oldest = false;
  EventBatch batch;

  void fields(auto& io) { io(oldest, batch); }
};

/// The same for a client that sends up::Receipt.
struct EventRun {
  std::uint32_t serial = 0;  ///< Rises by one with each, from anywhere, and wraps.
  EventNumber first;         ///< No event before this will be sent any more.
  EventBatch batch;

  void fields(auto& io) { io(Fixed<4>(serial), first, batch); }
};

/// The number after a saved match's last event, which no event has. It comes only in Events, so a client that
/// acknowledges it also knows the Reckoning, and can tell its game what it missed.
class EndMark {
 public:
  explicit EndMark(std::optional<EventNumber> event_count)
      : begin_(event_count.value_or(EventBatch::kUnknownEnd)), end_(event_count ? begin_ + 1 : begin_) {}

  /// If `rest_is_gone`, the events that the client still lacks become a gap.
  [[nodiscard]] Events message(bool rest_is_gone) const { return {rest_is_gone, {begin_, end_}}; }
  [[nodiscard]] bool is_acknowledged_by(EventNumber next_event) const { return next_event >= end_; }

 private:
  EventNumber begin_;
  EventNumber end_;
};

}  // namespace tw::down
