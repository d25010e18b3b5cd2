#include "lab/bots/ring_socket.h"

#include <bpf/bpf.h>

#include <bit>

#include "lab/bots/intake.h"

TW_EMBED_BPF(intake_object)

namespace tw::lab {
namespace {

static_assert(net::ReceiveRing::kBatch == BotSockets::kBatch);

constexpr std::uint32_t kPayloadBytesMax = kDatagramBytesMax;
static_assert(sizeof(tw_intake) + kPayloadBytesMax <= TW_PACKET_BYTES_MAX);

}  // namespace

RingSocket::RingSocket(const Address& prefix)
    : socket_(prefix),
      filter_(net::load_bpf(
          intake_object(), std::as_bytes(std::span(&kPayloadBytesMax, 1)), [&](bpf_object* object) {
            bpf_map__reuse_fd(bpf_object__find_map_by_name(object, "ring"), ring_.descriptor());
          })) {
  const int program = bpf_program__fd(bpf_object__next_program(filter_.get(), nullptr));
  net::checked(setsockopt(socket_.descriptor(), SOL_SOCKET, SO_ATTACH_BPF, &program, sizeof program),
               "cannot filter the bots' socket");
}

std::span<const RingSocket::Datagram> RingSocket::receive() {
  received_.clear();
  for (const ByteSpan record : ring_.receive().packets) {
    tw_intake head{};
    std::memcpy(&head, record.data(), sizeof head);
    const auto from_ip = std::bit_cast<std::array<std::uint8_t, 4>>(std::uint32_t{head.from_ip});
    received_.push_back({record.subspan(sizeof head), Address::from_v4(from_ip, ntohs(head.from_port)),
                         static_cast<HostNumber>(ntohl(head.to_ip)),
                         Instant{Duration{std::int64_t{head.arrival.boot_time_ns}}}});
  }
  return received_;
}

std::size_t RingSocket::room() const {
  constexpr std::size_t kBytesPerBot = 16384;
  return kRingBytes / kBytesPerBot;
}

std::uint64_t RingSocket::dropped() const {
  const std::uint32_t only = 0;
  std::uint64_t lost = 0;
  bpf_map_lookup_elem(bpf_object__find_map_fd_by_name(filter_.get(), "lost"), &only, &lost);
  return socket_.unsent() + lost;
}

}  // namespace tw::lab
