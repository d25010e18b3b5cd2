// A relay's gateway, in a process of its own, which is replaced if it dies or hangs. The libraries that read
// strangers' bytes have assertions, and none of those may end a match.
//
// The process is a new run of the relay's program, and so has nothing of the relay's memory. Its one secret
// is its certificate's key.
#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "gateway/channel.h"

namespace tw::gateway {

class Process {
 public:
  /// The functions are called from another thread.
  struct Owner {
    Address bind;  ///< Where the relay listens.
    std::function<std::shared_ptr<const MeshView>()> view;
    std::function<void(const std::string& cause)> log_failure;
  };

  /// Returns once it listens. Throws std::runtime_error, naming the address, if it cannot.
  Process(const Settings& settings, const Terms& terms, Owner owner);

  /// Connections that open once this has returned get these terms.
  void use(const Terms& terms);
  /// Up to a second old. Totals go on from one process to the next.
  [[nodiscard]] Figures figures() const;

 private:
  class Child;

  void keep_running(const std::stop_token& stop);
  /// Returns why it ended.
  std::string run_one(const std::stop_token& stop);
  [[nodiscard]] bool update(Child& child);

  Settings settings_;
  Owner owner_;
  Lister lister_;
  std::promise<std::string> first_failure_;  ///< Empty if the first process came to listen.
  bool has_listened_ = false;
  Figures earlier_;  ///< The totals of the processes that have ended.

  std::mutex child_mutex_;  ///< For the next two, and for talking to the child.
  PemTerms terms_;
  Child* child_ = nullptr;  ///< Once it has had its first Update.

  mutable std::mutex figures_mutex_;
  Figures figures_;
  std::jthread thread_;  ///< It starts every child, since a child dies with the thread that started it.
};

}  // namespace tw::gateway
