#include "net/xdp/bpf_object.h"

#include "net/descriptor.h"

namespace tw::net {

BpfObject load_bpf(ByteView object, std::span<const std::byte> constants,
                   const std::function<void(bpf_object*)>& prepare) {
  libbpf_set_print(nullptr);  // Its errors become exceptions, not lines on stderr.
  BpfObject opened(bpf_object__open_mem(object.data(), object.size(), nullptr), bpf_object__close);
  checked(opened ? 0 : -1, "cannot read the BPF program");
  if (bpf_map* const read_only = bpf_object__find_map_by_name(opened.get(), ".rodata")) {
    checked(bpf_map__set_initial_value(read_only, constants.data(), constants.size()),
            "cannot configure the BPF program");
  }
  if (prepare) prepare(opened.get());
  checked(bpf_object__load(opened.get()),
          "cannot load the BPF program, which needs Linux 5.18, CAP_BPF, CAP_NET_ADMIN and, on some kernels, "
          "CAP_PERFMON");
  return opened;
}

}  // namespace tw::net
