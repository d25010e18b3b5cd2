// One spectator's life. spectator_api.cpp gives it its C face.
#pragma once

#include "client/match_events.h"
#include "client/narrowness.h"
#include "client/scout.h"
#include "client/understanding.h"
#include "protocol/spectating.h"
#include "tidewater/spectator.h"

namespace tw::client {

/// Scenes and events are numbered alike at every relay, so a change of relay changes nothing but the link.
class Spectator {
 public:
  Spectator(Ticket ticket, const tw_transport& transport, const Secret& seed);
  Spectator(const Spectator&) = delete;
  Spectator& operator=(const Spectator&) = delete;

  void update(Instant now);
  /// Decrypts in place.
  void receive(ByteSpan datagram, Instant arrived);
  [[nodiscard]] Instant next_call() const;
  [[nodiscard]] bool is_lost() const { return phase_ == TW_SPECTATOR_SEEKING; }
  /// Only the smallest datagrams arrive.
  [[nodiscard]] bool is_starved() const { return narrowness_.is_proven(); }
  [[nodiscard]] bool is_closed() const { return phase_ == TW_SPECTATOR_CLOSED; }

  [[nodiscard]] auto& understanding() { return understanding_; }
  [[nodiscard]] const auto& understanding() const { return understanding_; }

  bool poll(tw_event& event) { return events_.poll(views_, event); }
  [[nodiscard]] std::optional<tw_screen> screen(Instant now);
  [[nodiscard]] tw_spectator_status status() const;

 private:
  void connect(const Scout::Answer& answer, Instant now);
  void leave_relay(Instant now);
  [[nodiscard]] bool wants_relay(Instant now) const;
  void send_watch(Instant now);
  /// Scenes are large, so the relay may have missed or forgotten that wish.
  void wish_again(Instant now);
  void learn_relays(std::span<const down::SeatAddress> offered);
  void learn_sources(std::vector<RelayId> named);
  void take_programme(down::Programme& programme, Instant arrived);
  void take_scene(const down::Scene& scene, Instant arrived);
  void close(tw_close_cause cause, Instant now);

  Ticket ticket_;
  Understanding understanding_{ticket_.build};
  LinkContext context_;
  Scout scout_;
  std::size_t ticket_relays_;  ///< So many of `ticket_.relays` came with it.
  std::size_t relays_learned_ = 0;
  std::optional<Link> link_;
  std::size_t relay_ = 0;  ///< Of the link, or of the last one.
  std::uint32_t links_made_ = 0;
  std::uint32_t relay_changes_ = 0;
  std::optional<std::uint64_t> challenge_;

  Instant updated_at_ = kNever;
  // These count from when a datagram was read, since in a slow loop nothing could be asked any sooner.
  Instant heard_at_ = kLongAgo;  ///< On the link, or else when its first answer is due.
  Instant useful_at_ =
      kNever;  ///< When the link's relay last had a hold of the match, or could first have said so.
  Instant alive_at_ = kNever;  ///< When any relay had.
  Instant watch_at_ = kLongAgo;
  Instant watched_at_ = kLongAgo;
  Instant greet_at_ = kLongAgo;
  std::uint64_t bytes_received_ = 0;
  Narrowness narrowness_;
  Instant shown_at_ = kNever;  ///< When the newest state came, or else the first Watch left.

  tw_spectator_phase phase_ = TW_SPECTATOR_SEEKING;
  std::uint32_t wait_ms_ = 0;
  std::optional<down::Programme> live_;  ///< The first that gave the game's figures.
  FrameNumber held_;
  MatchEvents match_events_{Tick{}};
  unsigned wishes_ = 0;  ///< So many of the next Watches go with a wish for EventRuns.
  Instant wished_at_ = kLongAgo;
  bool has_final_ = false;
  std::optional<EventNumber> event_count_;
  down::Closed ending_;
  Views views_{TickRate(TW_TICK_RATE_MIN), 0};  ///< Made anew with `live_`.
  EventQueue events_{TW_EVENT_CONFIRMED};
};

}  // namespace tw::client
