// The standard transport. No other file of the library touches the operating system's network.
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <ctime>
#include <memory>
#include <system_error>

#include "base/address.h"
#include "client/error.h"

namespace tw::client {
namespace {

/// The kernel stamps a datagram by the wall clock, which can be set at any moment. A stamp is believed only
/// if that clock has kept pace with the monotonic one since the socket was last empty.
class Waits {
 public:
  void found_empty() { empty_ = Reading::take(); }

  /// How long ago a message arrived, or 0 if that cannot be known.
  [[nodiscard]] std::int64_t waited_ns(msghdr& message) const {
    const cmsghdr* const control = CMSG_FIRSTHDR(&message);
    if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return 0;
    timespec arrived{};
    std::memcpy(&arrived, CMSG_DATA(control), sizeof arrived);
    const Reading now = Reading::take();
    const std::int64_t elapsed = now.monotonic_ns - empty_.monotonic_ns;
    if (std::abs(now.wall_ns - empty_.wall_ns - elapsed) > kStepMinNs) return 0;
    const std::int64_t waited = now.wall_ns - ns_of(arrived);
    return waited > 0 && waited <= elapsed + kStepMinNs ? waited : 0;
  }

 private:
  static constexpr std::int64_t kStepMinNs = 2'000'000;

  static std::int64_t ns_of(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

  struct Reading {
    std::int64_t wall_ns = 0;
    std::int64_t monotonic_ns = 0;

    static Reading take() {
      timespec wall{};
      timespec monotonic{};
      clock_gettime(CLOCK_REALTIME, &wall);
      clock_gettime(CLOCK_MONOTONIC, &monotonic);
      return {ns_of(wall), ns_of(monotonic)};
    }
  };

  Reading empty_ = Reading::take();
};

/// The sockets are never connected, so an ICMP error from one relay cannot fail a call for another, and
/// a change of the device's address needs no new socket.
class Udp {
 public:
  Udp() = default;
  Udp(const Udp&) = delete;
  Udp& operator=(const Udp&) = delete;
  ~Udp() {
    for (std::uint32_t via = 0; via < count_; ++via) close(sockets_[via]);
  }

  [[nodiscard]] std::uint32_t count() const { return count_; }

  /// False, with errno set, on failure.
  bool add(const char* device) {
    int socket = ::socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (socket < 0 && errno == EAFNOSUPPORT) {
      family_ = AF_INET;  // The player has turned IPv6 off.
      socket = ::socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    }
    if (socket < 0) return false;
    sockets_[count_++] = socket;
    const int off = 0;
    const int on = 1;
    return (family_ == AF_INET || setsockopt(socket, IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off) == 0) &&
           setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) == 0 &&
           (device == nullptr || setsockopt(socket, SOL_SOCKET, SO_BINDTODEVICE, device,
                                            static_cast<socklen_t>(std::strlen(device))) == 0);
  }

  void send(std::uint32_t via, const tw_address& to, const std::uint8_t* data, std::uint32_t size) const {
    if (via >= count_) return;
    const auto send_to = [&](const auto& address) {
      sendto(sockets_[via], data, size, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
    };
    if (family_ == AF_INET6) {
      sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(to.port)};
      std::memcpy(&address.sin6_addr, to.ip, sizeof to.ip);
      send_to(address);
    } else if (Address{std::to_array(to.ip)}.is_v4()) {
      sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(to.port)};
      std::memcpy(&address.sin_addr, &to.ip[sizeof to.ip - sizeof address.sin_addr], sizeof address.sin_addr);
      send_to(address);
    }
  }

  std::uint32_t receive(std::uint8_t* buffer, std::int64_t& waited_ns) {
    // The sockets take turns, so that a flood on one does not starve the other.
    for (std::uint32_t tries = 0; tries < count_; ++tries) {
      turn_ = (turn_ + 1) % count_;
      iovec part{buffer, TW_DATAGRAM_BYTES_MAX};
      alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
      msghdr message{
          .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
      const ssize_t size = recvmsg(sockets_[turn_], &message, 0);
      if (size < 0) {
        waits_[turn_].found_empty();
        continue;
      }
      waited_ns = waits_[turn_].waited_ns(message);
      if (size > 0) return static_cast<std::uint32_t>(size);
      // An empty datagram must not read as the end of the queue.
      buffer[0] = 0;
      return 1;
    }
    return 0;
  }

 private:
  int family_ = AF_INET6;
  std::array<int, TW_INTERFACES_MAX> sockets_{};
  std::array<Waits, TW_INTERFACES_MAX> waits_;
  std::uint32_t count_ = 0;
  std::uint32_t turn_ = 0;
};

}  // namespace
}  // namespace tw::client

using tw::client::report;
using tw::client::Udp;

int tw_udp_open(const char* const* devices, uint32_t device_count, tw_transport* transport, tw_error* error) {
  if (device_count > TW_INTERFACES_MAX) {
    report(error,
           fmt::format("{} devices were named, and the most is {}", device_count, int{TW_INTERFACES_MAX}));
    return 0;
  }
  auto udp = std::make_unique<Udp>();
  for (uint32_t via = 0; via == 0 || via < device_count; ++via) {
    const char* const device = device_count > 0 ? devices[via] : nullptr;
    if (udp->add(device)) continue;
    const std::string cause = std::generic_category().message(errno);
    report(error, device == nullptr ? fmt::format("cannot open a UDP socket: {}", cause)
                                    : fmt::format("cannot open a UDP socket on '{}': {}", device, cause));
    return 0;
  }
  transport->interface_count = udp->count();
  transport->context = udp.release();
  transport->send = [](void* context, uint32_t via, const tw_address* to, const uint8_t* data,
                       uint32_t size) { static_cast<Udp*>(context)->send(via, *to, data, size); };
  transport->receive = [](void* context, uint8_t* buffer, int64_t* waited_ns) {
    return static_cast<Udp*>(context)->receive(buffer, *waited_ns);
  };
  return 1;
}

void tw_udp_close(tw_transport* transport) {
  delete static_cast<Udp*>(transport->context);
  *transport = {};
}
