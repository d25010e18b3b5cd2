// What the XDP program and the process that loads it agree on.
#pragma once

#include <linux/types.h>

#define TW_DIVERT_SHARDS_MAX 64
#define TW_DIVERT_ADDRESSES_MAX 8

/// The addresses whose datagrams are the relay's, in network order.
struct tw_addresses {
  __u32 ipv4_count;
  __u32 ipv6_count;
  __u32 ipv4[TW_DIVERT_ADDRESSES_MAX];
  __u32 ipv6[TW_DIVERT_ADDRESSES_MAX][4];
};

/// Longer packets are left to the kernel.
#define TW_PACKET_BYTES_MAX 1514

/// A record in a shard's receive ring is a packet with this in place of its MAC addresses.
struct __attribute__((packed)) tw_arrival {
  __s64 boot_time_ns;
  __u32 packet_bytes;
};

/// A turn's frames, on a full shard.
#define TW_BERTHS 1024
/// A player's datagram can grow to this within the headroom that most drivers leave.
#define TW_BERTH_BYTES 296

/// What a berth has in place of the time at which its packet left.
#define TW_BERTH_WAITING 0
#define TW_BERTH_REFUSED (-1)

/// Where an outgoing packet waits for an incoming one, whose buffer it takes.
struct tw_berth {
  __s64 left_ns;
  __s64 not_after_ns;
  __u64 bytes;
  __u8 packet[TW_BERTH_BYTES];
};

/// One shard's berths. They are numbered for ever, and used in order.
struct tw_exchange {
  __u64 posted;           ///< The process moves it on, past berths that it has filled.
  __u64 claimed;          ///< Whoever will send a berth's packet moves it on, by compare-and-swap.
  __u64 overflowed;       ///< Packets for which the receive ring had no room.
  __u64 ring_flags;       ///< Whether a record wakes those who poll the ring.
  __s64 clock_offset_ns;  ///< What a time namespace adds to the machine's clock, which the program reads.
  __u64 above_driver;     ///< Packets may then be runs of datagrams.
  __u64 only_kind;        ///< Unless it is 0, only datagrams with this first byte are diverted.
  __u64 to_the_cache_line;
  struct tw_berth berths[TW_BERTHS];
};
