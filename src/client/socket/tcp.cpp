#include "client/socket/tcp.h"

#ifndef _WIN32
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>
#endif

#include <system_error>
#include <thread>
#include <utility>

namespace tw::client {
namespace {

constexpr std::size_t kAddressesTriedMax = 4;
constexpr std::size_t kNamesKeptMax = 256;
/// Inputs that waited behind more than this would be stale.
constexpr int kUnsentInputBytesMax = 16 * 1024;

#ifdef _WIN32
struct SocketLibrary {
  SocketLibrary() { WSAStartup(MAKEWORD(2, 2), &details); }
  SocketLibrary(const SocketLibrary&) = delete;
  ~SocketLibrary() { WSACleanup(); }

  WSADATA details;
};

constexpr int kSendFlags = 0;
int last_error() {
  return WSAGetLastError();
}
bool means_later(int error) {
  return error == WSAEWOULDBLOCK;
}
void close_handle(SOCKET handle) {
  closesocket(handle);
}
int poll_now(pollfd& watched) {
  return WSAPoll(&watched, 1, 0);
}

SOCKET open_stream(int family) {
  const SOCKET handle = WSASocketW(family, SOCK_STREAM, IPPROTO_TCP, nullptr, 0, WSA_FLAG_NO_HANDLE_INHERIT);
  u_long non_blocking = 1;
  ioctlsocket(handle, FIONBIO, &non_blocking);
  return handle;
}
#else
struct SocketLibrary {};

constexpr int kSendFlags = MSG_NOSIGNAL;
int last_error() {
  return errno;
}
bool means_later(int error) {
  return error == EAGAIN || error == EINPROGRESS || error == EINTR;
}
void close_handle(int handle) {
  close(handle);
}
int poll_now(pollfd& watched) {
  return poll(&watched, 1, 0);
}

int open_stream(int family) {
  const int handle = socket(family, SOCK_STREAM, 0);
  fcntl(handle, F_SETFD, FD_CLOEXEC);
  fcntl(handle, F_SETFL, O_NONBLOCK);
  return handle;
}
#endif

}  // namespace

struct Lookup {
  Lookup() = default;
  Lookup(const Lookup&) = delete;
  ~Lookup() {
    if (addresses != nullptr) freeaddrinfo(addresses);
  }

  bool ask(const std::string& host, const std::string& port, int flags) {
    const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
    return getaddrinfo(host.c_str(), port.c_str(), &hints, &addresses) == 0;
  }

  SocketLibrary library;
  addrinfo* addresses = nullptr;
  std::atomic<bool> done = false;
};

namespace {

std::shared_ptr<const Lookup> begin_lookup(const std::string& host, const std::string& port) {
  auto lookup = std::make_shared<Lookup>();
  lookup->done = lookup->ask(host, port, AI_NUMERICHOST);
  if (lookup->done) return lookup;
  try {
    std::thread([lookup, host, port] {
      lookup->ask(host, port, 0);
      lookup->done = true;
    }).detach();
  } catch (const std::system_error&) {
    lookup->done = true;
  }
  return lookup;
}

}  // namespace

std::shared_ptr<const Lookup> Names::look_up(const std::string& host, const std::string& port) {
  // Gateways may offer any number of others.
  if (names_.size() >= kNamesKeptMax && !names_.contains({host, port})) names_.clear();
  Name& name = names_[{host, port}];
  if (!name.newest || name.newest->done) {
    if (name.newest && name.newest->addresses != nullptr) name.answered = name.newest;
    name.newest = begin_lookup(host, port);
  }
  return name.answered ? name.answered : name.newest;
}

bool Tcp::is_looking_up() const {
  return !lookup_->done;
}

Tcp::~Tcp() {
  std::ranges::for_each(handles_, close_handle);
}

void Tcp::connect_to(const addrinfo& address) {
  const Handle handle = open_stream(address.ai_family);
  const auto set = [&](int level, int option, int value) {
    setsockopt(handle, level, option, reinterpret_cast<const char*>(&value), sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_SNDBUF, kUnsentInputBytesMax);
  if (connect(handle, address.ai_addr, static_cast<socklen_t>(address.ai_addrlen)) == 0 ||
      means_later(last_error()))
    return handles_.push_back(handle);
  error_ = last_error();
  close_handle(handle);
}

bool Tcp::is_connected() {
  if (!failure_.empty() || !lookup_->done) return false;
  if (connected_) return true;
  if (!std::exchange(dialed_, true)) {
    for (const addrinfo* next = lookup_->addresses; next != nullptr && handles_.size() < kAddressesTriedMax;
         next = next->ai_next)
      connect_to(*next);
  }
  for (const Handle handle : std::vector(handles_)) {
    pollfd watched{.fd = handle, .events = POLLOUT};
    if (poll_now(watched) != 1) continue;
    socklen_t size = sizeof error_;
    getsockopt(handle, SOL_SOCKET, SO_ERROR, reinterpret_cast<char*>(&error_), &size);
    std::erase(handles_, handle);
    connected_ = error_ == 0;
    if (connected_) {
      std::ranges::for_each(std::exchange(handles_, {handle}), close_handle);
      return true;
    }
    close_handle(handle);
  }
  if (handles_.empty())
    failure_ =
        lookup_->addresses == nullptr ? "its name does not resolve" : std::system_category().message(error_);
  return false;
}

std::size_t Tcp::moved(std::int64_t result) {
  if (result < 0 && !means_later(last_error())) failure_ = std::system_category().message(last_error());
  return static_cast<std::size_t>(std::max<std::int64_t>(result, 0));
}

std::size_t Tcp::write(ByteView bytes) {
  if (!is_connected()) return 0;
  return moved(send(handles_.front(), text_of(bytes).data(), static_cast<int>(bytes.size()), kSendFlags));
}

std::size_t Tcp::read(ByteSpan buffer) {
  if (!is_connected()) return 0;
  const auto result =
      recv(handles_.front(), reinterpret_cast<char*>(buffer.data()), static_cast<int>(buffer.size()), 0);
  if (result == 0) failure_ = "the connection was closed";
  return moved(result);
}

}  // namespace tw::client
