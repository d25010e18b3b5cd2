// Runs on the bots' end of the wire. Each of their sockets has a UDP port, and this copies a datagram into
// the ring of the one that it is for. All else goes on to the kernel.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/udp.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "net/xdp/rings.bpf.h"

const volatile __u16 first_port;

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, TW_DIVERT_SHARDS_MAX);
  __type(key, __u32);
  __type(value, __u64);
} lost SEC(".maps");

SEC("xdp")
int bots_end(struct xdp_md* packet) {
  const struct ethhdr* ethernet = (void*)(long)packet->data;
  const struct iphdr* ip = (const void*)(ethernet + 1);
  const struct udphdr* udp = (const void*)(ip + 1);
  if ((const void*)(udp + 1) > (void*)(long)packet->data_end || ethernet->h_proto != bpf_htons(ETH_P_IP) ||
      ip->protocol != IPPROTO_UDP)
    return XDP_PASS;

  const __u32 socket = bpf_ntohs(udp->dest) - first_port;
  void* ring = bpf_map_lookup_elem(&rings, &socket);
  if (!ring) return XDP_PASS;
  if (record(packet, bpf_xdp_get_buff_len(packet), ring, BPF_RB_NO_WAKEUP, 0) != 0) return XDP_DROP;
  __u64* count = bpf_map_lookup_elem(&lost, &socket);
  if (count) __sync_fetch_and_add(count, 1);
  return XDP_DROP;
}
