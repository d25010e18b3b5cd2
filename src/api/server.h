// Serves the API on one thread of its own, which also does all the work on JSON.
#pragma once

#include <functional>
#include <memory>

#include "api/context.h"
#include "control/requests.h"

namespace tw::api {

/// Puts a request to the relay, without blocking. `done` is to be called once, on any thread. It is
/// cheap, and may outlive the server.
using Ask = std::function<void(Request request, std::function<void(Reply)> done)>;

class Server {
 public:
  /// Listens at once, with TLS if the context has a certificate. Port 0 picks a free one. Throws
  /// std::runtime_error, which names the cause, if it cannot.
  Server(const Address& address, std::shared_ptr<const Context> context, Ask ask);
  /// Answers what is still open, if need be with "unavailable", and gives clients a moment to read it.
  ~Server();

  [[nodiscard]] std::uint16_t port() const;

  /// For requests from now on. It has a certificate if and only if the first did. Safe from any thread.
  void use(std::shared_ptr<const Context> context);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tw::api
