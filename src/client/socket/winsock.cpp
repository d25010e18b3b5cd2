// Windows. It tells nobody when a datagram arrived.
#ifdef _WIN32
#include "client/socket/socket_address.h"

#include <iphlpapi.h>
#include <mswsock.h>

#include <array>
#include <string>

#include "client/socket.h"

namespace tw::client {
namespace {

class Winsock final : public Socket {
 public:
  Winsock() = default;
  ~Winsock() override {
    if (handle_ != INVALID_SOCKET) closesocket(handle_);
    if (started_) WSACleanup();
  }

  /// 0, or the system's error.
  int start(const char* device) {
    WSADATA library;
    if (const int error = WSAStartup(MAKEWORD(2, 2), &library); error != 0) return error;
    started_ = true;
    if (!create() && WSAGetLastError() == WSAEAFNOSUPPORT) {
      family_ = AF_INET;
      create();
    }
    if (handle_ == INVALID_SOCKET || !configure()) return WSAGetLastError();
    if (device == nullptr) return 0;
    device_ = device;
    return leave_by(device);
  }

  void send(const Address& to, ByteView datagram) override {
    with_socket_address(family_, to, [&](const sockaddr* address, socklen_t size) {
      const int sent = sendto(handle_, reinterpret_cast<const char*>(datagram.data()),
                              static_cast<int>(datagram.size()), 0, address, size);
      // An interface that is made again may have another index.
      if (sent < 0 && !device_.empty()) static_cast<void>(leave_by(device_.c_str()));
    });
  }

  std::optional<Arrival> receive(ByteSpan buffer) override {
    const int size =
        recv(handle_, reinterpret_cast<char*>(buffer.data()), static_cast<int>(buffer.size()), 0);
    if (size >= 0) return Arrival{.size = static_cast<std::uint32_t>(size)};
    if (WSAGetLastError() == WSAEMSGSIZE) return Arrival{.size = static_cast<std::uint32_t>(buffer.size())};
    return std::nullopt;
  }

 private:
  bool create() {
    handle_ = WSASocketW(family_, SOCK_DGRAM, IPPROTO_UDP, nullptr, 0, WSA_FLAG_NO_HANDLE_INHERIT);
    return handle_ != INVALID_SOCKET;
  }

  bool set(int level, int option, DWORD value) const {
    return setsockopt(handle_, level, option, reinterpret_cast<const char*>(&value), sizeof value) == 0;
  }

  [[nodiscard]] bool configure() const {
    // Otherwise a dead relay's ICMP errors would each fail a receive, ahead of the datagrams of its
    // successor.
    BOOL reports_resets = FALSE;
    DWORD unused = 0;
    u_long non_blocking = 1;
    return WSAIoctl(handle_, SIO_UDP_CONNRESET, &reports_resets, sizeof reports_resets, nullptr, 0, &unused,
                    nullptr, nullptr) == 0 &&
           ioctlsocket(handle_, FIONBIO, &non_blocking) == 0 &&
           (family_ == AF_INET || set(IPPROTO_IPV6, IPV6_V6ONLY, 0));
  }

  /// `device` is the name that the player sees, such as "Wi-Fi".
  [[nodiscard]] int leave_by(const char* device) const {
    std::array<wchar_t, IF_MAX_STRING_SIZE + 1> alias{};
    NET_LUID identifier;
    NET_IFINDEX index = 0;
    if (MultiByteToWideChar(CP_UTF8, 0, device, -1, alias.data(), static_cast<int>(alias.size())) == 0 ||
        ConvertInterfaceAliasToLuid(alias.data(), &identifier) != NO_ERROR ||
        ConvertInterfaceLuidToIndex(&identifier, &index) != NO_ERROR) {
      return ERROR_DEV_NOT_EXIST;
    }
    // IPv4 takes the index in network order, and IPv6 in the host's.
    const bool bound = set(IPPROTO_IP, IP_UNICAST_IF, htonl(index)) &&
                       (family_ == AF_INET || set(IPPROTO_IPV6, IPV6_UNICAST_IF, index));
    return bound ? 0 : WSAGetLastError();
  }

  bool started_ = false;
  int family_ = AF_INET6;
  SOCKET handle_ = INVALID_SOCKET;
  std::string device_;  ///< Empty for any.
};

}  // namespace

std::unique_ptr<Socket> Socket::open(const char* device, std::error_code& error) {
  auto socket = std::make_unique<Winsock>();
  error.assign(socket->start(device), std::system_category());
  return error ? nullptr : std::move(socket);
}

}  // namespace tw::client
#endif
