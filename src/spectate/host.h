// What the work for spectators needs from the shard that it runs in.
#pragma once

#include "group/log.h"
#include "mesh/mesh.h"
#include "spectate/letters.h"

namespace tw::spectate {

/// What a seat holds that is committed, whether or not it leads.
struct SeatView {
  const MatchSpec& spec;
  const Replica& replica;
  LogIndex replayed;  ///< The last record in `replica`.
  const Log& log;
  bool adrift = false;  ///< It is out of touch with its group, so the match may be going on without it.
};

class Host {
 public:
  virtual ~Host() = default;

  virtual Instant now() = 0;
  /// Sends what the outlet holds.
  virtual void flush() = 0;
  /// It leaves with the shard's next beat, among the players' traffic.
  virtual void send(Peer to, ByteView letter) = 0;
  /// Whether the trunk and the link have room for so much that can wait.
  [[nodiscard]] virtual bool admits(Peer to, std::size_t bytes) = 0;
  /// The same, for one of the chunks that a fetch names.
  [[nodiscard]] virtual bool admits_chunk(Peer to) = 0;
  virtual GameHost& game_host() = 0;
  /// Asks the homes where a match is, or how it ended.
  virtual void seek(const MatchId& match) = 0;

  /// This need not be the shard of a match's lane: a ticket from before a change of threads names another.
  [[nodiscard]] virtual Peer self() const = 0;
  [[nodiscard]] virtual Peer shard_for(RelayId relay, const MatchId& match) const = 0;
  [[nodiscard]] virtual const MeshView& view() const = 0;
  [[nodiscard]] virtual bool draining() const = 0;
  [[nodiscard]] virtual std::shared_ptr<const Game> game(const GameVersion& version) const = 0;
  [[nodiscard]] virtual std::optional<SeatView> seat(const MatchId& match) = 0;
};

}  // namespace tw::spectate
