// What control planes say to each other. Any message may be lost, late or repeated: whoever asks, asks again.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "control/builds/messages.h"
#include "control/custody/custody.h"
#include "control/keys/key_rows.h"
#include "control/peers/inspection.h"
#include "control/results/calendar.h"
#include "control/results/disks.h"
#include "control/results/store.h"
#include "control/shortage.h"
#include "exchange/exchange.h"
#include "mesh/cell_map.h"
#include "recording/messages.h"

namespace tw::control {

/// Goes before each message. Raising it would part two releases: see spec/format.h instead.
inline constexpr std::uint8_t kMessageVersion = 2;

/// Pairs an answer with its question. Each run of a relay counts from a random start.
using Question = std::uint64_t;

// ---- Watching ----

struct News {
  RelayId relay{};
  bool up = false;

  void fields(auto& io) { io(relay, up); }
};

/// Another relay's load, passed on.
struct Hearsay {
  RelayId relay{};
  std::uint16_t run = 0;      ///< The low bits. Its clock means nothing in another run.
  std::int64_t clock_us = 0;  ///< Of the beacon that first carried it.
  RelayLoad load;

  void fields(auto& io) { io(relay, Fixed<2>(run), clock_us, load); }
};

inline Life life_of(std::uint64_t run) {
  return Life{static_cast<std::uint32_t>(run >> 32) | 1U};
}

/// What a relay says of itself, in every probe and echo.
struct Beacon {
  std::uint64_t run = 0;     ///< Differs for each run of the process.
  std::uint64_t layout = 0;  ///< Homes::layout().
  std::int64_t clock_us = 0;
  std::uint8_t drain_turn = 0;  ///< Zero unless it is draining. See RelayCondition.
  std::uint8_t threads = 1;
  RelayLoad load;
  std::vector<GameVersion> games;
  std::vector<SeatCosts> costs;  ///< Of those games.
  std::vector<News> news;        ///< Only hints: whether a relay is up, each finds out for itself.
  std::vector<Hearsay> mates;    ///< A few relays of its own site.
  Calendar::Reading calendar;
  Disks::State disk = Disks::State::kWell;
  Custody::Standing standing;
  std::string own_site{};                        ///< See RelayCondition.
  std::vector<std::uint32_t> thread_standbys{};  ///< Empty if it has one thread.
  std::vector<std::uint32_t> games_in_play{};    ///< The places in `games` of those that it has seats of.
  std::vector<RelayId> last_ways_back{};         ///< See Context.
  DrainEnd drain_end = DrainEnd::kNone;          ///< See RelayCondition.
  bool rehoming = false;                         ///< See recording::Mender.
  Format format = kFirstFormat;                  ///< What it writes. See FormatLine.
  Formats reads{};

  void fields(auto& io) {
    io(Fixed<8>(run), Fixed<8>(layout), clock_us, drain_turn, threads, load, games, costs, news, mates,
       calendar, disk, standing, own_site, thread_standbys, games_in_play, last_ways_back);
    marked_flag(io, 1, rehoming);
    format_part(io, format);
    formats_part(io, reads);
    io(drain_end);
    io.require(threads > 0 && drain_end <= DrainEnd::kFailed);
  }
};

/// The round trip to a site, which is named by one of its relays.
struct Distance {
  RelayId relay{};
  std::uint16_t rtt_ms = 0;

  void fields(auto& io) { io(relay, rtt_ms); }
};

struct Probe {
  Beacon beacon;
  bool wants_distances = false;
  std::optional<std::uint64_t> cell_map{};  ///< The sender's version, if it wants any newer one.
  std::vector<PortIndex> to_greet{};        ///< See PortCheck.

  void fields(auto& io) {
    auto flags = static_cast<std::uint8_t>((wants_distances ? 1 : 0) | (to_greet.empty() ? 0 : 2));
    io(beacon, flags, cell_map);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      io.require(flags < 4);
      wants_distances = (flags & 1) != 0;
    }
    if ((flags & 2) != 0) io(to_greet);
  }
};

struct Echo {
  Beacon beacon;
  std::uint16_t probe_run = 0;  ///< The low bits.
  std::int64_t probe_clock_us = 0;
  std::uint32_t held_us = 0;  ///< Since the probe arrived.
  std::vector<Distance> distances;

