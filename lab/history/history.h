// All that the checker is given: what bots saw, what the API said, and what the lab did to the mesh.
#pragma once

#include <string>
#include <vector>

#include "game/game.h"
#include "lab/history/diary.h"

namespace tw::history {

/// Lets an Instant of the diaries' clock be one of a message's fields.
void instant_field(auto& io, Instant& at) {
  std::int64_t at_us = to_us(at.time_since_epoch());
  io(at_us);
  io.require(at_us >= 0 && at_us < std::int64_t{1} << 50);
  if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
    if (io.ok()) at = Instant{std::chrono::microseconds{at_us}};
  }
}

/// One answer of the API to a request for a match's result.
struct ResultAnswer {
  enum class Status : std::uint8_t {
    kSaved,
    kRunning,
    kPresumedLost,
    kNoSuchResult,
    kUnavailable,
    kLast = kUnavailable
  };

  Instant asked;
  Status status = Status::kSaved;
  EndReason reason = EndReason::kFinished;  ///< This and the rest, if it is saved.
  Tick final_tick;
  std::string outcome;  ///< Compared as JSON, so it may have been printed anew.
  /// On how many sites the result was durable then, if the recorder could tell.
  std::optional<std::uint8_t> sites;

  void fields(auto& io) {
    instant_field(io, asked);
    io(status, reason, final_tick, outcome, sites);
  }
};

/// A time in which a fault touched a relay or a link that a match depended on.
struct Trouble {
  Instant from;
  Instant until;
  /// It stopped the authority or cut it off, while a majority of the group and the players could still
  /// talk. Play must then resume within a second of `from`.
  bool must_resume = false;
  /// The lab itself held packets up for exactly this time. Among setbacks, one of the machine's cores stood
  /// still.
  bool lapse = false;

  void fields(auto& io) {
    instant_field(io, from);
    instant_field(io, until);
    io(must_resume, lapse);
  }
};

/// A change of authority, to a relay that took in all that the lab handed it. It may have stepped down before
/// it served.
struct Succession {
  Epoch previous_epoch;  ///< The last that served.
  Epoch epoch;
  RelayId relay{};
  Instant log_ended_by;  ///< No record that the successor inherited was written later.

  void fields(auto& io) {
    io(previous_epoch, epoch, relay);
    instant_field(io, log_ended_by);
  }
};

/// One spectator: what its ticket granted, and what it was shown.
struct Watching {
  std::uint16_t delay_s = 0;
  tw_audience audience{};
  Diary diary;

  void fields(auto& io) { io(delay_s, audience.scope, audience.index, diary); }
};

/// A command or a fill of the backend's that was not refused.
struct Ordered {
  Instant sent;              ///< For the first time.
  std::optional<Tick> tick;  ///< Nothing if no answer came.
  Bytes bytes;
  std::optional<PlayerIndex> filled{};

  void fields(auto& io) {
    instant_field(io, sent);
    io(tick, bytes, filled);
    io.require(bytes.size() <= TW_COMMAND_BYTES_MAX);
  }
};

struct MatchHistory {
  MatchId match;
  GameSetup setup;             ///< As the game's `init` got it, seed included.
  std::vector<Diary> diaries;  ///< Those of one player in the order that its clients started.
  std::vector<ResultAnswer> answers;
  /// While one lasts, a datagram that was Delivered may yet have been lost, in a full socket, say.
  std::vector<Trouble> troubles;
  std::vector<Watching> spectators;
  std::vector<Succession> successions;
  std::vector<Ordered> orders;  ///< Two with one tick are taken to have been logged in this order.
  /// While a fault touched any of its seats. That need lose no datagram, but may keep the log from
  /// committing.
  std::vector<Trouble> setbacks;

  void fields(auto& io) {
    io(match, setup, diaries, answers, troubles, spectators, successions, orders, setbacks);
  }
};

/// The game that every match of a trial played.
struct GameModule {
  std::string path;
  std::string options;
  GameVersion version{};

  void fields(auto& io) { io(path, options, version); }
};

}  // namespace tw::history
