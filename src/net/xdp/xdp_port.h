// The back end that goes round the kernel's network stack: AF_XDP.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/port.h"

namespace tw::net {

struct XdpPorts {
  std::vector<std::unique_ptr<Port>> ports;
  /// "xdp-zero-copy"; "xdp-copy"; or "xdp-generic", if the driver refused the program and it runs just above.
  std::string mode;
};

/// Opens `count` ports from `first` up, and shows that a packet for each reaches it. Each also has an
/// ordinary socket for whatever the fast path does not cover, so it reaches all that a socket port would.
/// Datagrams whose first byte is `watched_kind` ought to come by the fast path: see PortCounters::bypassed.
/// Throws std::runtime_error with the reason, and then leaves nothing attached.
XdpPorts open_xdp_ports(const std::string& interface, const Address& first, unsigned count,
                        std::uint8_t watched_kind = 0);

}  // namespace tw::net
