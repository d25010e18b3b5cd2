// The back end that goes round the kernel's network stack: AF_XDP.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/port.h"

namespace tw::net {

struct XdpPorts {
  std::vector<std::unique_ptr<Port>> ports;
  bool zero_copy = false;
};

/// Opens `count` ports from `first` up, port `n` on queue `n` of the interface. Each also has an ordinary
/// socket for whatever the fast path does not cover, so it reaches all that a socket port would.
/// Throws std::runtime_error with the reason, and then leaves nothing attached.
XdpPorts open_xdp_ports(const std::string& interface, const Address& first, unsigned count);

}  // namespace tw::net
