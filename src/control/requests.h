// What backends and operators may ask of any relay, and what it answers. Each request gets one reply.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "control/endings/endings.h"
#include "control/keys/key_rows.h"
#include "control/peers/inspection.h"
#include "control/results/game_tag.h"
#include "control/shortage.h"
#include "exchange/exchange.h"
#include "mesh/scaling.h"
#include "protocol/ticket.h"
#include "recording/requests.h"

namespace tw {

/// Of a match's reference and of a player's name.
inline constexpr std::size_t kNameBytesMax = 256;
/// No request waits longer for its reply.
inline constexpr Duration kRequestTimeout = 10s;

namespace request {

/// Created, Full, Invalid or Unavailable; with `once`, also Refused or Expired. The control plane checks
/// every field.
struct Create {
  struct Player {
    std::string name;
    std::uint8_t team = 0;
    Bytes setup;
    /// By site name. A site that is missing is reckoned through one that is here; at least one site of
    /// the mesh must be. Other names are ignored, so that a backend may lag a change of the mesh file.
    std::map<std::string, std::uint16_t> rtt_ms;
    bool open = false;  ///< Nobody has the place yet. It needs no round trips if another has some.
  };

  std::string reference;
  std::string game;  ///< Its name, or its version in hex. If empty, the first in the mesh file.
  std::optional<std::uint64_t> seed;  ///< Drawn at random if absent.
  Bytes setup;
  std::vector<Player> players;
  std::string pin;  ///< If not empty, a site that leads the match while it is up, whatever its load.
  std::vector<std::string> sites;  ///< If not empty, no other site ever has a seat.
  std::string prefer;              ///< If not empty, a relay that leads before the others of its site.
  bool record = false;
  std::set<std::string> entry_sites;  ///< Those whose entry relays its players will come in by.
  /// All that its players' `entries` name, and an empty name for a player who has no such list.
  std::set<std::string> ways_in;

  struct Once {
    CreationKey key{};
    CreationContent content{};
    std::optional<CreationContent> content_as_spelled{};  ///< Bindings of 0.6.0 hold this.
    std::string misfit{};  ///< If not empty, why it is Invalid unless it is a repeat.
  };
  std::optional<Once> once{};  ///< All requests with that key get one match.
  std::uint32_t empty_timeout_s = MatchSpec::kUsualEmptyTimeoutS;
};

/// Live, Saved, PresumedLost, NoSuchMatch or Unavailable.
struct LookUp {
  MatchId match;
};

/// Ending, Saved, PresumedLost, NoSuchMatch or Unavailable. It is safe to repeat.
struct End {
  MatchId match;
};

/// Saved, Running, PresumedLost, NoSuchMatch or Unavailable.
struct ReadResult {
  MatchId match;
};

/// Applied, Refused, OutcomeUnknown, or else Expired, PresumedLost, NoSuchMatch or Unavailable, all
/// of which mean that this request did nothing. It is safe to repeat.
struct Order {
  MatchId match;
  BackendOrder order;
};

/// Endings or Unavailable. Start with an empty cursor, then pass each reply's `next`.
struct Endings {
  static constexpr std::uint16_t kLimitMax = 1000;

  FeedCursor cursor;
  bool from_now = false;  ///< In place of the cursor.
  std::uint16_t limit = kLimitMax;
};

/// PingTicket.
struct PingTicket {};

/// Status, at once. ControlPlane::drained() says when the relay may exit.
struct Drain {
  /// The operator's word that the matches which have fallen silent are lost. It holds for the rest of the
  /// drain.
  bool give_up_seats = false;
};

/// Status.
struct Status {};

/// Feed. Start at cursor 0, then pass each reply's `next`.
struct Feed {
  std::uint64_t cursor = 0;
  std::uint32_t limit = 10'000;
};

/// Inspected or Unavailable. The relay may be any of the mesh, this one too.
struct Inspect {
  RelayId relay{};
  Inspection::Filter filter;
  bool drain = false;
  bool give_up_seats = false;  ///< With `drain`: see Drain.
};

}  // namespace request

using Request =
    std::variant<request::Create, request::LookUp, request::End, request::ReadResult, request::PingTicket,
                 request::Drain, request::Status, request::Feed, request::Inspect, recording::Locate,
                 recording::Read, request::Order, request::Endings>;

namespace reply {

/// Both names are empty if the relay is not in our mesh file.
struct Seat {
  RelayId id{};
  std::string relay;
  std::string site;
};

struct Created {
  MatchId match;
  std::vector<Ticket> tickets;  ///< In the order of the request's players. An open place has none.
  std::vector<Seat> seats;      ///< The authority first.
  std::uint16_t worst_rtt_ms = 0;
  bool whole = true;       ///< If not, too few sites were up: the group grows when one returns.
  bool far_flung = false;  ///< The seats are too far apart, or too few, to resume within a second.

