// What a record says about its match: a Summary, then entries to the end. Each entry opens with one
// byte, which holds its player and a Form.
#pragma once

#include <string>
#include <variant>

#include "protocol/link.h"
#include "protocol/terms.h"
#include "spec/backend_order.h"
#include "spec/match_spec.h"

namespace tw {

struct Summary {
  Tick head;
  Tick sealed;                   ///< Once this record's entries are in.
  std::uint32_t state_hash = 0;  ///< Of the state at `sealed`.

  void fields(auto& io) {
    auto unsealed = static_cast<std::uint32_t>(head - sealed);
    io(head, unsealed, Fixed<4>(state_hash));
    io.require(unsealed <= head.value);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) sealed = head - std::int64_t{unsealed};
  }
};

/// What a match's game has kept outside its state, beyond what a Primer restores. It only rises.
enum class HiddenData : std::uint8_t {
  kNone,
  kKept,
  kMayBeLost,  ///< Some authority's process had not stepped all the ticks before.
  kLast = kMayBeLost,
};

namespace entry {

/// The low three bits of an entry's first byte. A *plain* input was applied at the tick after its
/// player's last, and is as long as that one; only the prefix that differs is written.
enum Form : std::uint8_t {
  kOnTimePrefixMax = 5,  ///< Up to this: a plain input that was on time, and the length of its prefix.
  kPlain = 6,            ///< A plain input. The next byte has its lateness and the length of its prefix.
  kInFull = 7,           ///< An Entry follows.
};
inline constexpr unsigned kFormBits = 3;
inline constexpr unsigned kFormMask = 7;
static_assert(TW_PLAYERS_MAX << kFormBits == 256 && window_ticks(TW_TICK_RATE_MAX) < 32);

/// The verdict on a player's next input.
struct Judged {
  Verdict verdict;
  Tick stamp;
  ByteView bytes;  ///< Empty if it was refused.

  void fields(auto& io) {
    io(verdict, stamp, bytes);
    io.require(bytes.size() <= TW_INPUT_BYTES_MAX);
  }
};

struct Joined {
  ConnectionId connection{};
  Tick tick;

  void fields(auto& io) { io(Fixed<8>(connection), tick); }
};

struct Left {
  bool timed_out = false;
  Tick tick;

  void fields(auto& io) { io(timed_out, tick); }
};

/// A player's next command.
struct Commanded {
  Tick tick;  ///< 0 if it was refused.
  ByteView bytes;

  void fields(auto& io) {
    io(tick, bytes);
    io.require(bytes.size() <= TW_COMMAND_BYTES_MAX);
  }
};

/// A command of the backend's. In recordings of 0.7 and earlier it may be any order, and is enacted at once.
struct Ordered {
  Tick tick;
  BackendOrder order;

  void fields(auto& io) { io(tick, order); }
};

/// An order about a place. The game has it at `tick`, unless it is over by then. Until that is known the
/// place stays as it is, and nothing else is logged for it but inputs for earlier ticks.
struct Announced {
  Tick tick;
  BackendOrder order;

  void fields(auto& io) { io(tick, order, order.secret_mark, order.trips); }
};

/// The game had the order that was announced for this place, in a state that the same record seals or an
/// earlier one did. So the place's ticket, holder and figures change.
struct Enacted {
  void fields(auto& /*io*/) {}
};

/// What only the authority can measure of a player's network, since it last logged one of these. They add up
/// across authorities, and any seat would write the same result.
struct Metered {
  std::uint64_t round_trips_us = 0;  ///< One for each of `ticks`.
  std::uint32_t ticks = 0;
  std::uint32_t received = 0;  ///< This and the next count the player's datagrams.
  std::uint32_t lost = 0;
  std::uint64_t downlink_losses = 0;  ///< In thousandths, one for each of `ticks`.
  bool is_terse = false;              ///< A client of its own has not said up::Inputs::kWillReport.

  Metered operator+(const Metered& more) const {
    return {round_trips_us + more.round_trips_us,
            ticks + more.ticks,
            received + more.received,
            lost + more.lost,
            downlink_losses + more.downlink_losses,
            is_terse || more.is_terse};
  }
  bool operator==(const Metered&) const = default;
  [[nodiscard]] std::uint32_t rtt_ms() const {
    return static_cast<std::uint32_t>(round_trips_us / std::max(ticks, 1U) / 1000);
  }
  /// Not `in_full` for a match of 0.7 or earlier, whose result a replay must repeat.
  void put_into(PlayerFigures& figures, bool in_full) const {
    // 0 says that none was measured.
    figures.rtt_ms = in_full && ticks != 0 ? std::max(rtt_ms(), 1U) : rtt_ms();
    figures.loss_permille =
        static_cast<std::uint32_t>(std::uint64_t{1000} * lost / std::max(received + lost, 1U));
    figures.downlink_loss_permille =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(downlink_losses / std::max(ticks, 1U), 1000));
    // A client sends a datagram on each tick, or at least on every few.
    figures.was_relayed = in_full && received + lost < ticks / 8;
    figures.downlink_uncounted = in_full && is_terse;
  }

