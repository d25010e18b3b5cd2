#include "lab/mesh/port_claims.h"

#include <sys/socket.h>

#include <optional>
#include <random>

#include "net/socket_address.h"

namespace tw::lab {
namespace {

/// Below the range from which Linux picks ports for itself.
constexpr std::uint16_t kPortLow = 10'000;
constexpr std::uint16_t kPortHigh = 32'000;
constexpr int kTriesMax = 1000;

/// A socket that neither listens nor is ever read.
std::optional<net::Descriptor> bind_any(int type, std::size_t port) {
  net::Descriptor fd(net::checked(socket(AF_INET, type | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const auto local = net::SocketAddress::of(Address::from_v4({}, static_cast<std::uint16_t>(port)));
  if (bind(fd.get(), &local.any, local.size()) < 0) return std::nullopt;
  return fd;
}

}  // namespace

std::uint16_t PortClaims::udp(std::size_t count) {
  return claim(count, SOCK_DGRAM, SOCK_STREAM);
}

std::uint16_t PortClaims::tcp() {
  return claim(1, SOCK_STREAM, SOCK_DGRAM);
}

std::uint16_t PortClaims::claim(std::size_t count, int wanted_type, int held_type) {
  std::random_device random;
  const std::size_t before = held_.size();
  for (int tries = 0; tries < kTriesMax; ++tries) {
    const std::uint16_t first = std::uniform_int_distribution<std::uint16_t>(kPortLow, kPortHigh)(random);
    for (std::size_t port = first; port < first + count; ++port) {
      std::optional<net::Descriptor> held = bind_any(held_type, port);
      if (!held || !bind_any(wanted_type, port)) break;
      held_.push_back(std::move(*held));
    }
    if (held_.size() == before + count) return first;
    held_.resize(before);
  }
  throw std::runtime_error("there are no free ports between 10000 and 32000");
}

}  // namespace tw::lab
