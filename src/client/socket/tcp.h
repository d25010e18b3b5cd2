#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/inet.h"

struct addrinfo;

namespace tw::client {

struct Lookup;

/// Looks names up, each on a thread that ends with the answer. A name server may be slow, or fail in
/// mid-match, so a name's last good answer serves while the next is sought.
class Names {
 public:
  std::shared_ptr<const Lookup> look_up(const std::string& host, const std::string& port);

 private:
  struct Name {
    std::shared_ptr<const Lookup> newest;
    std::shared_ptr<const Lookup> answered;
  };

  std::map<std::pair<std::string, std::string>, Name> names_;
};

/// A TCP connection that never blocks.
class Tcp {
 public:
  explicit Tcp(std::shared_ptr<const Lookup> lookup) : lookup_(std::move(lookup)) {}
  Tcp(const Tcp&) = delete;
  Tcp& operator=(const Tcp&) = delete;
  ~Tcp();

  /// Each returns how many bytes it moved, which is none until it has connected.
  std::size_t write(ByteView bytes);
  std::size_t read(ByteSpan buffer);
  /// Why it has ended, or nothing while it has not.
  [[nodiscard]] const std::string& failure() const { return failure_; }
  [[nodiscard]] bool is_looking_up() const;

 private:
  using Handle = decltype(socket(0, 0, 0));

  bool is_connected();
  void connect_to(const addrinfo& address);
  std::size_t moved(std::int64_t result);

  std::shared_ptr<const Lookup> lookup_;
  bool dialed_ = false;
  bool connected_ = false;
  std::vector<Handle> handles_;  ///< One for each of the host's addresses, until one has connected.
  int error_ = 0;                ///< Of the last that could not.
  std::string failure_;
};

}  // namespace tw::client
