// Runs in the kernel on every packet that the interface receives. It diverts a plain UDP datagram for a
// shard's port, on that shard's queue, to its AF_XDP socket. All else goes on untouched: fragments, IP
// options, VLAN tags, and a shard's datagram on another queue, which its ordinary socket then receives.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "net/xdp/divert.h"

#define TW_FRAGMENT_BITS 0x3fff

const volatile struct tw_divert_target target;

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __uint(max_entries, TW_DIVERT_QUEUES_MAX);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

static const struct udphdr* udp_in_ipv4(const struct iphdr* ip, const void* end) {
  if ((const void*)(ip + 1) > end || !target.has_ipv4 || ip->daddr != target.ipv4) return 0;
  if (ip->version != 4 || ip->ihl != 5 || ip->protocol != IPPROTO_UDP) return 0;
  if (ip->frag_off & bpf_htons(TW_FRAGMENT_BITS)) return 0;
  return (const struct udphdr*)(ip + 1);
}

static const struct udphdr* udp_in_ipv6(const struct ipv6hdr* ip, const void* end) {
  if ((const void*)(ip + 1) > end || !target.has_ipv6) return 0;
  if (ip->version != 6 || ip->nexthdr != IPPROTO_UDP) return 0;
  for (int word = 0; word < 4; ++word) {
    if (ip->daddr.in6_u.u6_addr32[word] != target.ipv6[word]) return 0;
  }
  return (const struct udphdr*)(ip + 1);
}

SEC("xdp")
int tidewater(struct xdp_md* packet) {
  struct ethhdr* ethernet = (void*)(long)packet->data;
  const void* end = (void*)(long)packet->data_end;
  if ((void*)(ethernet + 1) > end) return XDP_PASS;

  const struct udphdr* udp = 0;
  if (ethernet->h_proto == bpf_htons(ETH_P_IP)) udp = udp_in_ipv4((void*)(ethernet + 1), end);
  if (ethernet->h_proto == bpf_htons(ETH_P_IPV6)) udp = udp_in_ipv6((void*)(ethernet + 1), end);
  if (!udp || (const void*)(udp + 1) > end) return XDP_PASS;

  const __u32 queue = packet->rx_queue_index;
  if (bpf_ntohs(udp->dest) != target.first_port + queue) return XDP_PASS;
  if (bpf_redirect_map(&sockets, queue, XDP_PASS) != XDP_REDIRECT) return XDP_PASS;

  // The arrival time replaces the MAC addresses, which nobody needs now. Not every driver has metadata.
  const __u64 arrival_ns = bpf_ktime_get_boot_ns();
  __builtin_memcpy(ethernet, &arrival_ns, sizeof arrival_ns);
  return XDP_REDIRECT;
}
