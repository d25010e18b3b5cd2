// What a relay and its gateway's process say to each other, over a stream socket. The relay sends Settings,
// and then Updates, of which the first is complete. The gateway answers each Update with a Report.
#pragma once

#include "gateway/gateway.h"
#include "gateway/tls.h"

namespace tw::gateway {

/// The relay sends one about this often, even if it is empty.
inline constexpr Duration kUpdatePeriod = 250ms;
/// A process or a thread that does nothing for this long has hung.
inline constexpr Duration kHangTime = 10s;

struct PemTerms {
  std::optional<Pem> credentials;
  std::vector<std::string> origins;

  void fields(auto& io) { io(credentials, origins); }
};

struct Update {
  std::optional<PemTerms> terms;
  std::optional<Listing> listing;

  void fields(auto& io) { io(terms, listing); }
};

struct Report {
  /// The relay does not trust its gateway.
  static constexpr std::size_t kBytesMax = 1024;

  Figures figures;
  std::string failure;  ///< If there is one, this is the last.

  void fields(auto& io) {
    auto busy = std::bit_cast<std::uint64_t>(figures.busy);
    io(figures.tunnels, figures.pending, busy, figures.refused, figures.failed_handshakes,
       figures.skipped_datagrams, failure);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) figures.busy = std::bit_cast<double>(busy);
  }
};

/// These block, and fail if the socket ends or times out.
[[nodiscard]] bool send_message(int socket, ByteView message);
/// Empty on failure.
[[nodiscard]] Bytes receive_message(int socket, std::size_t size_max = SIZE_MAX);

}  // namespace tw::gateway
