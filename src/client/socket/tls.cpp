#include "client/socket/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace tw::client {
namespace {

/// OpenSSL reads on for as long as it finds records that carry no data, and a peer can send those for ever.
constexpr std::size_t kBytesPerCallMax = 16 * 1024;

int push(BIO* link, const char* from, std::size_t size, std::size_t* count) {
  *count = static_cast<Tls::Line*>(BIO_get_data(link))->tcp.write(bytes_of(std::string_view(from, size)));
  BIO_clear_retry_flags(link);
  if (*count == 0) BIO_set_retry_write(link);
  return *count > 0 ? 1 : 0;
}

int pull(BIO* link, char* to, std::size_t size, std::size_t* count) {
  Tls::Line& line = *static_cast<Tls::Line*>(BIO_get_data(link));
  *count =
      line.bytes_read < kBytesPerCallMax ? line.tcp.read({reinterpret_cast<std::uint8_t*>(to), size}) : 0;
  line.bytes_read += *count;
  BIO_clear_retry_flags(link);
  if (*count == 0) BIO_set_retry_read(link);
  return *count > 0 ? 1 : 0;
}

/// This and the next are never freed, since a game may close its client while the process exits.
const BIO_METHOD* over_tcp() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "tcp");
    BIO_meth_set_write_ex(method, push);
    BIO_meth_set_read_ex(method, pull);
    BIO_meth_set_ctrl(method, [](BIO* /*link*/, int order, auto number, void* /*pointer*/) {
      return static_cast<decltype(number)>(order == BIO_CTRL_FLUSH);
    });
    return method;
  }();
  return kMethod;
}

SSL_CTX* client_context() {
  static SSL_CTX* const kContext = SSL_CTX_new(TLS_client_method());
  return kContext;
}

}  // namespace

Tls::Tls(Tcp& tcp, const std::string& host) : line_{tcp}, session_(SSL_new(client_context()), SSL_free) {
  BIO* const link = session_ ? BIO_new(over_tcp()) : nullptr;
  if (link == nullptr) {
    fail();
    return;
  }
  BIO_set_data(link, &line_);
  BIO_set_init(link, 1);
  SSL_set_bio(session_.get(), link, link);
  SSL_set_security_level(session_.get(), 0);
  // Many inspecting proxies lack RFC 5746, which guards only a renegotiation.
  SSL_set_options(session_.get(), SSL_OP_LEGACY_SERVER_CONNECT | SSL_OP_NO_RENEGOTIATION);
  const bool is_name =
      host.find(':') == std::string::npos && host.find_first_not_of("0123456789.") != std::string::npos;
  std::string name = host;
  if (is_name) SSL_ctrl(session_.get(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, name.data());
  SSL_set_connect_state(session_.get());
}

std::size_t Tls::write(ByteView bytes) {
  ERR_clear_error();  // The game may have left one, which would pass for ours.
  return moved(SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

std::size_t Tls::read(ByteSpan buffer) {
  ERR_clear_error();
  return moved(SSL_read(session_.get(), buffer.data(), static_cast<int>(buffer.size())));
}

std::size_t Tls::moved(int result) {
  line_.bytes_read = 0;
  if (result > 0) return static_cast<std::size_t>(result);
  const int error = SSL_get_error(session_.get(), result);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) fail();
  return 0;
}

void Tls::fail() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  failure_ = reason != nullptr ? std::string("TLS: ") + reason : "the connection was closed";
  ERR_clear_error();
}

}  // namespace tw::client
