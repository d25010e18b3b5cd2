#pragma once

#include "trunk/trunks.h"

namespace tw {

/// Holds the mesh's secret, and so can read and write as one port of any relay.
class TrunkTap : private Outlet {
 public:
  TrunkTap(const std::shared_ptr<const Mesh>& mesh, Peer as) : trunks_(mesh, as, Secret{0xff}, *this) {}

  /// Good until the next call, and for as long as `datagram` is.
  std::span<const ByteView> read(Bytes& datagram) {
    const std::optional<Trunks::Delivery> delivery = trunks_.receive(datagram, {});
    return delivery ? delivery->messages : std::span<const ByteView>{};
  }

  /// The datagrams that carry the message.
  std::vector<Bytes> write(Peer to, ByteView message) {
    if (!message.empty()) trunks_.send(to, message);
    trunks_.flush({});
    return std::exchange(written_, {});
  }

 private:
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return written_.emplace_back(size);
  }

  Trunks trunks_;
  std::vector<Bytes> written_;
};

}  // namespace tw