  void fields(auto& io) { io(beacon, Fixed<2>(probe_run), probe_clock_us, held_us, distances); }
};

// ---- Creating a match ----

struct Found {
  /// How far it can wait for a relay that is not yet sure of its room.
  enum class Patience : std::uint8_t { kNone, kForABurst, kForAnyDoubt, kLast = kForAnyDoubt };

  Question question = 0;
  MatchSpec spec;
  bool record = false;
  Patience patience{};
  bool guest = false;                      ///< Its players belong to another region.
  std::vector<std::string> entry_sites{};  ///< Where a guest's players come in.
  bool last_resort = false;  ///< No thread that it has tried could take those within its bound. See Guests.

  void fields(auto& io) {
    io(question, spec, record, patience);
    marked_flag(io, 3, guest);
    if (guest) io(entry_sites, last_resort);
  }
};

struct Founding {
  enum class State : std::uint8_t {
    kUnderWay,
    kBorn,
    kNoRoom,
    kUnable,    ///< This relay cannot, but another might.
    kRejected,  ///< By the game.
    kLast = kRejected
  };

  Question question = 0;
  State state = State::kUnderWay;
  Whereabouts whereabouts;  ///< If it was born.
  std::string why;          ///< If it was not.
  Shortage shortage{};      ///< If there was no room.

  void fields(auto& io) { io(question, state, whereabouts, why, shortage); }
};

/// To its founder: nobody will get the match's tickets.
struct Unwanted {
  MatchId match;

  void fields(auto& io) { io(match); }
};

// ---- Between an authority and the homes ----

struct Announce {
  Whereabouts whereabouts;
  bool wants_note = false;
  std::string game_name{};  ///< If Mesh::limits_tokens.
  /// The homes that the sender tells, if the receiver has another mesh file. It tells the rest of its own.
  std::vector<RelayId> homes{};

  void fields(auto& io) {
    io(whereabouts, wants_note);
    marked_part(io, 1, !game_name.empty(), game_name);
    marked_part(io, 2, !homes.empty(), homes);
    io.require(!whereabouts.seats.empty());
  }
};

struct Noted {
  MatchId match;
  Epoch epoch;
  std::uint32_t revision = 0;
  bool early = false;  ///< Its disk has yet to take the note.

  void fields(auto& io) { io(match, epoch, revision, early); }
};

struct Keep {
  store::Copy copy;
  std::vector<recording::Label> tail{};  ///< To be stored with it. Each piece is sent just before.

  void fields(auto& io) { io(copy, tail); }
};

/// The copy is durable here, and we are one of the match's homes, or some of those are away.
struct Kept {
  MatchId match;
  std::uint64_t layout = 0;            ///< Under which we took it.
  std::vector<RelayId> in_place_of{};  ///< The homes that were still away once it was durable.

  void fields(auto& io) { io(match, Fixed<8>(layout), in_place_of); }
};

struct Settled {
  MatchId match;

  void fields(auto& io) { io(match); }
};

// ---- Finding a match ----

struct Ask {
  Question question = 0;
  MatchId match;
  std::uint64_t layout = 0;

  void fields(auto& io) { io(question, match, Fixed<8>(layout)); }
};

/// A home that knows where the match is says so at once, and again when its disk has answered.
struct Tell {
  enum class Disk : std::uint8_t {
    kReading,
    kUnsure,  ///< It found no copy, but may have lost or missed one.
    kAbsent,
    kHeld,
    kFailed,  ///< It could not read its disk, which may well hold a copy.
    kLast = kFailed
  };

  Question question = 0;
  Disk disk = Disk::kReading;
  store::Copy copy;  ///< If it is held.
  std::optional<Whereabouts> whereabouts;
  std::uint32_t silent_ms = 0;  ///< Since an authority refreshed them.
  std::uint64_t layout = 0;
  bool leading = false;  ///< This relay is the match's authority.
  /// A seat or a home of the match is up, and goes by another layout. Its news may be going elsewhere.
  bool disputed = false;
  bool due = false;  ///< The copy has expired by its own date, and has not been emptied.
  std::optional<Whereabouts> lingering{};  ///< As they were at the save, while the seats may still be there.
  bool sure = false;            ///< Whatever copy or date it lacks is with the match's other homes.
  GameTag game = kUnknownGame;  ///< Of a match with no result, if Mesh::limits_tokens.

