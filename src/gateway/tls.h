// The server's end of TLS, on GnuTLS.
#pragma once

#include <gnutls/gnutls.h>

#include "gateway/gateway.h"

namespace tw::gateway {

/// The most that a client may send in its handshake. GnuTLS's own limit counts our certificates too, and
/// applies only once it holds a whole message, of up to 16 MiB.
inline constexpr std::size_t kHandshakeBytesMax = 32 * 1024;

/// Credentials, as they pass from one process to another.
struct Pem {
  Bytes chain;
  Bytes key;

  void fields(auto& io) { io(chain, key); }
};

/// Both throw std::runtime_error if GnuTLS fails.
Pem to_pem(const Credentials& credentials);
Credentials from_pem(Pem pem);

/// It keeps its certificate alive, so a renewal does not touch it.
class TlsSession {
 public:
  enum class Over : std::uint8_t { kTcp, kQuic };

  TlsSession(Credentials credentials, Over over);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession() { gnutls_deinit(session_); }

  [[nodiscard]] gnutls_session_t get() const { return session_; }

 private:
  Credentials credentials_;
  gnutls_session_t session_ = nullptr;
};

/// TLS over a byte stream, with no I/O of its own. GnuTLS would make three system calls to read one record.
class TlsStream {
 public:
  /// What must be sent is appended to `output`.
  TlsStream(Credentials credentials, Bytes& output);

  /// Hands over the text of each record that these bytes complete. False once the peer has closed or erred.
  [[nodiscard]] bool read(ByteView bytes, const std::function<void(ByteView)>& take);
  [[nodiscard]] bool write(ByteView text);

 private:
  TlsSession session_;
  Bytes& output_;
  ByteView input_;
  std::size_t handshake_bytes_ = 0;
  bool established_ = false;
};

}  // namespace tw::gateway
