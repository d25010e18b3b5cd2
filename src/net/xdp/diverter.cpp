#include "net/xdp/diverter.h"

#include <bpf/bpf.h>
#include <linux/if_link.h>

#include <cstring>

TW_EMBED_BPF(divert_object)

namespace tw::net {
namespace {

/// libbpf refuses options whose padding is not zero.
template <class Options>
void clear(Options& options) {
  std::memset(&options, 0, sizeof options);
  options.sz = sizeof options;
}

}  // namespace

Diverter::Diverter(std::uint16_t first_port, unsigned shards)
    : shards_(shards),
      object_(load_bpf(divert_object(), std::as_bytes(std::span(&first_port, 1)),
                       [&](bpf_object* object) {
                         bpf_map__set_max_entries(bpf_object__find_map_by_name(object, "exchanges"), shards);
                       })),
      exchanges_(map_memory<tw_exchange>(shards * sizeof(tw_exchange), map("exchanges"))) {
  for (unsigned shard = 0; shard < shards; ++shard) exchanges_[shard].ring_flags = BPF_RB_NO_WAKEUP;
}

void Diverter::set_addresses(std::span<const Address> addresses) {
  tw_addresses ours{};
  for (const Address& address : addresses) {
    if (address.is_v4() && ours.ipv4_count < TW_DIVERT_ADDRESSES_MAX) {
      std::memcpy(&ours.ipv4[ours.ipv4_count++], &address.ip[12], sizeof ours.ipv4[0]);
    } else if (!address.is_v4() && ours.ipv6_count < TW_DIVERT_ADDRESSES_MAX) {
      std::memcpy(&ours.ipv6[ours.ipv6_count++], address.ip.data(), sizeof ours.ipv6[0]);
    }
  }
  const std::uint32_t only = 0;
  checked(bpf_map_update_elem(map("addresses"), &only, &ours, BPF_ANY),
          "cannot give the XDP program its addresses");
}

void Diverter::add_ring(std::uint32_t shard, int ring) {
  checked(bpf_map_update_elem(map("rings"), &shard, &ring, BPF_ANY), "cannot give the XDP program its ring");
}

void Diverter::feed(ByteView packet) {
  bpf_test_run_opts run;
  clear(run);
  run.data_in = packet.data();
  run.data_size_in = static_cast<std::uint32_t>(packet.size());
  checked(bpf_prog_test_run_opts(program(), &run), "cannot try the XDP program");
}

bool Diverter::attach(const Interface& interface) {
  const auto link_in = [&](std::uint32_t mode) {
    bpf_link_create_opts options;
    clear(options);
    options.flags = mode;
    for (unsigned shard = 0; shard < shards_; ++shard)
      exchanges_[shard].above_driver = mode & XDP_FLAGS_SKB_MODE;
    return bpf_link_create(program(), static_cast<int>(interface.index), BPF_XDP, &options);
  };
  const auto is_taken = [](int link) { return link == -EBUSY || link == -EEXIST; };
  // Drivers refuse for want of spare channels, for a large MTU, or because they have no XDP at all.
  const int in_driver = link_in(XDP_FLAGS_DRV_MODE);
  const int link = in_driver >= 0 || is_taken(in_driver) ? in_driver : link_in(XDP_FLAGS_SKB_MODE);
  link_ = Descriptor(checked(link, is_taken(link) ? interface.name + " already has an XDP program"
                                                  : "cannot attach an XDP program to " + interface.name));
  return in_driver >= 0;
}

int Diverter::map(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

int Diverter::program() const {
  return bpf_program__fd(bpf_object__next_program(object_.get(), nullptr));
}

}  // namespace tw::net
