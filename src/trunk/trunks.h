// One port's encrypted, batched, unreliable channels to the ports of other relays.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/outlet.h"
#include "base/traffic.h"
#include "crypto/cipher.h"
#include "mesh/mesh.h"

namespace tw {

struct Peer {
  RelayId relay{};
  PortIndex port = 0;

  auto operator<=>(const Peer&) const = default;
};

/// What a sender has measured of one trunk. All zero until its peer has confirmed something.
struct TrunkFigures {
  Duration round_trip{};  ///< With no queue on the way.
  Duration queueing{};    ///< What queues add to that now, both ways together.
  double loss = 0;        ///< The share of recent datagrams that never arrived.
};

/// Messages for one peer share datagrams, and one too large for a datagram spans several. A message
/// arrives whole or not at all, and perhaps out of order. Duplicates are dropped, but one that was
/// recorded can arrive again after either end has restarted, so each must be harmless when it is late.
///
/// There is no handshake. Each channel's key comes from the mesh secret, both its ends and a random
/// number that the sender draws when it opens the channel, so a restart never repeats a key and nonce.
class Trunks {
 public:
  static constexpr std::size_t kMessageBytesMax = 64 * 1024;

  struct Delivery {
    Peer from;
    std::span<const ByteView> messages;  ///< Good until the next receive().
  };

  Trunks(std::shared_ptr<const Mesh> mesh, Peer self, const Secret& seed, Outlet& outlet);
  ~Trunks();

  /// Forgets the relays that are no longer in it.
  void set_mesh(std::shared_ptr<const Mesh> mesh);

  /// Whether the trunk has room for this class now. Ask only with something to send.
  [[nodiscard]] bool admits(Peer to, Traffic traffic);
  /// Queues a message for the next flush, admitted or not. One for a relay that is not in the mesh is
  /// dropped.
  void send(Peer to, ByteView message);
  /// Hands what is queued to the outlet.
  void flush(Instant now);

  /// Decrypts in place. Nothing if the datagram is malformed, forged or a duplicate.
  std::optional<Delivery> receive(ByteSpan datagram, Instant arrival);

  [[nodiscard]] TrunkFigures figures(Peer to) const;
  /// UDP payload.
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Outbound;
  struct Inbound;

  Outbound* outbound(Peer to);
  void emit(Outbound& channel);
  Inbound* known_run(Peer from, std::uint64_t run);
  bool unpack(Inbound& channel, ByteView payload);

  std::shared_ptr<const Mesh> mesh_;
  Peer self_;
  Random random_;
  Outlet& outlet_;
  std::unordered_map<std::uint32_t, std::unique_ptr<Outbound>> outbound_;
  /// For each peer, the channels of its last few runs, the newest first.
  std::unordered_map<std::uint32_t, std::vector<std::unique_ptr<Inbound>>> inbound_;
  std::vector<Outbound*> waiting_;
  std::vector<ByteView> delivered_;
  Bytes header_;
  Instant now_ = kLongAgo;  ///< As of the last flush.
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace tw
