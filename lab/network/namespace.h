#pragma once

#include <string>

#include "net/descriptor.h"

namespace tw::lab {

/// A network namespace. One that we make has no name, so it is gone with the last process that uses it.
class NetworkNamespace {
 public:
  /// The calling thread's.
  static NetworkNamespace current();
  /// An empty one. Throws std::system_error without CAP_SYS_ADMIN.
  static NetworkNamespace make();
  /// And run commands in it, which root in a plain chroot cannot.
  static bool can_make();

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }

  /// Moves the calling thread. The threads, processes and sockets that it makes from now on start here.
  void enter() const;

  /// Calls `work` with the calling thread inside.
  auto inside(auto&& work) const {
    struct Visit {
      NetworkNamespace home = current();
      ~Visit() { home.enter(); }
    } const visit;
    enter();
    return work();
  }

  /// Runs shell commands inside, with its own /sys. Throws std::runtime_error if one fails.
  void run(const std::string& script) const;

 private:
  explicit NetworkNamespace(int descriptor) : descriptor_(descriptor) {}

  net::Descriptor descriptor_;
};

/// Runs shell commands in the calling thread's network. Throws std::runtime_error if one fails.
void run_script(const std::string& script);

}  // namespace tw::lab
