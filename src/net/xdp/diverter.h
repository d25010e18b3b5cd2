#pragma once

#include "net/xdp/bpf_object.h"
#include "net/xdp/divert.h"
#include "net/xdp/interface.h"
#include "net/xdp/mapping.h"

namespace tw::net {

/// The XDP program. Only this process's descriptor holds it on its interface, so however the process ends,
/// the kernel takes it off. Every call throws std::system_error.
class Diverter {
 public:
  Diverter(std::uint16_t first_port, unsigned shards);

  /// It diverts datagrams for the first TW_DIVERT_ADDRESSES_MAX of each family. Safe from any thread.
  void set_addresses(std::span<const Address> addresses);
  void add_ring(std::uint32_t shard, int ring);
  tw_exchange& frame_exchange(std::uint32_t shard) { return exchanges_[shard]; }

  /// Has the kernel run the program on a packet, as if it had arrived.
  void feed(ByteView packet);

  /// In the driver, and returns true; or if the driver refuses, just above it. It never replaces another.
  bool attach(const Interface& interface);

 private:
  [[nodiscard]] int map(const char* name) const;
  [[nodiscard]] int program() const;

  unsigned shards_;
  BpfObject object_;
  Mapping<tw_exchange> exchanges_;
  Descriptor link_;
};

}  // namespace tw::net
