// A story whose matches have no Fixture, so that no auditor or watchdog follows them. They can be of any
// game, and the story itself says what is owed.
#pragma once

#include <deque>

#include "tests/stories/prop_game.h"
#include "tests/stories/story.h"
#include "tidewater/spectator.h"

namespace tw::sim {

/// What a player and a spectator have in common: a machine, and a loop that runs every few milliseconds.
class Visitor : public Host {
 public:
  struct Line {
    Place place{-2, -2};
    lab::Link access{.delay = 2ms};
  };

  [[nodiscard]] Node node() const { return node_; }
  /// For a confirmed state, since it came or since forget_waits(). The wait that it is in counts.
  [[nodiscard]] Duration longest_wait() const;
  void forget_waits();

  bool runs = true;
  bool polls = true;
  Duration clock_offset{};  ///< To be set before its first turn.
  std::function<void(const tw_event&)> on_event;
  /// Sees every datagram, up and down, and says whether it passes.
  std::function<bool(ByteView)> filter;

  std::uint32_t states = 0;  ///< Confirmed ones.
  bool saw_final = false;
  std::optional<tw_close_cause> closed;

 protected:
  Visitor(World& world, const Ticket& ticket, const Line& line);

  virtual void turn() = 0;
  void note(const tw_event& event);
  [[nodiscard]] std::int64_t now_ns() const {
    return (world_.timeline.now() + clock_offset).time_since_epoch().count();
  }

  tw_client_options options_{};

 private:
  void loop();

  World& world_;
  Node node_;
  std::string ticket_;
  Secret seed_;
  tw_transport transport_;
  Instant waiting_since_;
  Duration longest_wait_{};
};

/// A player who submits an input for every tick.
class Guest : public Visitor {
 public:
  Guest(World& world, const Ticket& ticket, const Line& line = {}, Duration late_by = {});

  void arrive(Datagram datagram) override;
  [[nodiscard]] tw_client* client() const { return client_.get(); }

  bool submits = true;
  tw_if_late if_late = TW_IF_LATE_REFUSE;
  std::uint32_t input_bytes = 1;  ///< They all change on every tick.
  std::function<void()> after_turn;

  std::vector<std::uint32_t> ticks_given;
  std::uint32_t submitted = 0;
  std::uint32_t applied = 0;
  std::uint32_t frames = 0;
  std::uint32_t epoch = 0;  ///< This and the next are of the newest frame.
  std::uint32_t head = 0;

 private:
  void turn() override;

  std::unique_ptr<tw_client, void (*)(tw_client*)> client_{nullptr, tw_client_close};
};

class Viewer : public Visitor {
 public:
  Viewer(World& world, const MatchId& match, const Line& line = {}, std::uint16_t delay_s = 0,
         tw_audience audience = {});

  void arrive(Datagram datagram) override;
  [[nodiscard]] Node relay() const;

 private:
  void turn() override;

  std::unique_ptr<tw_spectator, void (*)(tw_spectator*)> client_{nullptr, tw_spectator_close};
};

/// The first `sites` of the region, with the prop game.
Layout prop_region(const Prop::Shape& shape = {}, std::size_t sites = 5);

class Stage : public Story {
 public:
  explicit Stage(Layout mesh_layout = prop_region(), std::uint64_t seed = 1)
      : Story(std::move(mesh_layout), seed) {}

  /// Runs until the reply comes.
  Reply ask(Node via, const Request& request);
  /// For players beside site "a". Witness has no use for the script.
  [[nodiscard]] request::Create lobby(std::size_t players, const Prop::Script& script = {}) const;
  reply::Created create(const request::Create& lobby) { return std::get<reply::Created>(ask(0, lobby)); }
  /// Creates a match, and returns once its players have settled, as the last of `guests`.
  MatchId open(const request::Create& lobby, const Visitor::Line& line = {});

  /// Seat 0 is the authority.
  Node seat(const MatchId& match, std::size_t rank) { return node_of(roll(match).newest().seats.at(rank)); }
  /// Asks again and again for the match to end, and returns whether its result is saved in time.
  bool saves(Node via, const MatchId& match, Duration limit = 10s);
  /// The whole feed.
  std::vector<MatchEnding> endings(Node via);
  /// The longest that any guest waits for a confirmed state while the world runs for `span`.
  std::int64_t longest_wait_ms(Duration span);

  std::deque<Guest> guests;
};

}  // namespace tw::sim
