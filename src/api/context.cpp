#include "api/context.h"

#include <strings.h>

#include <algorithm>

namespace tw::api {
namespace {

Secret digest_of(std::string_view token) {
  return keyed_hash(Secret{}, bytes_of(token));
}

}  // namespace

Keyring::Keyring(const MeshFile& file) : keys_{{digest_of(file.token), Scope::kOperate}} {
  for (const ScopedToken& token : file.tokens) keys_.push_back({digest_of(token.token), token.scope});
}

std::optional<Scope> Keyring::scope_of(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (authorization.size() < kScheme.size() ||
      strncasecmp(authorization.data(), kScheme.data(), kScheme.size()) != 0) {
    return std::nullopt;
  }
  // HTTP allows blanks around a header's value, and no token holds one.
  std::string token(authorization.substr(kScheme.size()));
  token.erase(0, token.find_first_not_of(" \t"));
  token.erase(token.find_last_not_of(" \t") + 1);

  const Secret digest = digest_of(token);
  std::optional<Scope> scope;
  for (const Key& key : keys_) {
    if (secrets_equal(key.digest, digest)) scope = key.scope;
  }
  return scope;
}

}  // namespace tw::api
