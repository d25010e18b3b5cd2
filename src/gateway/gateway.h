// Takes clients over WebSocket and WebTransport, on threads of its own, and exchanges their sealed datagrams
// with the mesh's public relays by UDP. To a relay, each is one more player at the gateway's address. So a
// gateway holds no key of the mesh, and can only lose or delay datagrams, as any network may.
#pragma once

#include <functional>
#include <memory>

#include "gateway/figures.h"
#include "gateway/listing.h"

struct gnutls_certificate_credentials_st;

namespace tw::gateway {

using Credentials = std::shared_ptr<gnutls_certificate_credentials_st>;

/// What a reload may change. Connections that are open keep the terms that they had.
struct Terms {
  Credentials credentials;           ///< Null for WebSocket alone and without TLS, from start to end.
  std::vector<std::string> origins;  ///< None admits any.
};

/// For each thread.
struct Limits {
  std::size_t tunnels = 2048;
  std::size_t pending = 1024;
  std::size_t with_spares = tunnels;  ///< Tunnels, and the spare connections that wait beside them.
};

struct Settings {
  Address bind;  ///< For both TCP and UDP.
  unsigned threads = 1;
  Limits limits{};

  void fields(auto& io) { io(bind, threads, limits.tunnels, limits.pending); }
};

class Worker;

/// A relay runs one through a Process.
class Gateway {
 public:
  /// Throws std::system_error, naming the address, if it cannot listen.
  Gateway(const Settings& settings, const Terms& terms, const Listing& listing);
  ~Gateway();

  /// Until now it has read nothing, and has had no thread.
  void start();
  void use(const Terms& terms);
  void follow(const Listing& listing);
  /// Up to a second old.
  [[nodiscard]] Figures figures() const;
  /// Rises several times a second, unless a thread has hung.
  [[nodiscard]] Instant reviewed_at() const;

 private:
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace tw::gateway