  struct Origin {
    std::uint64_t seed = 0;
    GameVersion game{};
    std::string game_name{};
  };
  std::optional<Origin> origin{};  ///< With a key, since a repeat's own request may have drawn others.
};

/// No site has room.
struct Full {
  Duration retry_after{};
  Shortage shortage = Shortage::kCores;  ///< At the best relay that said why.
  std::string why{};                     ///< The same in words, with that relay's figures.
};

/// The request is at fault, and repeating it will not help.
struct Invalid {
  std::string why;
  bool by_game = false;  ///< The game refused the setup, in these words.
};

/// The relays that know cannot be reached, or are catching up.
struct Unavailable {
  std::string why;
  Duration retry_after{};
  bool interrupted =
      false;  ///< The relay stopped while the request was under way, so it may have had its effect.
  GameTag game = kUnknownGame;  ///< Of the match that was asked about.
};

struct Live {
  report::Details::Live details;
  std::vector<Seat> seats;  ///< The authority first.
};

/// The end is in the match's log. The result will follow.
struct Ending {};

/// The match lives, so it has no saved result yet.
struct Running {};

/// It has been durable on two sites, or on the only one.
struct Saved {
  MatchResult result;
};

/// No authority has been heard from for a while. If one was only cut off, the match can come back.
struct PresumedLost {
  Duration silent_for{};
  GameTag game = kUnknownGame;
};

struct NoSuchMatch {};

/// The result was saved, and has outlived the mesh's retention. Any request about a match may get this.
struct Expired {
  GameTag game = kUnknownGame;
};

/// The order is committed in the match's log, by this request or an earlier one.
struct Applied {
  Tick tick;
  std::optional<Ticket> ticket;  ///< If it issued one, and the match is still there to join.
  PlayerIndex player = 0;        ///< Whose place it was about.
};

/// It has not been applied, and never will be.
struct Refused {
  OrderRefusal why = OrderRefusal::kMatchOver;
  bool maybe_earlier = false;  ///< Except that the result has too few receipts to speak for earlier requests.
};

/// The order may have been applied, or may yet be.
struct OutcomeUnknown {};

struct Endings {
  std::vector<MatchEnding> endings;
  FeedCursor next;
  bool more = false;
  bool rewound = false;  ///< No keeper that answered knew the cursor, so this is from the oldest ending.
  bool missed = false;   ///< Endings after the cursor may have outlived the retention unread.
};

struct PingTicket {
  Ticket ticket;
};

struct Status {
  /// As last heard. Ourselves too.
  struct Peer {
    Seat seat;
    bool up = false;
    bool draining = false;
    bool same_mesh = false;  ///< Its mesh file lists the same sites and relays as ours.
    std::optional<Duration> rtt;
    std::uint32_t leading = 0;
    std::uint32_t standing_by = 0;
    double busy = 0;                     ///< The mean of its threads, from 0 to 1.
    std::uint32_t room = 0;              ///< How many more matches it offers to lead.
    std::uint32_t spare_millicores = 0;  ///< Left after the worst failure next to it.
    std::string mismatch;                ///< How its release differs from ours. Empty if it does not.
    std::uint8_t threads = 1;
    bool drained = false;              ///< It said that its drain had ended, and that it owed nothing.
    std::uint32_t lacking_a_seat = 0;  ///< Only joined relays say.
    bool has_closed_port = false;
    Ailment ailment = Ailment::kNone;
    Complaints complaints{};  ///< Only joined relays make any.
  };

