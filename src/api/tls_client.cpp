#include "api/tls_client.h"

#include <openssl/x509v3.h>

#include <new>

namespace tw::api {
namespace {

/// The common name counts only in a certificate that has no other names.
bool is_for(X509* certificate, const std::string& host) {
  constexpr int kNotAnAddress = -2;
  const int by_address = X509_check_ip_asc(certificate, host.c_str(), 0);
  const bool is_address = by_address != kNotAnAddress;
  const bool lists_names = X509_get_ext_by_NID(certificate, NID_subject_alt_name, -1) >= 0;
  if (is_address && lists_names) return by_address == 1;
  const unsigned flags = (is_address ? X509_CHECK_FLAG_NO_WILDCARDS : X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS) |
                         (lists_names ? X509_CHECK_FLAG_NEVER_CHECK_SUBJECT : 0);
  const std::size_t size = host.size() - (host.ends_with('.') ? 1 : 0);
  return X509_check_host(certificate, host.data(), size, flags, nullptr) == 1;
}

}  // namespace

TlsClient::TlsClient(const std::string& host, int port) : SSLClient(host, port) {
  if (ssl_context() == nullptr) throw std::bad_alloc();
  SSL_CTX_set_cert_verify_callback(ssl_context(), &verify, this);
}

/// httplib reads the error after the handshake, before it sends anything.
int TlsClient::verify(X509_STORE_CTX* chain, void* self) {
  if (X509_verify_cert(chain) != 1) return 0;
  if (is_for(X509_STORE_CTX_get0_cert(chain), static_cast<TlsClient*>(self)->host_)) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_HOSTNAME_MISMATCH);
  return 0;
}

}  // namespace tw::api
