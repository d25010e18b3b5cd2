#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "net/doorbell.h"
#include "net/xdp/next_hops.h"

struct mnl_socket;

namespace tw::net {

/// Reads the next hops of an interface from the kernel now, or has none if it cannot.
NextHops read_next_hops(unsigned interface_index);

/// The name of the interface that has `address`, or else, as behind a NAT, of the default route's. Throws
/// std::runtime_error.
std::string interface_for(const Address& address);

/// Whether the driver says that it can transmit an XDP program's buffers. One that cannot drops them
/// silently: a veth does, unless its peer polls.
bool driver_sends_xdp_frames(unsigned interface_index);

/// All that it takes to address a packet.
struct Routing {
  NextHops hops;
  Mac mac{};
  /// The source of a datagram that answers none, by a route that names none. If the interface has several
  /// addresses of a family, the choice is left to the kernel.
  std::optional<Address> ipv4;
  std::optional<Address> ipv6;
  bool sends_xdp_frames = false;
};

/// A thread that reads an interface's addresses and routes again whenever the kernel announces a change.
class RouteWatcher {
 public:
  /// Is shown the interface at each reading, and says whether packets may go round the kernel.
  using Review = std::function<bool(const Interface&)>;

  /// Throws std::system_error.
  RouteWatcher(Interface interface, const Address& bind, Review review);
  ~RouteWatcher();

  /// Brings a copy up to date if that takes no waiting. Start `version` at 0.
  void update(Routing& copy, std::uint64_t& version);
  /// Reads it all again, now.
  void refresh();

 private:
  void run(const std::stop_token& stop);

  const Interface interface_;  ///< As it was at first.
  Address bind_;
  Review review_;
  std::shared_ptr<mnl_socket> announcements_;
  std::mutex mutex_;
  Routing routing_;
  std::atomic<std::uint64_t> version_{0};
  Doorbell stopping_;
  std::jthread thread_;
};

}  // namespace tw::net
