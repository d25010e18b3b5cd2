// What the programs that make a burst and the process that rings for one agree on.
#pragma once

#include <linux/types.h>

/// A burst has 1, 3, 7, 15 or 31 packets, and then a frame that is dropped. The kernel sends frames in
/// sixteens, and wakes the far end only if something is left of the last lot.
#define TW_BURST_ORDERS 5
#define TW_OUTBOX_BYTES 16384
#define TW_OUTBOX_PACKET_BYTES_MAX 1280

/// What is written to the tap device, to have `(2 << order) - 1` packets sent from an outbox.
struct tw_bell {
  __u32 outbox;
  __u32 order;
  __u8 to_an_ethernet_header[8];
};

/// Packets end to end, each after its size as a __u64, and padded to a multiple of 8 bytes.
struct tw_outbox {
  __u64 next;  ///< The program moves it on, past each packet that it has sent.
  __u64 end;
  __u64 to_the_cache_line[6];
  __u8 bytes[TW_OUTBOX_BYTES + TW_OUTBOX_PACKET_BYTES_MAX + 64];
};
