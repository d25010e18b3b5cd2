#pragma once

#include "net/descriptor.h"
#include "net/xdp/bpf_object.h"
#include "net/xdp/interface.h"

namespace tw::net {

/// The XDP program, attached. Only this process's descriptor holds it there, so however the process ends,
/// the kernel takes it off.
class Diverter {
 public:
  /// Throws std::system_error. It never replaces another program.
  Diverter(const Interface& interface, std::uint16_t first_port);

  void add_socket(std::uint32_t queue, int socket);

 private:
  BpfObject object_;
  Descriptor link_;
};

}  // namespace tw::net
