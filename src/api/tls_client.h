#pragma once

#include <httplib.h>

namespace tw::api {

/// httplib takes a certificate whose common name matches though it lists other names, lets a wildcard stand
/// for part of an address, and compares only the start of an address. This one has OpenSSL check the name
/// too.
class TlsClient final : public httplib::SSLClient {
 public:
  TlsClient(const std::string& host, int port);

 private:
  static int verify(X509_STORE_CTX* chain, void* self);
};

}  // namespace tw::api
