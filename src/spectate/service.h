// All that one shard does for spectators, as their relay and as a seat of the matches that they watch.
#pragma once

#include "spectate/allowance.h"
#include "spectate/broadcast.h"
#include "spectate/spectator_links.h"
#include "spectate/supplier.h"

namespace tw::spectate {

/// What arrives is only queued. Everything else happens in run(), in short slices of the time that players
/// leave. When that is not enough, scenes come less often, and then spectators are sent to other relays.
class Service {
 public:
  /// Showings times their audiences.
  static constexpr std::size_t kStandsMax = 1024;

  Service(Host& host, Outlet& outlet, Figures& figures, const Secret& seed, std::uint64_t egress_bytes_per_s)
      : host_(host),
        figures_(figures),
        mail_(host),
        supplier_(host, mail_),
        links_(seed, outlet, host, figures),
        allowance_(egress_bytes_per_s) {}

  /// A spectator's Hello or Up.
  void receive(ByteView datagram, const Address& from, Instant arrival);
  void receive(Peer from, ByteView letter);
  /// What the homes answered: the match's seats, or its end.
  void hear_homes(const MatchId& match, std::span<const RelayId> seats, const down::Closed* closed);

  /// There is no need to call run().
  [[nodiscard]] bool idle() const { return idle_; }

  struct Turn {
    Instant deadline;                ///< When players next need the thread.
    Duration slept;                  ///< Since the last turn.
    std::uint64_t player_bytes = 0;  ///< Sent since the shard started.
    double link_room = 0;            ///< Bytes a second that the relay's link has left for spectators.
  };
  struct Worked {
    Duration time{};
    bool more = false;  ///< It could use another turn at once.
  };
  Worked run(const Turn& turn);

 private:
  /// One pass over a stand, which sends each spectator the scene that is newest when its turn comes.
  struct Round {
    Showing showing;
    Audience audience;
    Instant queued;
    std::uint32_t next_handle = 0;
  };

  /// Every `now` below is on this clock, and every deadline on the host's.
  Instant steady(Instant reading);
  /// A little of each kind of work. False if there was none.
  bool step(Instant now, Instant deadline);
  void read_letter(Instant now);
  void answer(Link& link, const watch::Watch& watch, Instant now);
  /// Null unless it has been admitted.
  Stand* stand_of(const Link& link);
  void answer_size_test(Link& link);
  void take_receipt(const Link& link, const up::Receipt& receipt, Instant now);
  void offer_relays(Link& link, Instant now);
  Stand* admit(const Showing& showing, Audience audience, Instant now);
  void tell(Link& link, const down::Message& message);
  void tell_end(Link& link, const down::Closed& end, const Spectator& spectator, bool shown_whole);
  bool tend(const Showing& showing, Broadcast& feed, Instant now, Instant deadline);
  bool go_round(Instant now);
  bool stream_between_rounds(Instant now);
  void serve(Link& link, SceneEncoder& channel, Spectator& spectator, Instant now);
  /// With no events, if it `streams` those.
  void send_scene(Link& link, SceneEncoder& channel, Spectator& spectator, bool streams, Instant now);
  void stream_events(Link& link, const SceneEncoder& channel, Spectator& spectator, Instant now);
  ByteView next_scene(Link& link, SceneEncoder& channel, Spectator& spectator, Instant now);
  void show(Link& link, ByteView scene);
  /// Whether it has taken longer than `usual`, and longer than the state of the link excuses.
  [[nodiscard]] bool is_late(const Round& round, Duration usual, Instant now) const;
  void review(Instant now);
  [[nodiscard]] bool is_admitting(Instant now) const { return now >= full_until_ && !host_.draining(); }

  bool idle_ = true;
  Host& host_;
  Figures& figures_;
  Mail mail_;
  Supplier supplier_;
  SpectatorLinks links_;
  Allowance allowance_;
  std::map<Showing, Broadcast> feeds_;
  RoundRobin<Showing> rota_;
  std::size_t stand_count_ = 0;
  std::deque<Round> rounds_;                                    ///< At most one for each stand.
  std::deque<std::pair<Instant, std::uint32_t>> second_turns_;  ///< When, and by which link.
  Instant reviewed_;
  std::size_t served_in_time_ = 0;  ///< Since then.
  std::size_t served_late_ = 0;
  Instant full_until_ = kLongAgo;
  Instant link_low_at_ = kLongAgo;  ///< When the link last left spectators next to nothing.
  std::size_t kept_on_low_link_ = 0;
  double scene_bytes_ = kDatagramBytesMax;  ///< Smoothed.
  std::uint32_t shed_turn_ = 0;
  Instant steady_;
  Instant last_reading_;
  Duration busy_{};
  Bytes encoded_;
};

}  // namespace tw::spectate
