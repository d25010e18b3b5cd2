// Plays a match with no network and as fast as it can, through the production referee, log and tape.
#pragma once

#include <random>
#include <sstream>

#include "match/referee.h"
#include "recording/replay.h"
#include "recording/tape.h"

namespace tw::recording {

inline MatchId recorded_id(std::uint8_t number) {
  return marked({{number}}, true);
}

inline void append(Log& log, Record::Kind kind, ByteView payload) {
  const Record record{Epoch{1}, kind, payload};
  TW_CHECK(log.append(record, encode(record)));
  log.commit_through(log.last());
}

class Studio {
 public:
  Studio(const Game& game, std::size_t players, const std::string& setup = "", MatchId match = recorded_id(1))
      : game_(game), match_(match), spec_(spec_of(game, players, setup)) {
    for (std::size_t player = 0; player < players; ++player)
      referee.join(static_cast<PlayerIndex>(player), ConnectionId{player + 1});
  }

  /// Every player sends an input for every tick.
  void play(std::uint32_t ticks) {
    for (; ticks > 0; --ticks) {
      const Tick tick = referee.ledger().head() + 1;
      for (std::size_t player = 0; player < spec_.player_names.size(); ++player) {
        if (referee.ledger().players()[player].presence != Ledger::Presence::kPresent) continue;
        Input input{.stamp = tick, .bytes = {.size = 8}};
        for (int at = 0; at < 3; ++at) input.bytes.data[at] = static_cast<std::uint8_t>(dice_() % 128);
        referee.admit(static_cast<PlayerIndex>(player), input, clock_.due(tick) - 1ms);
      }
      frame();
    }
  }

  MatchResult finish() {
    referee.end(EndReason::kEndedByBackend);
    while (!referee.ledger().outcome()) frame();
    append(log_, Record::Kind::kClosed, encode(log_.committed()));
    tape_.follow(log_, true);
    return result_of(match_, spec_, game_, referee.ledger());
  }

 private:
  static MatchSpec spec_of(const Game& game, std::size_t players, const std::string& setup) {
    MatchSpec spec{.reference = "studio", .game = game.version(), .setup = {7, {setup.begin(), setup.end()}}};
    for (std::size_t player = 0; player < players; ++player) {
      spec.setup.players.push_back({static_cast<std::uint8_t>(player % 2)});
      spec.player_names.push_back("player " + std::to_string(player));
    }
    return spec;
  }

  [[nodiscard]] Replica first_state() const {
    Replica replica{Ledger(spec_.player_names.size(), game_.table().tick_rate)};
    Bytes state;
    TW_CHECK(!game_.init(spec_.setup, state));
    replica.state = std::move(state);
    return replica;
  }

  void frame() {
    append(log_, Record::Kind::kPlay, referee.advance(clock_.due(Tick{++frames_})).payload);
    referee.written(log_.last());
    referee.commit_through(log_.last());
    tape_.follow(log_, true);
    log_.cut_through(log_.committed() - 96);
  }

  const Game& game_;
  MatchId match_;
  MatchSpec spec_;
  MatchClock clock_{Instant{1h}, game_.table().tick_rate};
  std::minstd_rand dice_{1};  // NOLINT(cert-msc51-cpp,cert-msc32-c)
  std::uint32_t frames_ = 0;
  Log log_;

 public:
  Referee referee{game_, first_state(), Referee::Succession::kOrderly, clock_, clock_.origin};
  std::vector<Cut> cuts;

 private:
  Tape tape_{match_, Opening::of(spec_, game_), log_, true,
             [this](Cut cut) { cuts.push_back(std::move(cut)); }};
};

inline Bytes frame_of(const Cut& cut) {
  return Compressor{}(Section{Section::Kind::kItems, cut.label.match, cut.label.span.first, *cut.items});
}

inline Bytes file_of(const std::vector<Cut>& cuts, const MatchResult& result) {
  Bytes file = file_header();
  for (const Cut& cut : cuts) append_section(file, frame_of(cut));
  append_closing(file, result, cuts.back().label.span.end);
  return file;
}

inline Replayed replay_bytes(ByteView file, const Game& game) {
  std::istringstream in{std::string(text_of(file))};
  FileReader reader(in);
  return replay(reader, game);
}

}  // namespace tw::recording
