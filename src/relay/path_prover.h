#pragma once

#include <memory>

#include "mesh/mesh.h"
#include "net/port.h"
#include "protocol/link.h"
#include "relay/path_proof.h"
#include "shard/shard.h"

namespace tw {

/// Keeps testing one shard's fast path against a few peers, and lets it carry traffic only while that works.
/// The tests are the pings with which players time a site, so any release answers them.
class PathProver {
 public:
  /// `port` has a fast path. Throws std::system_error.
  PathProver(net::Port& port, PortIndex index);

  void use(const MeshView& view);
  /// Takes a datagram from the shard's port, if it is an answer.
  bool take(const net::Datagram& datagram) {
    return static_cast<DatagramType>(datagram.bytes[0]) == DatagramType::kWelcome && hear(datagram);
  }
  /// After each turn.
  void run(const Shard& shard, Instant heard_until);

  [[nodiscard]] const PathProof& proof() const { return proof_; }

 private:
  struct Ping {
    Hello hello;
    Secret key{};
    Bytes datagram;
  };

  bool hear(const net::Datagram& datagram);

  net::FastPath& path_;
  PortIndex index_;
  std::unique_ptr<net::Port> witness_;
  std::optional<Secret> secret_;
  std::array<Ping, PathProof::kWays> pings_;
  PathProof proof_;
  Instant next_round_ = kLongAgo;
  /// The path's totals at the last round.
  std::uint64_t diverted_ = 0;
  std::uint64_t overflowed_ = 0;
};

}  // namespace tw
