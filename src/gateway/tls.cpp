#include "gateway/tls.h"

#include <gnutls/x509.h>

#include <cerrno>
#include <stdexcept>

#include "base/check.h"

namespace tw::gateway {
namespace {

constexpr std::size_t kRecordBytesMax = 16 * 1024;

using Priorities = std::unique_ptr<gnutls_priority_st, void (*)(gnutls_priority_t)>;

Priorities parse_priorities(const char* text) {
  gnutls_priority_t parsed = nullptr;
  TW_CHECK(gnutls_priority_init(&parsed, text, nullptr) == 0);
  return {parsed, gnutls_priority_deinit};
}

void require_copied(int result) {
  if (result < 0)
    throw std::runtime_error(std::string("cannot copy the gateway's certificate: ") +
                             gnutls_strerror(result));
}

}  // namespace

Pem to_pem(const Credentials& credentials) {
  Pem pem;
  gnutls_datum_t text{};
  const auto move_text_to = [&](Bytes& bytes) {
    Writer{bytes}.raw({text.data, text.size});
    gnutls_free(text.data);
  };
  gnutls_datum_t raw{};
  for (unsigned index = 0; gnutls_certificate_get_crt_raw(credentials.get(), 0, index, &raw) == 0; ++index) {
    require_copied(gnutls_pem_base64_encode2("CERTIFICATE", &raw, &text));
    move_text_to(pem.chain);
  }
  gnutls_x509_privkey_t key = nullptr;
  require_copied(gnutls_certificate_get_x509_key(credentials.get(), 0, &key));
  const std::shared_ptr<void> owner(key, gnutls_x509_privkey_deinit);
  require_copied(
      gnutls_x509_privkey_export2_pkcs8(key, GNUTLS_X509_FMT_PEM, nullptr, GNUTLS_PKCS_PLAIN, &text));
  move_text_to(pem.key);
  return pem;
}

Credentials from_pem(Pem pem) {
  gnutls_certificate_credentials_t made = nullptr;
  require_copied(gnutls_certificate_allocate_credentials(&made));
  Credentials credentials(made, gnutls_certificate_free_credentials);
  const gnutls_datum_t chain{pem.chain.data(), static_cast<unsigned>(pem.chain.size())};
  const gnutls_datum_t key{pem.key.data(), static_cast<unsigned>(pem.key.size())};
  require_copied(gnutls_certificate_set_x509_key_mem(made, &chain, &key, GNUTLS_X509_FMT_PEM));
  return credentials;
}

TlsSession::TlsSession(Credentials credentials, Over over) : credentials_(std::move(credentials)) {
  static const Priorities for_tcp = parse_priorities("NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2");
  static const Priorities for_quic =
      parse_priorities("NORMAL:-VERS-ALL:+VERS-TLS1.3:%DISABLE_TLS13_COMPAT_MODE");
  const bool is_quic = over == Over::kQuic;
  TW_CHECK(gnutls_init(&session_, GNUTLS_SERVER | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS) == 0);
  gnutls_priority_set(session_, (is_quic ? for_quic : for_tcp).get());
  gnutls_credentials_set(session_, GNUTLS_CRD_CERTIFICATE, credentials_.get());
  gnutls_handshake_set_timeout(session_, 0);
  std::string protocol = is_quic ? "h3" : "http/1.1";
  const gnutls_datum_t offered{reinterpret_cast<unsigned char*>(protocol.data()),
                               static_cast<unsigned>(protocol.size())};
  gnutls_alpn_set_protocols(session_, &offered, 1, is_quic ? unsigned{GNUTLS_ALPN_MANDATORY} : 0);
}

TlsStream::TlsStream(Credentials credentials, Bytes& output)
    : session_(std::move(credentials), TlsSession::Over::kTcp), output_(output) {
  gnutls_transport_set_ptr(session_.get(), this);
  gnutls_transport_set_push_function(session_.get(), [](void* stream, const void* from, std::size_t size) {
    Writer{static_cast<TlsStream*>(stream)->output_}.raw({static_cast<const std::uint8_t*>(from), size});
    return static_cast<ssize_t>(size);
  });
  gnutls_transport_set_pull_function(session_.get(), [](void* stream, void* to, std::size_t room) {
    ByteView& input = static_cast<TlsStream*>(stream)->input_;
    const std::size_t size = std::min(room, input.size());
    copy_bytes(std::exchange(input, input.subspan(size)).first(size), static_cast<std::uint8_t*>(to));
    errno = EAGAIN;
    return size == 0 ? -1 : static_cast<ssize_t>(size);
  });
}

bool TlsStream::read(ByteView bytes, const std::function<void(ByteView)>& take) {
  input_ = bytes;
  std::array<std::uint8_t, kRecordBytesMax> text;
  while (!input_.empty()) {
    const ssize_t result = established_ ? gnutls_record_recv(session_.get(), text.data(), text.size())
                                        : gnutls_handshake(session_.get());
    if (result == GNUTLS_E_AGAIN) continue;
    if (result < 0) gnutls_alert_send_appropriate(session_.get(), static_cast<int>(result));
    if (result < 0 || (result == 0 && std::exchange(established_, true))) return false;
    if (result > 0) take({text.data(), static_cast<std::size_t>(result)});
  }
  if (!established_) handshake_bytes_ += bytes.size();
  return handshake_bytes_ <= kHandshakeBytesMax;
}

bool TlsStream::write(ByteView text) {
  while (!text.empty()) {
    const ssize_t taken = gnutls_record_send(session_.get(), text.data(), text.size());
    if (taken <= 0) return false;
    text = text.subspan(static_cast<std::size_t>(taken));
  }
  return true;
}

}  // namespace tw::gateway
