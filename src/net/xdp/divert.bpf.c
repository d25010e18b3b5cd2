// Runs in the kernel on every packet that the interface receives, on any queue. It copies a plain UDP
// datagram for a shard's port into that shard's ring, and then sends a waiting packet in the buffer or frees
// it. All else goes on untouched, such as fragments, IP options and VLAN tags.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "net/xdp/rings.bpf.h"

#define TW_FRAGMENT_BITS 0x3fff
/// Of the 256 bytes before a packet, `virtio_net` needs up to 60 to send it, and the kernel keeps only 40.
#define TW_HEAD_GROWTH_MAX 192
#define TW_CHUNK_BYTES 256

/// That of the first shard. The others follow it.
const volatile __u16 first_port;

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct tw_addresses));
} addresses SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);  // The loader makes it one for each shard.
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct tw_exchange));
} exchanges SEC(".maps");

static __always_inline const struct udphdr* udp_in_ipv4(const struct iphdr* ip, const void* end,
                                                        const struct tw_addresses* ours) {
  if ((const void*)(ip + 1) > end || ip->version != 4 || ip->ihl != 5 || ip->protocol != IPPROTO_UDP)
    return 0;
  if (ip->frag_off & bpf_htons(TW_FRAGMENT_BITS)) return 0;
#pragma unroll
  for (__u32 index = 0; index < TW_DIVERT_ADDRESSES_MAX; ++index) {
    if (index >= ours->ipv4_count) break;
    if (ip->daddr == ours->ipv4[index]) return (const struct udphdr*)(ip + 1);
  }
  return 0;
}

static __always_inline const struct udphdr* udp_in_ipv6(const struct ipv6hdr* ip, const void* end,
                                                        const struct tw_addresses* ours) {
  if ((const void*)(ip + 1) > end || ip->version != 6 || ip->nexthdr != IPPROTO_UDP) return 0;
  const __u32* to = ip->daddr.in6_u.u6_addr32;
#pragma unroll
  for (__u32 index = 0; index < TW_DIVERT_ADDRESSES_MAX; ++index) {
    if (index >= ours->ipv6_count) break;
    const __u32* one = ours->ipv6[index];
    if (to[0] == one[0] && to[1] == one[1] && to[2] == one[2] && to[3] == one[3])
      return (const struct udphdr*)(ip + 1);
  }
  return 0;
}

/// The number of the shard that it is for, which may be one that does not exist.
static __always_inline __u32 shard_of(const struct xdp_md* packet) {
  const __u32 only = 0;
  const struct tw_addresses* ours = bpf_map_lookup_elem(&addresses, &only);
  const struct ethhdr* ethernet = (void*)(long)packet->data;
  const void* end = (void*)(long)packet->data_end;
  if (!ours || (const void*)(ethernet + 1) > end) return TW_DIVERT_SHARDS_MAX;

  const struct udphdr* udp = 0;
  if (ethernet->h_proto == bpf_htons(ETH_P_IP)) udp = udp_in_ipv4((const void*)(ethernet + 1), end, ours);
  if (ethernet->h_proto == bpf_htons(ETH_P_IPV6)) udp = udp_in_ipv6((const void*)(ethernet + 1), end, ours);
  if (!udp || (const void*)(udp + 1) > end) return TW_DIVERT_SHARDS_MAX;
  return bpf_ntohs(udp->dest) - first_port;
}

static __always_inline int is_ipv4(struct xdp_md* packet) {
  __be16 type = 0;
  bpf_xdp_load_bytes(packet, __builtin_offsetof(struct ethhdr, h_proto), &type, sizeof type);
  return type == bpf_htons(ETH_P_IP);
}

static __always_inline __u64 udp_offset(int ipv4) {
  return ETH_HLEN + (ipv4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr));
}

static __always_inline __u8 kind_of(struct xdp_md* packet) {
  __u8 kind = 0;
  bpf_xdp_load_bytes(packet, udp_offset(is_ipv4(packet)) + sizeof(struct udphdr), &kind, sizeof kind);
  return kind;
}

