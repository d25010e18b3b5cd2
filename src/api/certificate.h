#pragma once

#include <ctime>
#include <memory>

#include "config/mesh_file.h"

struct gnutls_certificate_credentials_st;

namespace tw::api {

/// Enough to tell a certificate from its renewal, and from one for another relay.
struct CertificateFacts {
  std::vector<std::string> names;  ///< Its subject, and then its DNS names, and its addresses in hexadecimal.
  std::int64_t begins_s = 0;       ///< This and the next, since 1970.
  std::int64_t expires_s = 0;
};

/// Of the first in a PEM file. Nothing if that cannot be read.
std::optional<CertificateFacts> read_certificate(const std::filesystem::path& path);

/// A TLS certificate chain with its private key, in memory.
class Certificate {
 public:
  using Credentials = gnutls_certificate_credentials_st;

  /// Throws std::runtime_error if either file cannot be read, or if they do not belong together.
  explicit Certificate(const TlsFiles& files);

  [[nodiscard]] Credentials* credentials() const { return credentials_.get(); }
  [[nodiscard]] const CertificateFacts& facts() const { return facts_; }
  /// Why browsers or the client library could not even finish a handshake with it.
  [[nodiscard]] std::optional<std::string> why_unusable() const;
  /// Why no browser would take it from "HOST:PORT" at that time, whoever signed it.
  [[nodiscard]] std::optional<std::string> flaw_for(std::string_view address, std::time_t now) const;

 private:
  std::unique_ptr<Credentials, void (*)(Credentials*)> credentials_;
  CertificateFacts facts_;
};

}  // namespace tw::api
