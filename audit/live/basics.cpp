#include "audit/live/basics.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <system_error>

namespace audit {
namespace {

sockaddr_in address_of(Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.ip)}};
}

Time arrival_of(const msghdr& message) {
  static const Time kWallClockAhead = std::chrono::system_clock::now().time_since_epoch() - now();
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return now();
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  return std::chrono::seconds(stamp.tv_sec) + Time(stamp.tv_nsec) - kWallClockAhead;
}

}  // namespace

Time now() {
  static const auto kStart = std::chrono::steady_clock::now();
  return std::chrono::steady_clock::now() - kStart;
}

Exit run_program(const std::vector<std::string>& words) {
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (const std::string& word : words) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::system_category(), "no pipe");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, ends[1], stream);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);

  Exit exit;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = read(ends[0], buffer.data(), buffer.size())) > 0;)
    exit.output.append(buffer.data(), size);
  close(ends[0]);
  if (error != 0) throw std::system_error(error, std::system_category(), "cannot run " + words[0]);
  waitpid(pid, &exit.status, 0);
  return exit;
}

Socket::Socket(Endpoint local) : descriptor_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  const sockaddr_in address = address_of(local);
  if (bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    const int cause = errno;
    close(descriptor_);
    throw std::system_error(cause, std::system_category(), "cannot bind a loopback socket");
  }
  constexpr int kBufferBytes = 4 << 20;
  setsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
  constexpr int kOn = 1;
  setsockopt(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, &kOn, sizeof kOn);
}

Socket::~Socket() {
  close(descriptor_);
}

void Socket::send(const Datagram& datagram) const {
  const sockaddr_in to = address_of(datagram.peer);
  sendto(descriptor_, datagram.bytes.data(), datagram.bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to),
         sizeof to);
}

std::optional<Datagram> Socket::receive() const {
  std::array<uint8_t, 2048> buffer;
  sockaddr_in from{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  iovec part{buffer.data(), buffer.size()};
  msghdr message{&from, sizeof from, &part, 1, control.data(), control.size(), 0};
  const ssize_t size = recvmsg(descriptor_, &message, 0);
  if (size < 0) return std::nullopt;
  return Datagram{{ntohl(from.sin_addr.s_addr), ntohs(from.sin_port)},
                  {buffer.data(), buffer.data() + size},
                  arrival_of(message)};
}

void wait_for_any(std::span<const int> descriptors, Time deadline) {
  std::vector<pollfd> watched;
  watched.reserve(descriptors.size());
  for (const int descriptor : descriptors) watched.push_back({descriptor, POLLIN, 0});
  const Time wait = std::max(deadline - now(), Time(0));
  const timespec timeout = {wait / 1s, (wait % 1s).count()};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
}

}  // namespace audit
