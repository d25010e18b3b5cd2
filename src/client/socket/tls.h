#pragma once

#include "client/socket/tcp.h"

struct ssl_st;

namespace tw::client {

/// It is here only because firewalls pass nothing else, and it takes any certificate. What it carries is
/// sealed with the ticket's key, so an impostor could do no more than any router does to UDP.
class Tls {
 public:
  /// What OpenSSL reads and writes.
  struct Line {
    Tcp& tcp;
    std::size_t bytes_read = 0;  ///< In this call.
  };

  Tls(Tcp& tcp, const std::string& host);
  Tls(const Tls&) = delete;

  /// As Tcp's. Both also advance the handshake. After a write that moves nothing, the next must be the same.
  std::size_t write(ByteView bytes);
  std::size_t read(ByteSpan buffer);
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  std::size_t moved(int result);
  void fail();

  Line line_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  std::string failure_;
};

}  // namespace tw::client
