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

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);  // The loader makes it one for each queue.
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct tw_quay));
} quays SEC(".maps");

static __always_inline const struct udphdr* udp_in_ipv4(const struct iphdr* ip, const void* end) {
  if ((const void*)(ip + 1) > end || !target.has_ipv4 || ip->daddr != target.ipv4) return 0;
  if (ip->version != 4 || ip->ihl != 5 || ip->protocol != IPPROTO_UDP) return 0;
  if (ip->frag_off & bpf_htons(TW_FRAGMENT_BITS)) return 0;
  return (const struct udphdr*)(ip + 1);
}

static __always_inline const struct udphdr* udp_in_ipv6(const struct ipv6hdr* ip, const void* end) {
  if ((const void*)(ip + 1) > end || !target.has_ipv6) return 0;
  if (ip->version != 6 || ip->nexthdr != IPPROTO_UDP) return 0;
  for (int word = 0; word < 4; ++word) {
    if (ip->daddr.in6_u.u6_addr32[word] != target.ipv6[word]) return 0;
  }
  return (const struct udphdr*)(ip + 1);
}

static __always_inline int is_for_its_queues_shard(const struct xdp_md* packet) {
  const struct ethhdr* ethernet = (void*)(long)packet->data;
  const void* end = (void*)(long)packet->data_end;
  if ((const void*)(ethernet + 1) > end) return 0;

  const struct udphdr* udp = 0;
  if (ethernet->h_proto == bpf_htons(ETH_P_IP)) udp = udp_in_ipv4((const void*)(ethernet + 1), end);
  if (ethernet->h_proto == bpf_htons(ETH_P_IPV6)) udp = udp_in_ipv6((const void*)(ethernet + 1), end);
  if (!udp || (const void*)(udp + 1) > end) return 0;
  return bpf_ntohs(udp->dest) == target.first_port + packet->rx_queue_index;
}

// The arrival time replaces the MAC addresses, which nobody needs now. Not every driver has metadata.

static __always_inline int to_socket(struct xdp_md* packet, __s64 arrival_ns) {
  void* start = (void*)(long)packet->data;
  if (start + sizeof arrival_ns > (void*)(long)packet->data_end) return XDP_PASS;
  if (bpf_redirect_map(&sockets, packet->rx_queue_index, XDP_PASS) != XDP_REDIRECT) return XDP_PASS;
  __builtin_memcpy(start, &arrival_ns, sizeof arrival_ns);
  return XDP_REDIRECT;
}

/// Says whether it did. If not, the packet is as it was.
static __always_inline int exchange(struct xdp_md* packet, struct tw_berth* berth, __s64 now_ns) {
  __u64 in_bytes = packet->data_end - packet->data;
  __u64 out_bytes = berth->out_bytes;
  // The verifier has to see the very registers checked that the helpers are given.
  asm volatile("" : "+r"(in_bytes), "+r"(out_bytes));
  if (in_bytes < ETH_HLEN || in_bytes > sizeof berth->in) return 0;
  if (out_bytes < ETH_HLEN || out_bytes > sizeof berth->out || berth->not_after_ns < now_ns) return 0;
  if (bpf_xdp_load_bytes(packet, 0, berth->in, in_bytes) != 0) return 0;
  if (bpf_xdp_adjust_head(packet, (int)in_bytes - (int)out_bytes) != 0) return 0;
  bpf_xdp_store_bytes(packet, 0, berth->out, out_bytes);
  *(__s64*)berth->in = now_ns;
  berth->in_bytes = in_bytes;
  return 1;
}

SEC("xdp")
int tidewater(struct xdp_md* packet) {
  return is_for_its_queues_shard(packet) ? to_socket(packet, bpf_ktime_get_boot_ns()) : XDP_PASS;
}

/// The same, but if a packet is waiting at the quay it leaves in this one's buffer. Needs Linux 5.18.
SEC("xdp")
int tidewater_quay(struct xdp_md* packet) {
  if (!is_for_its_queues_shard(packet)) return XDP_PASS;
  const __s64 now_ns = bpf_ktime_get_boot_ns();
  const __u32 queue = packet->rx_queue_index;
  struct tw_quay* quay = bpf_map_lookup_elem(&quays, &queue);
  if (!quay) return to_socket(packet, now_ns);

  const __u32 number = quay->next;
  struct tw_berth* berth = &quay->berths[number % TW_BERTHS];
  volatile __u64* state = &berth->state;
  if (*state != TW_BERTH_WAITING ||
      __sync_val_compare_and_swap(state, TW_BERTH_WAITING, TW_BERTH_BUSY) != TW_BERTH_WAITING) {
    return to_socket(packet, now_ns);
  }
  const int exchanged = exchange(packet, berth, now_ns);
  if (exchanged) quay->next = number + 1;
  asm volatile("" : : : "memory");  // x86 keeps stores in order, so this releases the berth.
  *state = exchanged ? TW_BERTH_EXCHANGED : TW_BERTH_WAITING;
  return exchanged ? XDP_TX : to_socket(packet, now_ns);
}
