#include "api/certificate.h"

#include <fmt/format.h>
#include <gnutls/gnutls.h>
#include <gnutls/x509.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <new>

#include "base/bytes.h"
#include "config/discretion.h"
#include "net/descriptor.h"

namespace tw::api {
namespace {

Certificate::Credentials* allocate() {
  Certificate::Credentials* credentials = nullptr;
  if (gnutls_certificate_allocate_credentials(&credentials) < 0) throw std::bad_alloc();
  return credentials;
}

using Parsed = std::unique_ptr<gnutls_x509_crt_int, void (*)(gnutls_x509_crt_t)>;

/// Null if it is no certificate.
Parsed parse(const gnutls_datum_t& encoded, gnutls_x509_crt_fmt_t format) {
  gnutls_x509_crt_t certificate = nullptr;
  if (gnutls_x509_crt_init(&certificate) < 0) throw std::bad_alloc();
  Parsed owner(certificate, gnutls_x509_crt_deinit);
  if (gnutls_x509_crt_import(certificate, &encoded, format) < 0) owner.reset();
  return owner;
}

Parsed first_of(Certificate::Credentials* credentials) {
  gnutls_datum_t first{};
  gnutls_certificate_get_crt_raw(credentials, 0, 0, &first);
  return parse(first, GNUTLS_X509_FMT_DER);
}

std::optional<CertificateFacts> facts_of(const Parsed& parsed) {
  gnutls_x509_crt_int* const certificate = parsed.get();
  if (certificate == nullptr) return std::nullopt;

  CertificateFacts facts{.begins_s = gnutls_x509_crt_get_activation_time(certificate),
                         .expires_s = gnutls_x509_crt_get_expiration_time(certificate)};
  std::array<char, 1024> name{};
  std::size_t size = name.size();
  facts.names.emplace_back(name.data(),
                           gnutls_x509_crt_get_dn(certificate, name.data(), &size) < 0 ? 0 : size);
  for (unsigned index = 0;; ++index) {
    size = name.size();
    const int kind = gnutls_x509_crt_get_subject_alt_name(certificate, index, name.data(), &size, nullptr);
    if (kind < 0) break;
    const std::string_view listed(name.data(), size);
    if (kind == GNUTLS_SAN_DNSNAME) facts.names.emplace_back(listed);
    if (kind == GNUTLS_SAN_IPADDRESS) facts.names.push_back(to_hex(bytes_of(listed)));
  }
  std::sort(facts.names.begin() + 1, facts.names.end());
  return facts;
}

using KeyId = std::array<unsigned char, 32>;

/// GnuTLS compares the two itself only for some kinds of key.
bool has_its_own_key(Certificate::Credentials* credentials) {
  gnutls_x509_privkey_t key = nullptr;
  gnutls_x509_crt_t* chain = nullptr;
  unsigned length = 0;
  KeyId held{};
  KeyId certified{};
  std::size_t size = held.size();
  const bool read =
      gnutls_certificate_get_x509_key(credentials, 0, &key) >= 0 &&
      gnutls_certificate_get_x509_crt(credentials, 0, &chain, &length) >= 0 &&
      gnutls_x509_privkey_get_key_id(key, GNUTLS_KEYID_USE_SHA256, held.data(), &size) >= 0 &&
      gnutls_x509_crt_get_key_id(chain[0], GNUTLS_KEYID_USE_SHA256, certified.data(), &size) >= 0;
  gnutls_x509_privkey_deinit(key);
  std::for_each_n(chain, length, gnutls_x509_crt_deinit);
  gnutls_free(chain);
  return read && held == certified;
}

}  // namespace

std::optional<CertificateFacts> read_certificate(const std::filesystem::path& path) {
  gnutls_datum_t text{};
  if (gnutls_load_file(path.c_str(), &text) < 0) return std::nullopt;
  const std::unique_ptr<void, void (*)(void*)> owner(text.data, gnutls_free);
  return facts_of(parse(text, GNUTLS_X509_FMT_PEM));
}

Certificate::Certificate(const TlsFiles& files)
    : credentials_(allocate(), gnutls_certificate_free_credentials) {
  // GnuTLS would say neither which file nor why.
  for (const auto& path : {files.certificate, files.key}) {
    const std::string what = "cannot read " + path_without_secrets(path);
    net::checked(access(path.c_str(), R_OK), what);
  }
  int result = gnutls_certificate_set_x509_key_file(credentials(), files.certificate.c_str(),
                                                    files.key.c_str(), GNUTLS_X509_FMT_PEM);
  if (result >= 0 && !has_its_own_key(credentials())) result = GNUTLS_E_CERTIFICATE_KEY_MISMATCH;
  if (result < 0) {
    throw std::runtime_error(fmt::format("{} and {} are not a PEM certificate and its key: {}",
                                         files.certificate.string(), files.key.string(),
                                         gnutls_strerror(result)));
  }
  facts_ = facts_of(first_of(credentials())).value_or(CertificateFacts{});
}

std::optional<std::string> Certificate::why_unusable() const {
  unsigned bits = 0;
  const int kind = gnutls_x509_crt_get_pk_algorithm(first_of(credentials()).get(), &bits);
  if (kind != GNUTLS_PK_RSA && kind != GNUTLS_PK_ECDSA) return "its key is neither plain RSA nor ECDSA";
  if (kind == GNUTLS_PK_ECDSA && bits != 256 && bits != 384) return "its key's curve is not P-256 or P-384";
  const auto signer = gnutls_sign_get_pk_algorithm(static_cast<gnutls_sign_algorithm_t>(
      gnutls_x509_crt_get_signature_algorithm(first_of(credentials()).get())));
  if (signer == GNUTLS_PK_EDDSA_ED25519 || signer == GNUTLS_PK_EDDSA_ED448) return "it is signed with EdDSA";
  // The client library of 0.6 takes no message that is longer than a record.
  constexpr std::size_t kRecordBytesMax = 16U << 10;
  constexpr std::size_t kLengthBytes = 3;
  std::size_t message_bytes = 1 + 2 * kLengthBytes;
  gnutls_datum_t each{};
  for (unsigned index = 0; gnutls_certificate_get_crt_raw(credentials(), 0, index, &each) == 0; ++index)
    message_bytes += kLengthBytes + each.size;
  if (message_bytes > kRecordBytesMax) return "its chain is over the 16 KiB that clients of 0.6 take";
  return std::nullopt;
}

std::optional<std::string> Certificate::flaw_for(std::string_view address, std::time_t now) const {
  if (now > facts_.expires_s) return "it has expired";
  if (auto why = why_unusable()) return why;
  std::string host(address.substr(0, address.rfind(':')));
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  // GnuTLS would make do with the subject, which browsers ignore.
  if (facts_.names.size() > 1 &&
      gnutls_x509_crt_check_hostname(first_of(credentials()).get(), host.c_str()) != 0)
    return std::nullopt;
  return "its subjectAltName does not list " + host;
}

}  // namespace tw::api
