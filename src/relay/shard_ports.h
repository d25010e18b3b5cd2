#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/port.h"
#include "relay/relay.h"

namespace tw {

inline constexpr std::string_view kRawSends = "raw-sends";

struct ShardPorts {
  std::vector<std::unique_ptr<net::Port>> ports;
  std::string back_end;
  std::string refusal;  ///< Why AF_XDP could not be had.
};

/// Opens a port for each thread. A relay that is refused AF_XDP receives by
/// sockets: it measures its own load, so it only offers the mesh less room.
ShardPorts open_shard_ports(const RelayProcess::Settings& settings, const Relay& self);

}  // namespace tw