/// Above the driver a packet may be a run of datagrams, which its sender left whole (GSO) or a card joined
/// (GRO). Only the socket learns where to cut it. But a run never has a finished checksum of its own.
static __always_inline int is_one_datagram(struct xdp_md* packet, __u64 bytes) {
  const int ipv4 = is_ipv4(packet);
  const __u64 udp_at = udp_offset(ipv4);
  __be16 udp_bytes = 0;
  bpf_xdp_load_bytes(packet, udp_at + __builtin_offsetof(struct udphdr, len), &udp_bytes, sizeof udp_bytes);

  // The two addresses lie just before the datagram, and any padding after it is zeros.
  __u64 at = udp_at - 2 * (ipv4 ? sizeof(__be32) : sizeof(struct in6_addr));
  __u32 sum = bpf_htons(IPPROTO_UDP) + udp_bytes;
#pragma unroll
  for (__u32 done = 0; done < TW_PACKET_BYTES_MAX; done += TW_CHUNK_BYTES) {
    __u64 size = bytes - at < TW_CHUNK_BYTES ? bytes - at : TW_CHUNK_BYTES;
    TW_BOUND(size, 1, TW_CHUNK_BYTES, break);
    __u64 chunk[TW_CHUNK_BYTES / sizeof(__u64)] = {0};
    bpf_xdp_load_bytes(packet, at, chunk, size);
    sum = bpf_csum_diff(0, 0, (__be32*)chunk, sizeof chunk, sum);
    at += size;
  }
  return sum % 0xffff == 0;
}

/// Fills the packet's first buffer, which is nearly always its only one, and returns that buffer's size.
static __always_inline __u64 fill(struct xdp_md* packet, const __u8* from) {
  __u8* to = (void*)(long)packet->data;
  const __u8* end = (void*)(long)packet->data_end;
#pragma unroll
  for (__u64 at = 0; at < TW_BERTH_BYTES; at += 8) {
    if (to + at + 8 <= end) {
      *(__u64*)(to + at) = *(const __u64*)(from + at);
      continue;
    }
#pragma unroll
    for (__u64 last = at; last < at + 7; ++last) {
      if (to + last + 1 > end) return last;
      to[last] = from[last];
    }
    return at + 7;
  }
  return TW_BERTH_BYTES;
}

/// Says whether the berth's packet is now in the buffer.
static __always_inline int load(struct xdp_md* packet, __u64 in_bytes, const struct tw_berth* berth) {
  __u64 bytes = berth->bytes;
  TW_BOUND(bytes, ETH_HLEN, sizeof berth->packet, return 0);
  // Some drivers leave their room before a packet, and others after it.
  const int growth = (int)bytes - (int)in_bytes;
  if ((growth > TW_HEAD_GROWTH_MAX || bpf_xdp_adjust_head(packet, -growth) != 0) &&
      bpf_xdp_adjust_tail(packet, growth) != 0)
    return 0;
  // The helper is slow to start, for so few bytes.
  return fill(packet, berth->packet) == bytes ||
         bpf_xdp_store_bytes(packet, 0, (void*)berth->packet, bytes) == 0;
}

static __always_inline int exchange(struct xdp_md* packet, __u64 in_bytes, struct tw_exchange* frame_exchange,
                                    __s64 now_ns) {
  const __u64 number = *(volatile __u64*)&frame_exchange->claimed;
  if (number == *(volatile __u64*)&frame_exchange->posted) return XDP_DROP;
  if (__sync_val_compare_and_swap(&frame_exchange->claimed, number, number + 1) != number) return XDP_DROP;
  struct tw_berth* berth = &frame_exchange->berths[number % TW_BERTHS];
  const int loaded = berth->not_after_ns >= now_ns && load(packet, in_bytes, berth);
  asm volatile("" : : : "memory");  // x86 keeps stores in order, so this releases the berth.
  *(volatile __s64*)&berth->left_ns = loaded ? now_ns : TW_BERTH_REFUSED;
  return loaded ? XDP_TX : XDP_DROP;
}

/// With "frags", drivers take it at a jumbo MTU too.
SEC("xdp.frags")
int tidewater(struct xdp_md* packet) {
  const __u32 shard = shard_of(packet);
  struct tw_exchange* frame_exchange = bpf_map_lookup_elem(&exchanges, &shard);
  if (!frame_exchange) return XDP_PASS;
  void* ring = bpf_map_lookup_elem(&rings, &shard);
  const __u64 bytes = bpf_xdp_get_buff_len(packet);
  if (!ring || bytes > TW_PACKET_BYTES_MAX) return XDP_PASS;
  if (frame_exchange->only_kind && kind_of(packet) != frame_exchange->only_kind) return XDP_PASS;
  if (frame_exchange->above_driver && !is_one_datagram(packet, bytes)) return XDP_PASS;

  const __s64 now_ns =
      record(packet, bytes, ring, frame_exchange->ring_flags, frame_exchange->clock_offset_ns);
  if (now_ns != 0) return exchange(packet, bytes, frame_exchange, now_ns);
  __sync_fetch_and_add(&frame_exchange->overflowed, 1);
  return XDP_DROP;
}
