#pragma once

#include <memory>

#include "net/port.h"

namespace tw::net {

/// One port made of two. Datagrams whose first byte is `inner_kind` use `inner` alone, both ways, and all
/// others use `outer` alone. One that arrives at the wrong port is dropped, and counted as malformed.
std::unique_ptr<Port> join_ports(std::unique_ptr<Port> outer, std::unique_ptr<Port> inner,
                                 std::uint8_t inner_kind);

}  // namespace tw::net
