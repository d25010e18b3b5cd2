// How an XDP program fills a ReceiveRing.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>

#include <bpf/bpf_helpers.h>

#include "net/xdp/bound.bpf.h"
#include "net/xdp/divert.h"

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, TW_DIVERT_SHARDS_MAX);
  __type(key, __u32);
  __array(
      values, struct {
        __uint(type, BPF_MAP_TYPE_RINGBUF);
        __uint(max_entries, 1 << 16);  // Only a pattern: each ring has its own size.
      });
} rings SEC(".maps");

/// The verifier wants `room` to be a constant.
static __always_inline __s64 record_in(struct xdp_md* packet, __u64 bytes, void* ring, __u64 flags,
                                       __s64 clock_offset_ns, __u64 room) {
  TW_BOUND(bytes, ETH_HLEN, room, return 0);
  struct tw_arrival* arrival = bpf_ringbuf_reserve(ring, room, 0);
  if (!arrival) return 0;
  // Only now, so that a reader who finds the ring empty knows that no earlier time will show.
  const __s64 now_ns = bpf_ktime_get_boot_ns() + clock_offset_ns;
  bpf_xdp_load_bytes(packet, 0, arrival, bytes);
  *(__s64*)arrival = now_ns;
  ((__u32*)arrival)[2] = bytes;
  bpf_ringbuf_submit(arrival, flags);
  return now_ns;
}

/// Returns the time of arrival, or 0 if there is no room.
static __always_inline __s64 record(struct xdp_md* packet, __u64 bytes, void* ring, __u64 flags,
                                    __s64 clock_offset_ns) {
  // With the ring's own 8 bytes, each size is whole cache lines.
  return bytes <= 120   ? record_in(packet, bytes, ring, flags, clock_offset_ns, 120)
         : bytes <= 248 ? record_in(packet, bytes, ring, flags, clock_offset_ns, 248)
         : bytes <= 696 ? record_in(packet, bytes, ring, flags, clock_offset_ns, 696)
                        : record_in(packet, bytes, ring, flags, clock_offset_ns, 1528);
}
