#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/inet.h"

struct addrinfo;

namespace tw::client {

/// A TCP connection that never blocks. A DNS name is looked up on a thread, which ends with the answer.
class Tcp {
 public:
  Tcp(const std::string& host, const std::string& port);
  Tcp(const Tcp&) = delete;
  Tcp& operator=(const Tcp&) = delete;
  ~Tcp();

  /// Each returns how many bytes it moved, which is none until it has connected.
  std::size_t write(ByteView bytes);
  std::size_t read(ByteSpan buffer);
  /// Why it has ended, or nothing while it has not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  using Handle = decltype(socket(0, 0, 0));
  struct Lookup;

  bool is_connected();
  void connect_to(const addrinfo& address);
  std::size_t moved(std::int64_t result);

  std::shared_ptr<Lookup> lookup_;
  bool dialed_ = false;
  bool connected_ = false;
  std::vector<Handle> handles_;  ///< One for each of the host's addresses, until one has connected.
  int error_ = 0;                ///< Of the last that could not.
  std::string failure_;
};

}  // namespace tw::client