  void fields(auto& io) {
    io(round_trips_us, ticks, received, lost);
    marked_part(io, 1, downlink_losses != 0, downlink_losses);
    marked_flag(io, 2, is_terse);
  }
};

/// What a player has missed since the last of these.
using Lagged = Lag;

/// See Reigns::thinned_ticks.
struct Thinned {
  std::uint32_t ticks = 0;

  void fields(auto& io) { io(ticks); }
};

/// In recordings of 0.5 and earlier, in place of Metered. Each replaces the last.
struct Measured {
  std::uint32_t rtt_ms = 0;
  std::uint32_t loss_permille = 0;

  void fields(auto& io) { io(rtt_ms, loss_permille); }
};

/// Play goes on up to `final_tick`, and no further.
struct Ending {
  EndReason reason = EndReason::kFinished;
  Tick final_tick;

  void fields(auto& io) { io(reason, final_tick); }
};

/// The result is fixed: `ending.final_tick` is sealed, or the game can go no further.
struct Concluded {
  Ending ending;
  std::string outcome;

  void fields(auto& io) { io(ending, outcome); }
};

/// From this record on, no head is published more than so many ticks past a committed one.
struct Reach {
  std::uint32_t ticks = 0;

  void fields(auto& io) { io(ticks); }
};

/// A seat has found that its state differed from the authority's.
struct Diverged {
  void fields(auto& /*io*/) {}
};

/// Every player who is present has the events before this.
struct Heard {
  EventNumber next_event;

  void fields(auto& io) { io(next_event); }
};

/// The player was heard at this head, which its stamps do not show.
struct Stirred {
  Tick head;

  void fields(auto& io) { io(head); }
};

/// Which of a player's inputs are logged but have not been simulated: those from this one on, or none.
struct Deferred {
  std::optional<InputSeq> from;

  void fields(auto& io) { io(from); }
};

/// The game can go no further than `final_tick`. The player's inputs from `from` on are refused after all,
/// and so are its inputs and its command, and all orders, for later ticks. None of them was acknowledged.
struct Withdrawn {
  InputSeq from;
  Tick final_tick;

  void fields(auto& io) { io(from, final_tick); }
};

/// Just before Concluded: the players' accounts go into the result as they are now.
struct Settled {
  std::optional<EventNumber> event_count;  ///< Logged, because a seat whose state is wrong would miscount.

  void fields(auto& io) { io(event_count); }
};

/// Each tick up to this one has been replayed, to the same state, by another seat than the one that sealed
/// it. The final tick counts only if that seat also had the same outcome.
struct Checked {
  Tick through;

  void fields(auto& io) { io(through); }
};

/// The ticket that the last order issued for this player has its key from that secret.
struct Issued {
  SecretMark secret_mark{};

  void fields(auto& io) { io(secret_mark); }
};

/// In a record that seals several ticks: one hash for the states of all but the last, which the Summary has.
struct Passed {
  std::uint32_t hash = 0;

  void add(std::uint32_t state_hash) { hash = hash * 0x9e3779b1 + state_hash; }
  void fields(auto& io) { io(Fixed<4>(hash)); }
};

/// Just before Concluded. The result expires by it.
struct Dated {
  MatchDate ended;

  void fields(auto& io) { io(ended); }
};

/// When tick 0 was due. It is logged once the sites agree on the date, or else before the match's clock
/// slips, or at the end. It is logged again if the calendar has been set since.
struct Begun {
  MatchDate date;

  void fields(auto& io) { io(date); }
};

using Declined = DeclinedOrder;

/// An authority's first entry, unless the match is ending.
using Acceded = AuthorityChange;

/// The round trips to the match's sites of the newcomer whom the last order brought.
struct Located {
  std::vector<SiteTrip> trips;

  void fields(auto& io) { io(trips); }
};

/// The game was over before this tick, in a state that is sealed as of this record. So the tick's commands
/// and announced orders are dropped. None was acknowledged, and the game has had none.
struct Overruled {
  Tick tick;

  void fields(auto& io) { io(tick); }
};

struct Hidden {
  HiddenData data = HiddenData::kNone;

  void fields(auto& io) { io(data); }
};

}  // namespace entry

using Entry = std::variant<entry::Judged, entry::Joined, entry::Left, entry::Measured, entry::Ending,
                           entry::Concluded, entry::Commanded, entry::Ordered, entry::Reach, entry::Diverged,
                           entry::Heard, entry::Deferred, entry::Withdrawn, entry::Settled, entry::Checked,
                           entry::Stirred, entry::Issued, entry::Passed, entry::Metered, entry::Dated,
                           entry::Declined, entry::Located, entry::Begun, entry::Overruled, entry::Hidden,
                           entry::Announced, entry::Enacted, entry::Acceded, entry::Lagged, entry::Thinned>;

}  // namespace tw
