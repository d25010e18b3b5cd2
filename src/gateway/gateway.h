// Takes clients over WebSocket and WebTransport, on threads of its own, and exchanges their sealed datagrams
// with the mesh's public relays by UDP. To a relay, each is one more player at the gateway's address. So a
// gateway holds no key, and can only lose or delay datagrams, as any network may.
#pragma once

#include <functional>
#include <memory>

#include "gateway/figures.h"
#include "mesh/mesh.h"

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
};

struct Settings {
  Address bind;        ///< For both TCP and UDP.
  Address relay_bind;  ///< Where this process's own relay listens.
  unsigned threads = 1;
  std::function<std::shared_ptr<const MeshView>()> view;  ///< Called from any thread.
  Limits limits{};
};

class Worker;

class Gateway {
 public:
  /// Throws std::system_error, naming the address, if it cannot listen.
  Gateway(const Settings& settings, const Terms& terms);
  ~Gateway();

  void use(const Terms& terms);
  /// Up to a second old.
  [[nodiscard]] Figures figures() const;

 private:
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace tw::gateway
