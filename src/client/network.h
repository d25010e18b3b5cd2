// The game's transport, as the rest of the library calls it.
#pragma once

#include <algorithm>
#include <array>

#include "base/address.h"
#include "client/socket.h"
#include "protocol/terms.h"
#include "tidewater/client.h"

namespace tw::client {

static_assert(TW_DATAGRAM_BYTES_MAX == kDatagramBytesMax);

using Datagram = std::array<std::uint8_t, kDatagramBytesMax>;

class Network {
 public:
  /// A flood must not hold up the game's frame. What is left waits for the next.
  static constexpr unsigned kReadsPerUpdateMax = 512;

  explicit Network(const tw_transport& transport) : transport_(transport) {}

  [[nodiscard]] std::uint32_t interface_count() const { return transport_.interface_count; }
  void set_interface_count(std::uint32_t count) { transport_.interface_count = count; }
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }
  [[nodiscard]] std::uint64_t datagrams_sent() const { return datagrams_sent_; }

  void send(std::uint32_t via, const Address& to, ByteView datagram) {
    tw_address address{.port = to.port};
    std::ranges::copy(to.ip, address.ip);
    bytes_sent_ += datagram.size();
    ++datagrams_sent_;
    transport_.send(transport_.context, via, &address, datagram.data(),
                    static_cast<std::uint32_t>(datagram.size()));
  }

  /// `buffer` has room for any datagram.
  [[nodiscard]] std::optional<Socket::Arrival> receive(ByteSpan buffer) const {
    std::int64_t waited_ns = 0;
    const std::uint32_t size = transport_.receive(transport_.context, buffer.data(), &waited_ns);
    if (size == 0) return std::nullopt;
    return {{std::min<std::uint32_t>(size, kDatagramBytesMax), waited_ns}};
  }

  /// Calls `take(datagram, arrived)` for each datagram that waits.
  void read(Instant now, const auto& take) const {
    if (transport_.receive == nullptr) return;
    Datagram buffer;
    for (unsigned reads = 0; reads < kReadsPerUpdateMax; ++reads) {
      const std::optional<Socket::Arrival> arrival = receive(buffer);
      if (!arrival) return;
      take(ByteSpan{buffer.data(), arrival->size},
           now - std::clamp<Duration>(Duration{arrival->waited_ns}, 0s, 24h));
    }
  }

 private:
  tw_transport transport_;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t datagrams_sent_ = 0;
};

}  // namespace tw::client
