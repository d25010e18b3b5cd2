// Serves the API on threads of its own, which also do all the work on JSON: one for plain HTTP, and several
// for TLS.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "api/context.h"
#include "control/requests.h"

namespace tw::api {

/// Puts a request to the relay, without blocking, from any of those threads. `done` is to be called once, on
/// any thread. It is cheap, and may outlive the server.
using Ask = std::function<void(Request request, std::function<void(Reply)> done)>;

class Server {
 public:
  /// Listens at once, with TLS if the context has a certificate. Port 0 picks a free one. Throws
  /// std::runtime_error, which names the cause, if it cannot.
  Server(const Address& address, const std::shared_ptr<const Context>& context, const Ask& ask);
  /// Answers what is still open, if need be with "unavailable", and gives clients a moment to read it.
  ~Server();

  [[nodiscard]] std::uint16_t port() const { return port_; }

  /// For requests from now on. It has a certificate if and only if the first did. Safe from any thread.
  void use(const std::shared_ptr<const Context>& context);

 private:
  class Thread;
  std::uint16_t port_ = 0;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tw::api
