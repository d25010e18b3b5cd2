#pragma once

#include <memory>
#include <utility>

#include "base/address.h"
#include "lab/bots/uplink_tap.h"
#include "lab/report/session.h"
#include "lab/scenario/lineup.h"
#include "lab/shaping/dice.h"

namespace tw::lab {

/// A player, on the public client library. It does no I/O: datagrams and time go in, and datagrams come out.
class Bot {
 public:
  /// The inputs in a datagram. `authority`, if any, led the bot's newest frame and is its way in.
  struct Cargo {
    RelayId authority = kNoRelay;
    UplinkTap::Run inputs;
  };

  class Network {
   public:
    virtual ~Network() = default;
    virtual void send(std::size_t via, const Address& to, ByteView datagram, std::optional<Cargo> cargo) = 0;
    /// The bot has restarted: what it sends from now on comes from a new address.
    virtual void move() = 0;
    /// If not, no datagram comes with its Cargo.
    [[nodiscard]] virtual bool wants_cargo() const = 0;
    /// Called between the steps of a tick, so that another bot's memory can be fetched a little at a time.
    virtual void between_steps() = 0;
  };

  static constexpr std::uint32_t kPrefetchStages = TW_PREFETCH_STAGES + 1;
  /// How much of its end a tick seldom touches: nearly all of a game's memory for it, and what follows.
  static constexpr std::size_t kColdBytes = TW_BOT_MEMORY_BYTES + 32;

  /// `game` and `network` outlive it. Throws std::runtime_error if the client refuses the ticket.
  Bot(const Entrant& entrant, std::string ticket, const tw_game& game, Network& network, Instant now);
  Bot(const Bot&) = delete;
  Bot& operator=(const Bot&) = delete;

  /// Nothing but receive() needs it to act() sooner than this.
  [[nodiscard]] Instant next_act() const;
  void act(Instant now);
  /// The datagram left its relay at `sent`, and came out of the bot's link at `arrived`. The diary goes by
  /// those times, so a lab that is slow to hand it over makes no relay look slow.
  void receive(Instant sent, Instant arrived, ByteView datagram);

  /// Counts what a relay sent to it, whatever its link then does.
  void count_down(Instant now, std::size_t bytes) {
    traffic_at(now).down_bytes += static_cast<std::uint32_t>(bytes);
  }
  /// A datagram of the current session was handed to a relay, at some time in `during`.
  void delivered(Interval during, const history::Delivered& delivery);
  void note_lapse(Interval lapse);
  /// Whether a wait of a second for a verdict has ended since the last call.
  bool take_long_wait() { return std::exchange(waited_long_, false); }
  void restart_by(Instant at) { restart_at_ = std::min(restart_at_, at); }
  void stop(Instant now);
  /// As tw_client_prefetch, with one more stage.
  void prefetch(std::uint32_t stage) const;

  [[nodiscard]] const PlayerKind& kind() const { return kind_; }
  [[nodiscard]] bool saw_the_end() const { return saw_the_end_; }
  [[nodiscard]] bool stopped() const { return client_ == nullptr; }
  /// Once it has stopped.
  std::vector<Session> take_sessions();

 private:
  struct CloseClient {
    void operator()(tw_client* client) const { tw_client_close(client); }
  };

  void open(Instant now);
  void restart(Instant now);
  void end_play(Instant now, bool cut_short);
  void poll(Instant now, Duration age);
  void submit(Instant now, Tick stamp);
  /// For the ticks that its lag switch has held for long enough.
  void submit_withheld(Instant now);
  [[nodiscard]] Instant release_time(Instant now) const;
  void command(Instant now);
  InputBytes choose_input(Instant now, Tick stamp);
  void send(std::uint32_t via, const tw_address& to, ByteView datagram);
  Session::Traffic& traffic_at(Instant now);

  /// The bot's own clock, which drifts.
  [[nodiscard]] std::int64_t local_ns(Instant at) const;

  const PlayerKind& kind_;
  const tw_game& game_;
  Network& network_;
  std::unique_ptr<tw_client, CloseClient> client_;
  Session session_;
  Dice dice_;
  std::uint64_t seed_;
  PlayerIndex player_ = 0;
  Instant born_;
  double clock_rate_;
  Instant now_;  ///< For the transport's callback.
  Instant judged_at_ = kNever;
  Instant restart_at_ = kNever;
  Instant leave_at_ = kNever;
  Instant deaf_at_ = kNever;
  Instant command_at_ = kNever;
  std::vector<std::pair<Instant, Tick>> withheld_;  ///< Until when, in order.
  std::optional<UplinkTap> tap_;                    ///< Of the present client, if the network wants cargo.
  RelayId authority_ = kNoRelay;                    ///< As in Cargo.
  bool waited_long_ = false;
  bool joined_ = false;
  bool silent_ = false;
  bool saw_the_end_ = false;
  alignas(8) std::array<std::uint8_t, TW_BOT_MEMORY_BYTES> memory_{};
  std::string ticket_;
  std::vector<Session> earlier_sessions_;
};

}  // namespace tw::lab
