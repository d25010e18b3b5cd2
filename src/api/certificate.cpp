#include "api/certificate.h"

#include <fmt/format.h>
#include <gnutls/gnutls.h>
#include <unistd.h>

#include <new>

#include "config/discretion.h"
#include "net/descriptor.h"

namespace tw::api {
namespace {

Certificate::Credentials* allocate() {
  Certificate::Credentials* credentials = nullptr;
  if (gnutls_certificate_allocate_credentials(&credentials) < 0) throw std::bad_alloc();
  return credentials;
}

}  // namespace

Certificate::Certificate(const TlsFiles& files)
    : credentials_(allocate(), gnutls_certificate_free_credentials) {
  // GnuTLS would say neither which file nor why.
  for (const auto& path : {files.certificate, files.key}) {
    const std::string what = "cannot read " + path_without_secrets(path);
    net::checked(access(path.c_str(), R_OK), what);
  }
  const int result = gnutls_certificate_set_x509_key_file(credentials(), files.certificate.c_str(),
                                                          files.key.c_str(), GNUTLS_X509_FMT_PEM);
  if (result < 0) {
    throw std::runtime_error(fmt::format("{} and {} are not a PEM certificate and its key: {}",
                                         files.certificate.string(), files.key.string(),
                                         gnutls_strerror(result)));
  }
}

}  // namespace tw::api