  /// Since the relay started.
  struct Counters {
    std::uint64_t matches_created = 0;  ///< Through this relay's API, like the next two.
    std::uint64_t matches_refused = 0;
    std::uint64_t matches_spilled = 0;  ///< Created, but not at the first relay asked.
    std::uint64_t results_saved = 0;    ///< Of matches that this relay led.
    std::uint64_t results_repaired = 0;
    std::uint64_t store_failures = 0;  ///< Requests that the disk failed, or was too slow to take.
    std::uint64_t store_damages = 0;   ///< Times that corruption was found.
    std::uint64_t bad_datagrams = 0;
    std::uint64_t trunk_bytes_out = 0;
    std::array<std::uint64_t, kShortageNames.size()> no_room{};  ///< Of the refused, by Shortage.
    std::uint64_t matches_lost =
        0;  ///< That this home logged as presumed lost before it heard so from another.
    std::uint64_t joined_relays_lost = 0;  ///< Forgotten, without having drained well.
  };

  Seat self;
  Instant now;
  Duration uptime{};
  bool ready = false;  ///< See ControlPlane::ready().
  bool draining = false;
  bool drained = false;
  Ailment ailment = Ailment::kNone;
  std::string drain_debt{};  ///< What only its disk has, once its seats are gone. If `drained`, it gave up.
  std::map<std::string, SiteScale> scales{};  ///< By site.
  std::string
      dismissal{};  ///< Why a joined relay has stopped, if the mesh file has no place for it any more.
  std::vector<RelayId> departed{};  ///< Joined relays that have drained in the last minute, and owed nothing.
  std::vector<Seat> last_departed{};  ///< The last few of those, however long ago. They have no site.
  bool caught_up = false;             ///< It has every result that the other relays held for it.
  std::vector<std::string> awaited;   ///< Relays that are down, if they are all that it has to catch up with.
  std::vector<std::string> keepers;   ///< Of the feed of endings.
  std::uint64_t results_stored = 0;
  std::uint64_t results_unsaved = 0;          ///< Of finished matches that it leads.
  std::string store_trouble;                  ///< Why the last write failed. Empty if it did not.
  std::uint64_t disk_free_bytes = 0;          ///< For results, counting what recordings would give up.
  std::optional<double> disk_days_left;       ///< At the last day's rate. None unless results are growing.
  std::vector<std::uint16_t> closed_ports{};  ///< Its threads' UDP ports that other sites cannot reach.
  bool disk_low = false;                      ///< It keeps what is left for the matches that are running.
  Duration calendar_error{};                  ///< How far its calendar is ahead of the mesh's.
  bool dates_fixed = false;                   ///< Its disk has no open copy. See results/tidying.h.
  std::uint64_t seat_memory_bytes = 0;        ///< What its seats may book.
  std::vector<std::string> games;
  std::vector<report::Load> shards;
  Counters counters;
  recording::Figures recordings;
  std::vector<Peer> peers;  ///< In the mesh's order.
};

struct Feed {
  Instant now;
  std::uint64_t next = 0;
  std::uint64_t missed = 0;  ///< Entries that left the feed unread.
  std::vector<report::Activity> entries;
};

struct Inspected {
  Inspection inspection;
};

}  // namespace reply

using Reply =
    std::variant<reply::Created, reply::Full, reply::Invalid, reply::Unavailable, reply::Live, reply::Ending,
                 reply::Running, reply::Saved, reply::PresumedLost, reply::NoSuchMatch, reply::PingTicket,
                 reply::Status, reply::Feed, reply::Inspected, recording::Located, recording::Sections,
                 recording::Missing, reply::Applied, reply::Refused, reply::OutcomeUnknown, reply::Expired,
                 reply::Endings>;

/// Chosen by the host, and given back with the reply.
using RequestId = std::uint64_t;

}  // namespace tw
