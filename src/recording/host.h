#pragma once

#include <span>

#include "base/time.h"
#include "mesh/mesh.h"
#include "recording/messages.h"
#include "recording/requests.h"

namespace tw::recording {

/// What recording needs from the control plane. No call may block, or call back into it.
class Host {
 public:
  virtual ~Host() = default;

  [[nodiscard]] virtual RelayId self() const = 0;
  [[nodiscard]] virtual Instant now() const = 0;
  [[nodiscard]] virtual const Mesh& mesh() const = 0;
  /// No relay was last seen with other homes, and so perhaps with relays that our mesh file lacks.
  [[nodiscard]] virtual bool knows_every_relay() const = 0;
  /// In order of rank, each on a different site.
  [[nodiscard]] virtual std::span<const RelayId> homes(const MatchId& match) const = 0;
  /// Other relays, on sites of their own, if too few of the homes stay to hold a piece twice.
  [[nodiscard]] virtual std::vector<RelayId> stand_ins(const MatchId& match) const = 0;
  /// Every relay with a disk that is no home of the match, in an order on which all agree.
  [[nodiscard]] virtual std::vector<RelayId> others(const MatchId& match) const = 0;
  /// Their copies count as two.
  [[nodiscard]] virtual bool are_apart(RelayId a, RelayId b) const = 0;
  [[nodiscard]] virtual bool is_lost(RelayId relay) const = 0;
  /// It is up, and not draining.
  [[nodiscard]] virtual bool stays(RelayId relay) const = 0;
  /// It is draining, or was when it was last heard. Or no relay has been heard since our start.
  [[nodiscard]] virtual bool is_leaving(RelayId relay) const = 0;
  /// Its disk fails, hangs or is full, as it last said.
  [[nodiscard]] virtual bool is_failing(RelayId relay) const = 0;
  /// How long to wait for an answer that needs no disk.
  [[nodiscard]] virtual Duration patience_with(RelayId relay) const = 0;
  virtual Question new_question() = 0;

  /// To any relay, this one too.
  virtual void send(RelayId to, Message message) = 0;
  virtual void start_task(Task task) = 0;
  virtual void reply(std::uint64_t request, Reply reply) = 0;

  /// On how many sites each piece should be.
  [[nodiscard]] std::size_t copies_wanted(const MatchId& match) const {
    return std::min<std::size_t>(2, homes(match).size());
  }
};

}  // namespace tw::recording
