#pragma once

#include <memory>

#include "config/mesh_file.h"

struct gnutls_certificate_credentials_st;

namespace tw::api {

/// A TLS certificate chain with its private key, in memory.
class Certificate {
 public:
  using Credentials = gnutls_certificate_credentials_st;

  /// Throws std::runtime_error if either file cannot be read, or if they do not belong together.
  explicit Certificate(const TlsFiles& files);

  [[nodiscard]] Credentials* credentials() const { return credentials_.get(); }

 private:
  std::unique_ptr<Credentials, void (*)(Credentials*)> credentials_;
};

}  // namespace tw::api
