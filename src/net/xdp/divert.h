// What the XDP program and the process that loads it agree on.
#pragma once

#include <linux/types.h>

/// The datagrams that are the relay's. All in network order but the port.
struct tw_divert_target {
  __u32 ipv6[4];
  __u32 ipv4;
  __u16 first_port;  ///< That of the shard on queue 0. The shard on queue n has the port n above it.
  __u8 has_ipv4;
  __u8 has_ipv6;
};

#define TW_DIVERT_QUEUES_MAX 64
