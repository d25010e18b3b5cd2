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

/// A turn's frames, on a full shard.
#define TW_BERTHS 512
/// The smallest packet can grow to this within the headroom that drivers leave.
#define TW_BERTH_OUT_BYTES 232
#define TW_BERTH_IN_BYTES 192

/// The process sets WAITING and may take it back. The program moves it on. Either does so atomically.
enum tw_berth_state { TW_BERTH_EMPTY, TW_BERTH_WAITING, TW_BERTH_BUSY, TW_BERTH_EXCHANGED };

/// Where an outgoing packet waits for an incoming one, whose buffer it takes and which it leaves here.
struct tw_berth {
  __u64 state;
  __s64 not_after_ns;
  __u32 out_bytes;
  __u32 in_bytes;
  __u8 out[TW_BERTH_OUT_BYTES];
  __u8 in[TW_BERTH_IN_BYTES];  ///< As an AF_XDP socket would get it.
};

/// One queue's berths, which are used in order.
struct tw_quay {
  __u32 next;  ///< The program's own.
  __u32 to_the_cache_line[15];
  struct tw_berth berths[TW_BERTHS];
};
