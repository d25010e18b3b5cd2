// What the bots' socket filter and the lab agree on.
#pragma once

#include "net/xdp/divert.h"

/// Starts each record in the ring, and the UDP payload follows. Addresses are in network order.
struct __attribute__((packed)) tw_intake {
  struct tw_arrival arrival;
  __u32 from_ip;
  __u32 to_ip;
  __u16 from_port;
};
