// A filter for a socket that bots share. It copies each datagram into a ring and drops it, so the kernel
// frees its buffer on the core that made it, and the bots read it with no system call.
#include <linux/bpf.h>
#include <linux/ip.h>
#include <linux/udp.h>

#include <bpf/bpf_helpers.h>

#include "lab/bots/intake.h"
#include "net/xdp/bound.bpf.h"

const volatile __u32 payload_bytes_max;

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 1 << 16);  // The loader puts its own in this one's place.
} ring SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, __u64);
} lost SEC(".maps");

/// Says whether it could. The verifier wants `room` to be a constant.
static __always_inline int keep(struct __sk_buff* datagram, __u64 bytes, __u64 room) {
  TW_BOUND(bytes, 1, room - sizeof(struct tw_intake), return 0);
  struct tw_intake* head = bpf_ringbuf_reserve(&ring, room, 0);
  if (!head) return 0;
  *(__s64*)head = bpf_ktime_get_boot_ns();
  ((__u32*)head)[2] = sizeof *head + bytes;
  // One stretch holds both addresses and, since relays send no IP options, the source port.
  bpf_skb_load_bytes_relative(datagram, __builtin_offsetof(struct iphdr, saddr),
                              (char*)head + sizeof head->arrival, sizeof *head - sizeof head->arrival,
                              BPF_HDR_START_NET);
  bpf_skb_load_bytes(datagram, sizeof(struct udphdr), head + 1, bytes);
  bpf_ringbuf_submit(head, BPF_RB_NO_WAKEUP);
  return 1;
}

SEC("socket")
int intake(struct __sk_buff* datagram) {
  const __u64 bytes = datagram->len - sizeof(struct udphdr);
  const __u64 record = sizeof(struct tw_intake) + bytes;
  const int kept = record <= 184                ? keep(datagram, bytes, 184)
                   : record <= 504              ? keep(datagram, bytes, 504)
                   : bytes <= payload_bytes_max ? keep(datagram, bytes, 1528)
                                                : 0;
  const __u32 only = 0;
  __u64* count = kept ? 0 : bpf_map_lookup_elem(&lost, &only);
  if (count) __sync_fetch_and_add(count, 1);
  return 0;
}
