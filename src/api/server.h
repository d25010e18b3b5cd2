// Serves the API over HTTP or HTTPS, on threads of its own.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "api/context.h"
#include "control/requests.h"

namespace tw::api {

/// Puts a request to the relay, without blocking. `done` is called once, on any thread, and is cheap.
using Ask = std::function<void(Request request, std::function<void(Reply)> done)>;

class Server {
 public:
  struct Settings {
    Address address;  ///< Port 0 picks a free one.
    std::optional<TlsFiles> tls;
  };

  /// Listens at once. Throws std::runtime_error, which names the cause, if it cannot.
  Server(const Settings& settings, std::shared_ptr<const Context> context, Ask ask);
  ~Server();

  [[nodiscard]] std::uint16_t port() const;

  /// For requests from now on. Safe from any thread.
  void use(std::shared_ptr<const Context> context);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tw::api
