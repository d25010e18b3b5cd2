// The back end that needs only CAP_NET_RAW: it receives by a socket, and sends ready-made packets.
// See journal/raw-sends.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/port.h"

namespace tw::net {

/// Whether the kernel tracks connections in this thread's network namespace, or will not say. It may then
/// rewrite some players' addresses, which a ready-made reply would not undo, so such ports send none.
bool tracks_connections();

/// Opens `count` ports from `first` up, each with a FastPath to be proved. Datagrams whose first byte is
/// `socket_kind` always leave by the socket. Throws std::runtime_error with the reason.
std::vector<std::unique_ptr<Port>> open_raw_ports(const std::string& interface, const Address& first,
                                                  unsigned count, std::uint8_t socket_kind);

}  // namespace tw::net
