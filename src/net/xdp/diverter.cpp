#include "net/xdp/diverter.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <cstring>

TW_EMBED_BPF(divert_object)

namespace tw::net {
namespace {

const char* best_program() {
  const bool copies = libbpf_probe_bpf_helper(BPF_PROG_TYPE_XDP, BPF_FUNC_xdp_store_bytes, nullptr) == 1;
  return copies ? "tidewater_quay" : "tidewater";
}

BpfObject load(const Interface& interface, std::uint16_t first_port, unsigned queues, std::string_view name) {
  tw_divert_target target{.first_port = first_port,
                          .has_ipv4 = interface.ipv4.has_value(),
                          .has_ipv6 = interface.ipv6.has_value()};
  if (interface.ipv4) std::memcpy(&target.ipv4, &interface.ipv4->ip[12], sizeof target.ipv4);
  if (interface.ipv6) std::memcpy(&target.ipv6, interface.ipv6->ip.data(), sizeof target.ipv6);
  return load_bpf(divert_object(), std::as_bytes(std::span(&target, 1)), [&](bpf_object* object) {
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object, "quays"), queues);
    bpf_program* program = nullptr;
    bpf_object__for_each_program(program, object) {
      bpf_program__set_autoload(program, bpf_program__name(program) == name);
    }
  });
}

}  // namespace

void Diverter::Unmap::operator()(tw_quay* quays) const {
  munmap(quays, bytes);
}

Diverter::Diverter(const Interface& interface, std::uint16_t first_port, unsigned queues)
    : program_(best_program()),
      object_(load(interface, first_port, queues, program_)),
      quays_(nullptr, {queues * sizeof(tw_quay)}) {
  void* const shared = mmap(nullptr, quays_.get_deleter().bytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                            bpf_object__find_map_fd_by_name(object_.get(), "quays"), 0);
  checked(shared == MAP_FAILED ? -1 : 0, "cannot share memory with the XDP program");
  quays_.reset(static_cast<tw_quay*>(shared));

  const int program = bpf_program__fd(bpf_object__find_program_by_name(object_.get(), program_));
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
