// Keeps the addresses of a mesh file's DNS names up to date, on threads that nobody has to wait for.
#pragma once

#include <functional>
#include <memory>

#include "config/mesh_file.h"

namespace tw {

struct Resolution {
  std::vector<Address> addresses;  ///< Their ports mean nothing.
  std::string failure{};           ///< Why there is none.
  bool ipv4_unknown = false;       ///< The question for IPv4 addresses failed, so `addresses` may lack some.
};

/// By getaddrinfo, which may take many seconds.
Resolution resolve_by_system(const std::string& name);

/// Its calls are for one thread.
class Resolver {
 public:
  /// It is called on several threads at once, and a call may outlast the Resolver.
  using Resolve = std::function<Resolution(const std::string& name)>;

  /// A name has a new address, or has begun or ceased to fail.
  struct Change {
    std::string name;
    std::optional<Address> address;  ///< The last that it had.
    std::string failure;
  };

  /// Asks for each name once a `period`, less often if there are over a hundred, and sooner while it fails.
  explicit Resolver(Resolve resolve = resolve_by_system, Duration period = 5s);
  Resolver(const Resolver&) = delete;
  Resolver& operator=(const Resolver&) = delete;
  ~Resolver();

  /// From now on it follows this file's names, and asks for them all at once.
  void follow(const MeshFile& file);
  /// Until every name has had a first answer, good or bad, or for `patience`.
  void await_first_answers(Duration patience) const;
  std::vector<Change> take_changes();
  /// The names whose last look-up failed.
  [[nodiscard]] std::vector<std::string> failing() const;

  /// The file's mesh, with the last address that each name had. A relay whose name never had one keeps its
  /// IP address from `before`, or else has 0.0.0.0, to which no trunk sends.
  [[nodiscard]] Mesh locate(const MeshFile& file, const Mesh& before = {}) const;

 private:
  struct Shared;

  /// As many as are missing and can be had. The caller holds the lock.
  void start_threads();
  std::shared_ptr<Shared> shared_;
  std::size_t threads_ = 0;
};

}  // namespace tw
