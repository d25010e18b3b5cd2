// Linux, macOS and the BSD systems.
#ifndef _WIN32
#include <fcntl.h>
#include <net/if.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <string>
#include <utility>

#include "client/socket.h"
#include "client/socket/socket_address.h"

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
    if (control == nullptr || control->cmsg_type != SCM_TIMESTAMP) return 0;
    timeval arrived{};
    std::memcpy(&arrived, CMSG_DATA(control), sizeof arrived);
    const Reading now = Reading::take();
    const std::int64_t elapsed = now.monotonic_ns - empty_.monotonic_ns;
    if (std::abs(now.wall_ns - empty_.wall_ns - elapsed) > kStepMinNs) return 0;
    const std::int64_t waited = now.wall_ns - ns_of({arrived.tv_sec, arrived.tv_usec * 1000});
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

class PosixSocket final : public Socket {
 public:
  PosixSocket() = default;
  ~PosixSocket() override {
    if (handle_ >= 0) close(handle_);
  }

  /// False, with errno set, on failure.
  bool start(const char* device) {
    if (device != nullptr) {
      device_ = device;
      device_index_ = if_nametoindex(device);
    }
    handle_ = socket(family_, SOCK_DGRAM, 0);
    if (handle_ < 0 && errno == EAFNOSUPPORT) {
      family_ = AF_INET;
      handle_ = socket(family_, SOCK_DGRAM, 0);
    }
    return handle_ >= 0 && fcntl(handle_, F_SETFD, FD_CLOEXEC) == 0 &&
           fcntl(handle_, F_SETFL, O_NONBLOCK) == 0 &&
           (family_ == AF_INET || set(IPPROTO_IPV6, IPV6_V6ONLY, 0)) && set(SOL_SOCKET, SO_TIMESTAMP, 1) &&
           (device == nullptr || leave_by(device));
  }

  void send(const Address& to, ByteView datagram) override {
    with_socket_address(family_, to, [&](const sockaddr* address, socklen_t size) {
      if (sendto(handle_, datagram.data(), datagram.size(), 0, address, size) < 0) follow_device();
    });
  }

  std::optional<Arrival> receive(ByteSpan buffer) override {
    iovec part{buffer.data(), buffer.size()};
    alignas(cmsghdr) std::array<char, 64> control{};
    msghdr message{
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t size = recvmsg(handle_, &message, 0);
    if (size >= 0) return Arrival{static_cast<std::uint32_t>(size), waits_.waited_ns(message)};
    waits_.found_empty();
    return std::nullopt;
  }

 private:
  /// An interface that is made again is another one to the kernel, and only root may bind a socket twice.
  void follow_device() {
    const unsigned index = device_.empty() ? 0 : if_nametoindex(device_.c_str());
    if (index == 0 || index == device_index_) return;
    PosixSocket fresh;
    if (!fresh.start(device_.c_str())) return;
    std::swap(handle_, fresh.handle_);
    device_index_ = fresh.device_index_;
  }

  [[nodiscard]] bool set(int level, int option, int value) const {
    return setsockopt(handle_, level, option, &value, sizeof value) == 0;
  }

  [[nodiscard]] bool leave_by([[maybe_unused]] const char* device) const {
#if defined(SO_BINDTODEVICE)
    const auto size = static_cast<socklen_t>(std::strlen(device));
    return setsockopt(handle_, SOL_SOCKET, SO_BINDTODEVICE, device, size) == 0;
#elif defined(IP_BOUND_IF)
    const auto index = static_cast<int>(device_index_);
    return index != 0 && (family_ == AF_INET ? set(IPPROTO_IP, IP_BOUND_IF, index)
                                             : set(IPPROTO_IPV6, IPV6_BOUND_IF, index));
#else
    errno = ENOTSUP;
    return false;
#endif
  }

  int family_ = AF_INET6;
  int handle_ = -1;
  std::string device_;  ///< Empty for any.
  unsigned device_index_ = 0;
  Waits waits_;
};

}  // namespace

std::unique_ptr<Socket> Socket::open(const char* device, std::error_code& error) {
  auto socket = std::make_unique<PosixSocket>();
  if (socket->start(device)) return socket;
  error.assign(errno, std::generic_category());
  return nullptr;
}

}  // namespace tw::client
#endif