  [[nodiscard]] bool has_read() const { return disk != Disk::kReading && disk != Disk::kFailed; }

  void fields(auto& io) {
    io(question, disk, copy, whereabouts, silent_ms, Fixed<8>(layout), leading, disputed, due, lingering,
       sure);
    marked_part(io, 1, game != kUnknownGame, game);
  }
};

/// Follows a Tell that is unsure only for want of a comparison with some of the match's other homes. If they
/// all find no copy either, that comparison would have brought none.
struct Vouch {
  Question question = 0;
  std::uint64_t layout = 0;

  void fields(auto& io) { io(question, Fixed<8>(layout)); }
};

/// To the seats. Only the authority answers.
struct Visit {
  Question question = 0;
  MatchId match;
  bool end = false;

  void fields(auto& io) { io(question, match, end); }
};

struct Visited {
  Question question = 0;
  report::Details::Live live;

  void fields(auto& io) { io(question, live); }
};

/// To the seats. Only the authority answers, with report::Obeyed.
struct Deliver {
  Question question = 0;
  MatchId match;
  BackendOrder order;

  void fields(auto& io) { io(question, match, order, order.trips, order.only_as_repeat); }
};

// ---- Expiry ----

struct AskDates {
  static constexpr std::size_t kIdsMax = 39;  ///< So that the answer fits one datagram.

  Question question = 0;
  std::vector<MatchId> ids;

  void fields(auto& io) {
    io(question, ids);
    io.require(ids.size() <= kIdsMax);
  }
};

struct Dates {
  struct Held {
    MatchId match;
    std::int64_t stored_at_s = store::kUndated;
    store::Dating dating = store::Dating::kOpen;
    std::int64_t ended_s = 0;  ///< Of an open copy: when its match ended, as far as that is believed.

    void fields(auto& io) { io(match, stored_at_s, dating, ended_s); }
  };

  Question question = 0;
  std::optional<std::uint64_t> sure_under{};  ///< The sender's layout, if Tell::sure would hold.
  std::vector<Held> held{};

  void fields(auto& io) { io(question, sure_under, held); }
};

// ---- The feed of endings ----

struct ReadLog {
  Question question = 0;
  std::optional<LogMark> after;  ///< If none, the newest.
  std::uint16_t limit = 0;
  bool for_backend = false;  ///< And not for a keeper.

  void fields(auto& io) { io(question, after, limit, for_backend); }
};

struct LogRead {
  Question question = 0;
  EndingsPage page;
  bool whole = false;  ///< From one keeper to another: it has copied every other log.

  void fields(auto& io) { io(question, page, whole); }
};

// ---- Repair: a home pulls what it lacks ----

/// Of `span` slots from `first`, wrapping round: which do you hold for me?
struct Survey {
  Question question = 0;
  std::uint64_t layout = 0;
  Slot first = 0;
  std::uint16_t span = 0;
  std::vector<std::uint64_t> former_keys;  ///< Of the former rosters that we know.
  std::uint64_t run = 0;
  bool wants_births = false;
  Absences::Count absence = 0;    ///< Ours. Whoever answers takes nothing more in our place, if we are back.
  bool only_taking = false;       ///< We answer your Take, whatever your layout, and conclude nothing else.
  Custody::Stint to_sponsor = 0;  ///< Ours, if we seek Sponsors.

  void fields(auto& io) {
    io(question, Fixed<8>(layout), first, span, former_keys, Fixed<8>(run), wants_births, absence,
       only_taking);
    marked_part(io, 1, to_sponsor != 0, to_sponsor);
    io.require(first < kSlotCount && span <= kSlotCount);
  }
};

struct Surveyed {
  struct Births {
    std::string game_name;  ///< Empty if it is not known.
    std::vector<MatchId> matches{};

    void fields(auto& io) { io(game_name, matches); }
  };

