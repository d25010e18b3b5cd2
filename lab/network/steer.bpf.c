// Does for a veth what `ethtool -N ... dst-port P action Q` does for a card: picks the receiving queue
// by UDP port. It runs on the sending end, whose transmit queue is the other end's receive queue.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

const volatile __u16 first_port;

SEC("tc")
int steer(struct __sk_buff* packet) {
  const __u32 ip_bytes =
      packet->protocol == bpf_htons(ETH_P_IP) ? sizeof(struct iphdr) : sizeof(struct ipv6hdr);
  struct udphdr udp;
  if (bpf_skb_load_bytes(packet, ETH_HLEN + ip_bytes, &udp, sizeof udp) == 0) {
    // The kernel takes one off, and the rest modulo the number of queues. So other traffic lands somewhere.
    packet->queue_mapping = (__u8)(bpf_ntohs(udp.dest) - first_port) + 1;
  }
  return TC_ACT_OK;
}
