// Runs on the players' cores, where their packet has just become an XDP frame. It hands one for 10.91.N.2
// to the Nth server's interface as it is, with no socket buffer for that server to copy or free.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

/// By N: the players' end of that server's pair.
const volatile __u32 interfaces[256];

SEC("xdp")
int card(struct xdp_md* packet) {
  const struct ethhdr* ethernet = (void*)(long)packet->data;
  const struct iphdr* ip = (const void*)(ethernet + 1);
  if ((const void*)(ip + 1) > (void*)(long)packet->data_end || ethernet->h_proto != bpf_htons(ETH_P_IP))
    return XDP_DROP;
  return (int)bpf_redirect(interfaces[((const __u8*)&ip->daddr)[2]], 0);
}