  Question question = 0;
  std::uint16_t covered = 0;  ///< How much of the span this answers.
  std::vector<store::SlotDigest> slots;
  std::uint32_t held_us = 0;  ///< Since the question arrived, as in the other answers.
  Custody::Legacy legacy;
  std::vector<Births>
      births;             ///< If they are wanted: the matches there that we know of, and have no result of.
  bool sponsors = false;  ///< We knew that stint, and may vote on all of these slots that we share.

  void fields(auto& io) {
    io(question, covered, slots, held_us, legacy, births);
    marked_flag(io, 1, sponsors);
  }
};

using PartDigests = std::array<Digest, IdRange::kParts>;

struct Compare {
  Question question = 0;
  IdRange range;
  PartDigests digests{};

  void fields(auto& io) {
    io(question, range, digests);
    io.require(range.splits());
  }
};

/// For each part that differs: all the ids held in it or, if they would not fit, its number.
struct Compared {
  Question question = 0;
  std::vector<MatchId> ids;
  std::vector<std::uint8_t> crowded_parts;
  std::uint32_t held_us = 0;

  void fields(auto& io) { io(question, ids, crowded_parts, held_us); }
};

struct Fetch {
  static constexpr std::size_t kIdsMax = 16;

  Question question = 0;
  std::vector<MatchId> ids;

  void fields(auto& io) {
    io(question, ids);
    io.require(ids.size() <= kIdsMax);
  }
};

struct Fetched {
  Question question = 0;
  std::vector<store::Copy> copies;
  std::vector<MatchId> left_out;  ///< Held, but they did not fit.
  std::uint32_t held_us = 0;

  void fields(auto& io) { io(question, copies, left_out, held_us); }
};

/// Everything that you held in these slots, of which you are not a home, is durable here.
struct Absorbed {
  std::uint64_t layout = 0;
  std::vector<store::SlotDigest> slots;

  void fields(auto& io) { io(Fixed<8>(layout), slots); }
};

/// From a relay that is about to exit: compare with me once more, fetch what I list for you, and verify it.
/// It is repeated until the exit. The question changes whenever there may be more to fetch.
struct Take {
  Question question = 0;
  std::uint64_t run = 0;
  std::int64_t clock_us = 0;
  Absences::Count absence = 0;
  bool with_log = false;  ///< Its endings too.

  void fields(auto& io) { io(question, Fixed<8>(run), clock_us, absence, with_log); }
};

/// Only a relay that stays answers.
struct Taken {
  Question question = 0;
  std::int64_t clock_us = 0;    ///< Of the Take. What follows was true after that came.
  Absences::Count absence = 0;  ///< The asker's, as far as we know.
  bool has_results = false;
  bool has_log = false;
  /// In fetching and verifying each of the two. One of them rises while we are getting on.
  std::array<std::uint64_t, 4> progress{};

  void fields(auto& io) { io(question, clock_us, absence, has_results, has_log, progress); }
};

// ---- Inspecting ----

struct Inspect {
  Question question = 0;
  Inspection::Filter filter;
  std::optional<std::uint64_t> drain_run;  ///< Drain first, if this is still your Inspection::run.
  bool give_up_seats = false;              ///< In that drain.

  void fields(auto& io) { io(question, filter, drain_run, give_up_seats); }
};

struct Inspected {
  Question question = 0;
  Inspection inspection;

  void fields(auto& io) { io(question, inspection); }
};

// ---- Going round a broken link ----

/// The relay that gets this from `from` passes it on to `to`.
struct Detour {
  RelayId from{};
  RelayId to{};
  Bytes message;  ///< A Message.

  void fields(auto& io) { io(from, to, message); }
};

using Message = std::variant<Probe, Echo, Found, Founding, Announce, Noted, Keep, Kept, Settled, Ask, Tell,
                             Visit, Visited, Survey, Surveyed, Compare, Compared, Fetch, Fetched, Absorbed,
                             Inspect, Inspected, Vouch, recording::Message, recording::Piece, Deliver,
                             report::Obeyed, ReadLog, LogRead, Detour, AskDates, Dates, Take, Taken, CellMap,
                             ReadBuild, BuildPart, PutKeyRow, KeyRows, Unwanted>;

/// Nothing if the bytes are malformed, or of another version.
std::optional<Message> message_in(ByteView bytes);

}  // namespace tw::control
