#pragma once

#include "net/descriptor.h"
#include "net/xdp/bpf_object.h"
#include "net/xdp/divert.h"
#include "net/xdp/interface.h"

namespace tw::net {

/// The XDP program, attached. Only this process's descriptor holds it there, so however the process ends,
/// the kernel takes it off.
class Diverter {
 public:
  /// Throws std::system_error. It never replaces another program.
  Diverter(const Interface& interface, std::uint16_t first_port, unsigned queues);

  void add_socket(std::uint32_t queue, int socket);
  /// On a kernel that is too old, nothing ever leaves from it.
  tw_quay& quay(std::uint32_t queue) { return quays_[queue]; }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(tw_quay* quays) const;
  };

  const char* program_;
  BpfObject object_;
  std::unique_ptr<tw_quay[], Unmap> quays_;
  Descriptor link_;
};

}  // namespace tw::net
