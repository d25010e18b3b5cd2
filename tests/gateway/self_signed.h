#pragma once

#include <gnutls/x509.h>

#include "base/check.h"
#include "gateway/gateway.h"

namespace tw::gateway {

/// A fresh P-256 key, and a certificate with about that many bytes of names.
inline Credentials self_signed(std::size_t name_bytes = 0) {
  gnutls_x509_privkey_t key = nullptr;
  gnutls_x509_crt_t certificate = nullptr;
  gnutls_certificate_credentials_t both = nullptr;
  TW_CHECK(gnutls_x509_privkey_init(&key) == 0 && gnutls_x509_crt_init(&certificate) == 0 &&
           gnutls_certificate_allocate_credentials(&both) == 0);
  TW_CHECK(gnutls_x509_privkey_generate(key, GNUTLS_PK_ECDSA, 256, 0) == 0);
  gnutls_x509_crt_set_version(certificate, 3);
  gnutls_x509_crt_set_serial(certificate, "\1", 1);
  gnutls_x509_crt_set_dn(certificate, "CN=gateway", nullptr);
  gnutls_x509_crt_set_activation_time(certificate, 1);
  gnutls_x509_crt_set_expiration_time(certificate, 2);
  gnutls_x509_crt_set_key(certificate, key);
  const std::string name = "https://gateway.test/" + std::string(name_bytes, 'a');
  gnutls_x509_crt_set_subject_alt_name(certificate, GNUTLS_SAN_URI, name.data(),
                                       static_cast<unsigned>(name.size()), GNUTLS_FSAN_SET);
  TW_CHECK(gnutls_x509_crt_sign2(certificate, certificate, key, GNUTLS_DIG_SHA256, 0) == 0);
  TW_CHECK(gnutls_certificate_set_x509_key(both, &certificate, 1, key) == 0);
  gnutls_x509_crt_deinit(certificate);
  gnutls_x509_privkey_deinit(key);
  return {both, gnutls_certificate_free_credentials};
}

}  // namespace tw::gateway
