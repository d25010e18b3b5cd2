// One connection's life, from joining to closing. api.cpp gives it its C face.
#pragma once

#include <memory>
#include <optional>

#include "client/commands.h"
#include "client/paths.h"
#include "client/play.h"
#include "client/prediction.h"
#include "client/reports.h"
#include "client/understanding.h"
#include "client/uplink.h"

namespace tw::client {

class Client {
 public:
  Client(Ticket ticket, const tw_transport& transport, const Secret& seed, const tw_client_options& options);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  void update(Instant now);
  /// Decrypts in place.
  void receive(ByteSpan datagram, Instant arrived);
  [[nodiscard]] Instant next_call() const;
  void leave();
  void set_interface_count(std::uint32_t count) { paths_.set_interface_count(count); }
  [[nodiscard]] bool is_lost() const { return paths_.is_searching(); }
  [[nodiscard]] bool is_closed() const { return phase_ == Phase::kClosed; }

  /// As tw_client_prefetch.
  void prefetch(std::uint32_t stage) const;

  std::optional<Tick> take_tick(Instant now);
  tw_submit_status submit(const Input& input, Instant now, InputSeq& seq);
  tw_submit_status command(ByteView bytes, CommandNumber& number);

  void set_frame_rate(std::uint32_t frames_per_s);

  void use_world(const LocalGame& game) { prediction_ = std::make_unique<Prediction>(game, ticket_); }
  void set_input_delay(std::uint32_t ticks) {
    input_delay_ = std::min<std::uint32_t>(ticks, TW_INPUT_DELAY_MAX);
  }
  std::optional<tw_world> world(Instant now);

  [[nodiscard]] const Ticket& ticket() const { return ticket_; }
  [[nodiscard]] auto& understanding() { return understanding_; }
  [[nodiscard]] const auto& understanding() const { return understanding_; }
  [[nodiscard]] Play& play() { return play_; }
  [[nodiscard]] tw_client_stats stats() const;

 private:
  enum class Phase : std::uint8_t {
    kJoining,
    kPlaying,
    kFinishing,  ///< The game has left, and what is open gets a moment for its verdicts.
    kLeaving,
    kWithdrawing,  ///< The game has left while a Join was unanswered, which the match may have taken.
    kClosed
  };

  [[nodiscard]] bool is_exchanging() const {
    return phase_ == Phase::kPlaying || phase_ == Phase::kFinishing;
  }
  bool dispatch(ByteSpan datagram, Instant arrived);
  void take_frame(down::Frame& frame, Path& path, Instant arrived);
  void take_events(down::Events& events, const Path& path, Instant arrived);
  void take_hold(const down::Hold& hold, Path& path, Instant arrived);
  void take_standing(const down::Standing& standing, Path& path, Instant arrived);
  void take_closed(down::Closed& closed, Instant arrived);

  void forgive_pause(Instant now);
  void advance_phase(Instant now);
  void send_leaves(Phase phase);
  /// Sends a Join or a Leave, if it is time to.
  void request(Instant now);
  [[nodiscard]] std::optional<tw_close_cause> cause_to_close(Instant now) const;
  [[nodiscard]] std::optional<tw_close_cause> cause_once_saved(Instant now) const;
  [[nodiscard]] bool was_replaced() const;
  [[nodiscard]] bool awaits_verdicts() const;
  void close(tw_close_cause cause, Instant now);

  Phase phase_ = Phase::kJoining;
  Instant updated_at_ = kNever;
  Instant read_at_ = kLongAgo;     ///< Whatever arrived before this has been taken.
  Instant alive_at_ = kNever;      ///< When an authority was last heard, or the wait for one began.
  Instant located_at_ = kLongAgo;  ///< When some relay last claimed to know where the match is.
  /// The last echo, or part of a view. Only an authority sends those, so it still had the final state to
  /// give.
  Instant served_at_ = kLongAgo;
  Instant phase_ends_at_ = kNever;
  Instant request_at_ = kLongAgo;
  unsigned requests_ = 0;
  bool has_asked_ = false;        ///< A request has been sent.
  std::uint32_t generation_ = 0;  ///< Ours once joined; until then, the one to replace.
  std::uint64_t bytes_received_ = 0;
  std::uint64_t datagrams_received_ = 0;
  std::uint64_t datagrams_dropped_ = 0;

  /// A relay's word that the match is no more. Only a saved result is beyond doubt.
  std::optional<down::Closed> ending_;
  Instant ending_at_ = kNever;
  std::optional<down::Reckoning> reckoning_;
  std::optional<std::uint8_t> end_mark_link_;  ///< The tag of the link that owes its acknowledgement.
  unsigned times_told_saved_ = 0;
  std::uint32_t input_delay_ = 0;
  std::unique_ptr<Prediction> prediction_;  ///< Null unless the game has asked for the whole world.

  Ticket ticket_;
  Understanding understanding_{ticket_.build};
  LinkContext context_;
  Paths paths_;
  Commands commands_;
  Reports reports_;
  Uplink uplink_;
  Play play_;  ///< Last, for prefetch().
};

}  // namespace tw::client
