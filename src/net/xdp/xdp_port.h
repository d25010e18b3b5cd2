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

/// Each kind is a datagram's first byte.
struct XdpOptions {
  std::uint8_t watched_kind = 0;  ///< These ought to come by the fast path: see PortCounters::bypassed.
  /// Unless it is 0, each port has a FastPath to be proved, and this is the kind of the tests' answers. Such
  /// ports always copy: zero-copy changes how the card receives for sockets too, so there would be no way
  /// back.
  std::uint8_t answer_kind = 0;
};

/// Opens `count` ports from `first` up, and shows that a packet for each reaches it. Each also has an
/// ordinary socket for whatever the fast path does not cover, so it reaches all that a socket port would.
/// Throws std::runtime_error with the reason, and then leaves nothing attached.
XdpPorts open_xdp_ports(const std::string& interface, const Address& first, unsigned count,
                        const XdpOptions& options = {});

}  // namespace tw::net
