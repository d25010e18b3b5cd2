#include "lab/wire/bursts.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <bit>
#include <cstring>

#include "base/check.h"
#include "net/xdp/divert.h"

TW_EMBED_BPF(burst_object)

namespace tw::lab {
namespace {

constexpr std::size_t kBurstMax = (std::size_t{1} << TW_BURST_ORDERS) - 1;
constexpr std::size_t kSizeBytes = sizeof(std::uint64_t);
constexpr const char* kWhat = "cannot send bursts down a wire";

}  // namespace

Bursts::Bursts(const std::string& interface)
    : programs_(net::load_bpf(burst_object(), {})),
      outboxes_(net::map_memory<tw_outbox>(TW_DIVERT_SHARDS_MAX * sizeof(tw_outbox),
                                           bpf_object__find_map_fd_by_name(programs_.get(), "outboxes"))),
      tap_(net::checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/net/tun")) {
  const auto program = [this](const char* name) {
    return bpf_program__fd(bpf_object__find_program_by_name(programs_.get(), name));
  };
  const bpf_devmap_val entry{.ifindex = if_nametoindex(interface.c_str()),
                             .bpf_prog = {.fd = program("fill")}};
  for (std::uint32_t order = 0; order < TW_BURST_ORDERS; ++order) {
    const int map =
        bpf_object__find_map_fd_by_name(programs_.get(), ("copies_" + std::to_string(order)).c_str());
    for (std::uint32_t place = 0; place < 2U << order; ++place)
      net::checked(bpf_map_update_elem(map, &place, &entry, BPF_ANY), kWhat);
  }

  // The kernel names the device, and removes it with its descriptor. It may stay down.
  ifreq request{};
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  net::checked(ioctl(tap_.get(), TUNSETIFF, &request), kWhat);
  const auto tap = static_cast<int>(if_nametoindex(request.ifr_name));
  link_ = net::Descriptor(net::checked(bpf_link_create(program("copy"), tap, BPF_XDP, nullptr), kWhat));
}

Bursts::Outbox::Outbox(Bursts& bursts, std::uint32_t number)
    : tap_(bursts.tap_.get()), number_(number), shared_(bursts.outboxes_.get()[number]) {}

bool Bursts::Outbox::is_full() const {
  return ends_.size() == kBurstMax || start_of(ends_.size()) > TW_OUTBOX_BYTES;
}

ByteSpan Bursts::Outbox::add(std::size_t size) {
  TW_CHECK(!is_full() && size <= TW_OUTBOX_PACKET_BYTES_MAX);
  const std::uint64_t at = start_of(ends_.size());
  const std::uint64_t stored_size = size;
  std::memcpy(&shared_.bytes[at], &stored_size, kSizeBytes);
  ends_.push_back(at + kSizeBytes + (size + 7) / 8 * 8);
  return {&shared_.bytes[at + kSizeBytes], size};
}

void Bursts::Outbox::flush(const std::function<void(ByteView)>& send_otherwise) {
  shared_.next = 0;
  // The programs run inside the write, on this core.
  for (std::size_t sent = 0; sent < ends_.size() && shared_.next == start_of(sent);) {
    const tw_bell bell{
        number_, static_cast<std::uint32_t>(std::countr_zero(std::bit_floor(ends_.size() - sent + 1)) - 1)};
    sent += (std::size_t{2} << bell.order) - 1;
    shared_.end = start_of(sent);
    if (write(tap_, &bell, sizeof bell) < 0) break;
  }
  for (std::size_t packet = 0; packet < ends_.size(); ++packet) {
    const std::uint64_t at = start_of(packet);
    if (at < shared_.next) continue;
    std::uint64_t size = 0;
    std::memcpy(&size, &shared_.bytes[at], kSizeBytes);
    send_otherwise({&shared_.bytes[at + kSizeBytes], size});
  }
  ends_.clear();
}

}  // namespace tw::lab
