// Turns one write to a tap device into many frames on a wire. The kernel copies the written frame for each
// entry of a device map. All entries name the wire, and fill their copy with an outbox's next packet.
#include <linux/bpf.h>
#include <linux/if_ether.h>

#include <bpf/bpf_helpers.h>

#include "lab/wire/burst.h"
#include "net/xdp/bound.bpf.h"
#include "net/xdp/divert.h"

/// The last entry gets the written frame itself, which has too little room for a relay's answer.
#define TW_COPIES(order)                   \
  struct {                                 \
    __uint(type, BPF_MAP_TYPE_DEVMAP);     \
    __uint(max_entries, 2 << (order));     \
    __uint(key_size, sizeof(__u32));       \
    __uint(value_size, 2 * sizeof(__u32)); \
  } copies_##order SEC(".maps")

TW_COPIES(0);
TW_COPIES(1);
TW_COPIES(2);
TW_COPIES(3);
TW_COPIES(4);

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, TW_DIVERT_SHARDS_MAX);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct tw_outbox));
} outboxes SEC(".maps");

SEC("xdp")
int copy(struct xdp_md* packet) {
  const struct tw_bell* bell = (void*)(long)packet->data;
  if ((const void*)(bell + 1) > (void*)(long)packet->data_end) return XDP_DROP;
  switch (bell->order) {
    case 0:
      return (int)bpf_redirect_map(&copies_0, 0, BPF_F_BROADCAST);
    case 1:
      return (int)bpf_redirect_map(&copies_1, 0, BPF_F_BROADCAST);
    case 2:
      return (int)bpf_redirect_map(&copies_2, 0, BPF_F_BROADCAST);
    case 3:
      return (int)bpf_redirect_map(&copies_3, 0, BPF_F_BROADCAST);
    default:
      return (int)bpf_redirect_map(&copies_4, 0, BPF_F_BROADCAST);
  }
}

SEC("xdp/devmap")
int fill(struct xdp_md* packet) {
  const struct tw_bell* bell = (void*)(long)packet->data;
  if ((const void*)(bell + 1) > (void*)(long)packet->data_end) return XDP_DROP;
  const __u32 number = bell->outbox;
  struct tw_outbox* outbox = bpf_map_lookup_elem(&outboxes, &number);
  if (!outbox) return XDP_DROP;
  __u64 at = outbox->next;
  if (at >= outbox->end) return XDP_DROP;
  TW_BOUND(at, 0, TW_OUTBOX_BYTES, return XDP_DROP);
  const __u8* entry = &outbox->bytes[at];
  __u64 bytes = *(const __u64*)entry;
  if (bpf_xdp_adjust_tail(packet, (int)(bytes - sizeof *bell)) != 0) return XDP_DROP;
  TW_BOUND(bytes, ETH_HLEN, TW_OUTBOX_PACKET_BYTES_MAX, return XDP_DROP);
  if (bpf_xdp_store_bytes(packet, 0, (void*)(entry + sizeof bytes), bytes) != 0) return XDP_DROP;
  outbox->next = at + sizeof bytes + (bytes + 7) / 8 * 8;
  return XDP_PASS;
}
