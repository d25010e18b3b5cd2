// An authority's checkpoints for the standbys that do not replay.
#pragma once

#include "match/referee.h"
#include "shard/context.h"
#include "shard/peers/checkpoint_messages.h"

namespace tw {

/// It keeps the state that it last sent to each, and sends the difference from that whenever one asks.
/// It lasts for one epoch.
class CheckpointSource {
 public:
  CheckpointSource(ShardContext& context, const MatchId& match, SeatToken self)
      : context_(context), match_(match), self_(self) {}

  void receive(SeatId from, const checkpoint::Ask& ask, Instant now);
  /// The referee's record has just been logged.
  void written(const Referee& referee, Epoch epoch, LogIndex index);

  /// A standby wants a checkpoint of that record, and its trunk has room.
  [[nodiscard]] bool owes_one() const;
  /// Makes it. It leaves at once, and is used once the record commits.
  void send_one(const Referee& referee);

  /// Nobody has asked for a long time.
  [[nodiscard]] bool is_unused() const { return standbys_.empty(); }

 private:
  struct Standby {
    SeatId id;
    Instant asked_at;
    bool wants_new = false;
    std::uint32_t primed_words = 0;
    checkpoint::Name name{};  ///< Of the last that was made for it.
    Bytes state{};            ///< As of that. Empty if the standby cannot build on it.
    Bytes frame{};            ///< And as it travels.
    BlobSender owed{};        ///< Nothing goes again unless it is asked for.
  };

  [[nodiscard]] bool is_owed_one(const Standby& standby) const;
  void send(Standby& standby);
  [[nodiscard]] bool trunk_admits(const Standby& standby) const;

  ShardContext& context_;
  MatchId match_;
  SeatToken self_;
  std::vector<Standby> standbys_;
  /// As of the last record, if a standby was waiting then. Inputs change it before the next, but not the
  /// sealed state.
  Bytes ledger_;
  Epoch epoch_;
  LogIndex index_;
};

}  // namespace tw
