#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "net/doorbell.h"
#include "net/xdp/next_hops.h"

struct mnl_socket;

namespace tw::net {

/// Reads the next hops of an interface from the kernel now, or has none if it cannot.
NextHops read_next_hops(unsigned interface_index);

/// Whether the driver says that it can transmit an XDP program's buffers. One that cannot drops them
/// silently: a veth does, unless its peer polls.
bool driver_sends_xdp_frames(unsigned interface_index);

/// A thread that reads both again whenever the kernel announces a change.
class RouteWatcher {
 public:
  /// Throws std::system_error.
  explicit RouteWatcher(unsigned interface_index);
  ~RouteWatcher();

  /// Brings a copy up to date if that takes no waiting. Start `version` at 0.
  void update(NextHops& copy, std::uint64_t& version);
  [[nodiscard]] bool sends_xdp_frames() const { return sends_xdp_frames_; }

 private:
  void run(const std::stop_token& stop);
  void publish();

  unsigned interface_index_;
  std::shared_ptr<mnl_socket> announcements_;
  std::mutex mutex_;
  NextHops hops_;
  std::atomic<std::uint64_t> version_{0};
  std::atomic<bool> sends_xdp_frames_{false};
  Doorbell stopping_;
  std::jthread thread_;
};

}  // namespace tw::net
