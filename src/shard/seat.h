// One replica of one match: its part in the group, its committed state, and its office if it has one.
#pragma once

#include <memory>
#include <vector>

#include "recording/tape.h"
#include "shard/authority.h"
#include "spectate/venue.h"

namespace tw {

class Seat final : private Courier {
 public:
  /// A seat that waits for its first snapshot.
  Seat(ShardContext& context, const MatchId& match, std::shared_ptr<const Game> game, SeatToken token,
       Instant now);

  /// Makes this the first authority of a new match.
  void found(MatchSpec spec, Bytes state, MatchClock clock, const Moment& moment);

  void receive(RelayId from, const seat::Message& message, Instant arrival, const Moment& moment);
  /// An authority acts on it, and a standby keeps any inputs in it.
  void receive(const Origin& origin, const up::Message& message);

  /// Does what is due.
  void run(const Moment& moment);
  /// When run() is next needed.
  [[nodiscard]] Instant next_run() const { return authority_ ? authority_->next_tick() : next_poll_; }

  /// A standby replays in batches, when its shard has nothing more urgent.
  [[nodiscard]] bool is_behind() const;
  /// Says whether there is more to replay.
  bool catch_up(std::int64_t records_max);

  /// The last call.
  void leave(Instant now);

  void wanted_again(Instant now) { group_.wanted_again(now); }

  /// Null unless it leads.
  [[nodiscard]] Authority* authority() { return authority_.get(); }
  [[nodiscard]] const Group& group() const { return group_; }
  [[nodiscard]] down::Route route(Instant now) const;
  [[nodiscard]] std::optional<spectate::SeatView> committed() const {
    if (!state_.seeded() || state_.broken()) return std::nullopt;
    return spectate::SeatView{charter_.spec, state_.replica(), state_.index(), group_.log()};
  }
  /// As far as this seat knows.
  [[nodiscard]] Pass pass(PlayerIndex player) const {
    const auto players = ledger().players();
    return player < players.size() ? players[player].pass : Pass{};
  }
  /// The share of the roster that has never joined, as far as this seat knows.
  [[nodiscard]] double unjoined_share();

  // seat_stay.cpp
  /// It has heard from no authority for so long that the homes may know more than it does.
  [[nodiscard]] bool adrift(Instant now) const;
  /// Its group may yet come together and need its vote. This does not ask whether the relay is draining: the
  /// control plane may judge a drain by a report that the shard made before it had read the order.
  [[nodiscard]] bool holds_up_drain(Instant now) const;
  /// It has no further use, and should be destroyed.
  [[nodiscard]] bool finished(Instant now) const;
  /// Its result is on this relay's disk and another site's, so a drain need not wait for the homes.
  void lodged() { lodged_ = true; }

  /// What its next tick or append will touch.
  void trace(Footprint& footprint);

  void set_linked_players(std::uint8_t count) { group_.condition.linked_players = count; }

 private:
  void send(SeatId to, Traffic traffic, const seat::Message& message) override;
  bool admits(RelayId to, Traffic traffic, std::size_t bytes) override;
  [[nodiscard]] Duration round_trip(RelayId relay) const override;

  [[nodiscard]] const Ledger& ledger() const {
    return authority_ ? authority_->ledger() : state_.replica().ledger;
  }
  /// How long it has gone without an authority, while its thread was running.
  [[nodiscard]] Duration silence(Instant now) const;
  /// Tells the control plane of a group that has fallen silent, and of a result that no homes take.
  void review_stay();
  [[nodiscard]] std::vector<RelayId> relays() const;
  void adopt(const Snapshot& snapshot);
  void start_tape();
  void trim_log();
  void follow_clock(Instant arrival);
  void poll(const Moment& moment);
  void take_office(const Moment& moment);
  void leave_office_if_deposed();

  ShardContext& context_;
  MatchId match_;
  Group group_;
  std::unique_ptr<Authority> authority_;   ///< While group_ has a leader.
  std::unique_ptr<recording::Tape> tape_;  ///< If the match is recorded.
  Instant now_;                            ///< As of the call in progress.
  Instant next_poll_;
  Instant next_review_ = kLongAgo;

  /// The authority's clock: exact if that was this seat, and otherwise late by the trunk's delay.
  MatchClock clock_;
  Epoch clock_epoch_;

  bool all_joined_ = false;  ///< Spares each report of load a trip to the ledger.
  bool orphaned_ = false;
  bool lodged_ = false;
  CommittedState state_;
  Instant concluded_at_ = kNever;  ///< When state_ was first seen to have an outcome.
  std::vector<KeptInputs> kept_;
  Charter charter_;
};

}  // namespace tw
