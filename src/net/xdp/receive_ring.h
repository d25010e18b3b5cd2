#pragma once

#include <vector>

#include "base/bytes.h"
#include "net/xdp/mapping.h"

namespace tw::net {

/// The packets that the XDP program has set aside for one shard, from all of an interface's queues. It is a
/// BPF ring buffer, which asks nothing of the driver.
class ReceiveRing {
 public:
  /// About a tenth of a second of a full shard's datagrams.
  static constexpr std::size_t kBytes = 4 << 20;
  static constexpr std::size_t kBatch = 64;

  struct Batch {
    std::span<const ByteSpan> packets;  ///< Each starts with a tw_arrival. Good until the next receive().
    bool more = false;                  ///< Others are waiting.
    bool emptied = false;               ///< Whatever comes next will be stamped after this call began.
  };

  /// `bytes` is a power of two. Throws std::system_error.
  explicit ReceiveRing(std::size_t bytes = kBytes);

  [[nodiscard]] int descriptor() const { return map_.get(); }
  Batch receive();

 private:
  std::size_t bytes_;
  Descriptor map_;
  Mapping<std::uint64_t> consumed_;
  Mapping<const std::uint64_t> produced_;
  Mapping<const std::uint8_t> records_;  ///< Twice over, so that none wraps.
  Bytes copies_;  ///< The ring cannot be written to, and datagrams are opened in place.
  std::vector<ByteSpan> packets_;
};

}  // namespace tw::net
