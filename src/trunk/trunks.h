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
#include "trunk/flow.h"

namespace tw {

/// Messages for one peer share datagrams, and one too large for a datagram spans several. A message
/// arrives whole or not at all, and perhaps out of order. Duplicates are dropped, but one that was
/// recorded can arrive again after either end has restarted, so each must be harmless when it is late.
///
/// There is no handshake. Each channel's key comes from the mesh secret, both its ends and a random
/// number that the sender draws when it opens the channel, so a restart never repeats a key and nonce.
///
/// Between shards, a datagram asks for a receipt every 10 ms, and the receipt rides on one that goes back.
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
  /// Queues a message for the next flush. It is dropped if it cannot leave by `not_after`. One for a relay
  /// that is not in the mesh is dropped.
  void send(Peer to, ByteView message, Instant not_after = kNever);
  /// Hands what is queued to the outlet.
  void flush(Instant now);
  [[nodiscard]] Instant flushed_at() const { return now_; }
  /// Until then another flush would be one too many.
  [[nodiscard]] Instant rested_at() const { return rested_at_; }

  /// Decrypts in place. Nothing if the datagram is malformed, forged or a duplicate.
  std::optional<Delivery> receive(ByteSpan datagram, Instant arrival);

  [[nodiscard]] TrunkFigures figures(Peer to) const;

  /// What the trunks that have lately been confirmed have in common.
  struct Testimony {
    Evidence evidence;
    bool of_several_relays = false;
  };
  /// Once each review of the link. Nothing if no trunk has been.
  [[nodiscard]] std::optional<Testimony> testify(Instant now);
  /// Sends about so many bytes that mean nothing, spread over the trunks that last testified and have no
  /// queue.
  void pad(std::size_t bytes);

  /// UDP payload.
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }
  [[nodiscard]] std::uint64_t datagrams_sent() const { return datagrams_sent_; }

 private:
  struct Outbound;
  struct Inbound;
  struct Header;
  /// The messages for one datagram.
  struct Batch {
    Bytes payload;
    Instant not_after = kNever;
  };
  struct Flags {
    bool asks = false;     ///< For a receipt.
    bool answers = false;  ///< The payload starts with one.
    bool padding = false;  ///< The rest of the payload means nothing.
  };

  Outbound* outbound(Peer to);
  void emit(Outbound& channel, Batch& batch, Flags flags);
  void emit_last(Outbound& channel);
  void list(Outbound& channel);
  Inbound* known_run(Peer from, std::uint64_t run);
  bool unpack(Inbound& channel, ByteView payload);

  std::shared_ptr<const Mesh> mesh_;
  Peer self_;
  Random random_;
  Outlet& outlet_;
  std::unordered_map<std::uint32_t, std::unique_ptr<Outbound>> outbound_;
  /// For each peer, the channels of its last few runs, the newest first.
  std::unordered_map<std::uint32_t, std::vector<std::unique_ptr<Inbound>>> inbound_;
  std::vector<Outbound*> waiting_;  ///< Those with a message queued, or a receipt owed.
  std::vector<Outbound*> witnesses_;
  std::vector<Evidence> testimonies_;
  std::size_t padded_ = 0;
  std::vector<ByteView> delivered_;
  Batch padding_;
  Bytes header_;
  Instant now_ = kLongAgo;  ///< As of the last flush.
  Instant rested_at_ = kLongAgo;
  Instant strained_until_ = kLongAgo;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t datagrams_sent_ = 0;
};

}  // namespace tw
