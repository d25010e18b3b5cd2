// A simulated player: the production client library, a game loop, and a diary for the checker.
#pragma once

#include "lab/history/diary.h"
#include "lab/sim/auditor.h"
#include "lab/sim/network.h"
#include "lab/sim/strays.h"
#include "tidewater/client.h"

namespace tw::sim {

struct Habits {
  std::uint8_t interfaces = 1;
  tw_multipath multipath = TW_MULTIPATH_AUTO;
  /// If not 0, its inputs are held back to arrive this long after they are due.
  Duration late_by{};
  double idle_share = 0;   ///< Of ticks, which it sits out.
  double move_share = 0;   ///< Of inputs, which are to be moved if late.
  double stray_share = 0;  ///< Of inputs, which get a stamp that is far off.
  std::uint8_t input_bytes_max = 4;
  std::int64_t drift_ppm = 0;
  double commands_per_s = 0;
  bool fills_inputs = false;  ///< Each has `input_bytes_max` bytes, and all of them are new.
  bool predicts_world = false;
  std::uint8_t input_delay = 0;
  double astray_share = 0;  ///< Of its turns, in which its own copy of the game steps wrongly.
};

/// Mostly short, and now and then as long as may be.
Bytes draw_command(lab::Dice& dice);

class Player : public Host {
 public:
  /// What its clients have seen, all told.
  struct Experience {
    Instant last_confirmation = kLongAgo;
    Instant last_verdict = kLongAgo;
    Instant last_acceptance = kLongAgo;
    Duration longest_gap{};  ///< Between confirmations, in one client.
    std::uint32_t frames = 0;
    std::uint32_t on_tick = 0;
    std::uint32_t rewound = 0;  ///< Of those, the ones that came after their tick was due.
    std::uint32_t verdicts = 0;
    std::uint32_t game_events = 0;
    std::uint32_t gaps = 0;
    std::uint32_t predictions = 0;  ///< Pictures of the whole world.
    std::uint32_t corrections = 0;
    bool saw_final = false;
    std::optional<tw_close_cause> closed;
  };

  Player(Timeline& timeline, Network& network, const std::vector<lab::Link>& links, const Habits& habits,
         std::uint64_t seed);

  /// Starts a client. `auditor` is that of the ticket's match.
  void join(std::string ticket, Auditor& auditor);
  void stop();
  /// A new client, at a new address.
  void restart();
  void rebind() { ++port_; }
  /// As in a debugger: the loop stops, and its socket fills.
  void freeze(Duration span);
  void leave();
  /// Its own copy of the game steps wrongly for so long.
  void go_astray(Duration span) { astray_until_ = timeline_.now() + span; }
  /// Unless it always does, as another build would.
  void stop_going_astray() {
    if (habits_.astray_share < 1) habits_.astray_share = 0;
  }
  /// Does nothing if the client does not take it.
  void command(ByteView bytes);
  void set_frame_rate(std::uint32_t frames_per_s) { tw_client_set_frame_rate(client_.get(), frames_per_s); }

  void arrive(Datagram datagram) override;

  [[nodiscard]] Node node() const { return node_; }
  [[nodiscard]] const Habits& habits() const { return habits_; }
  /// It has a client that runs, and means to play.
  [[nodiscard]] bool is_playing() const;
  /// This client has been in touch with the match.
  [[nodiscard]] bool has_found_match() const { return experience_.last_confirmation >= started_at_; }
  [[nodiscard]] tw_client_stats stats() const {
    tw_client_stats stats;
    tw_client_get_stats(client_.get(), &stats);
    return stats;
  }
  /// As it was last drawn, but for the pointers.
  [[nodiscard]] const tw_world& world() const { return world_; }
  [[nodiscard]] const Experience& experience() const { return experience_; }
  [[nodiscard]] const std::vector<history::Diary>& diaries() const { return diaries_; }

 private:
  void send(std::uint32_t via, const tw_address& to, ByteView bytes);
  void wake_at(Instant when);
  void turn();
  void submit(std::uint32_t tick);
  void draw();
  void poll();
  void note(const tw_event& event);
  [[nodiscard]] std::int64_t now_ns() const {
    return clock_.read(timeline_.now()).time_since_epoch().count();
  }

  Timeline& timeline_;
  Network& network_;
  Node node_;
  Habits habits_;
  lab::Dice dice_;
  LocalClock clock_;
  tw_transport transport_;
  std::string ticket_;
  Auditor* auditor_ = nullptr;

  std::unique_ptr<tw_client, void (*)(tw_client*)> client_{nullptr, tw_client_close};
  tw_match_info info_{};
  ConnectionId connection_{};
  std::uint16_t port_ = 1000;
  bool leaving_ = false;
  Instant frozen_until_ = kLongAgo;
  Instant astray_until_ = kLongAgo;
  tw_world world_{.status = TW_WORLD_FETCHING};
  Instant next_turn_ = kNever;
  Instant started_at_;
  std::vector<std::pair<Bytes, std::int64_t>> socket_;
  InputBytes pad_;
  Experience experience_;
  Strays strays_;
  std::vector<history::Diary> diaries_;
};

}  // namespace tw::sim
