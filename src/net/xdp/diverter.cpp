#include "net/xdp/diverter.h"

#include <bpf/bpf.h>

#include <cstring>

#include "net/xdp/divert.h"

TW_EMBED_BPF(divert_object)

namespace tw::net {
namespace {

BpfObject load(const Interface& interface, std::uint16_t first_port) {
  tw_divert_target target{.first_port = first_port,
                          .has_ipv4 = interface.ipv4.has_value(),
                          .has_ipv6 = interface.ipv6.has_value()};
  if (interface.ipv4) std::memcpy(&target.ipv4, &interface.ipv4->ip[12], sizeof target.ipv4);
  if (interface.ipv6) std::memcpy(&target.ipv6, interface.ipv6->ip.data(), sizeof target.ipv6);
  return load_bpf(divert_object(), std::as_bytes(std::span(&target, 1)));
}

}  // namespace

Diverter::Diverter(const Interface& interface, std::uint16_t first_port)
    : object_(load(interface, first_port)) {
  const int program = bpf_program__fd(bpf_object__next_program(object_.get(), nullptr));
  const int link = bpf_link_create(program, static_cast<int>(interface.index), BPF_XDP, nullptr);
  const bool taken = link == -EBUSY || link == -EEXIST;
  link_ = Descriptor(checked(link, taken ? interface.name + " already has an XDP program"
                                         : "cannot attach an XDP program to " + interface.name));
}

void Diverter::add_socket(std::uint32_t queue, int socket) {
  checked(bpf_map_update_elem(bpf_object__find_map_fd_by_name(object_.get(), "sockets"), &queue, &socket,
                              BPF_ANY),
          "cannot give the XDP program its socket");
}

}  // namespace tw::net
