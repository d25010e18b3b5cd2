#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/port.h"

namespace tw {

struct ShardPorts {
  std::vector<std::unique_ptr<net::Port>> ports;
  std::string back_end;
  std::string refusal;  ///< Why AF_XDP could not be had.
};

/// Opens `count` ports from `first` up. A relay that is refused AF_XDP runs on
/// sockets: it measures its own load, so it only offers the mesh less room.
ShardPorts open_shard_ports(const Address& first, unsigned count, const std::string& xdp_interface);

}  // namespace tw
