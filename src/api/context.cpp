#include "api/context.h"

#include <strings.h>

#include <algorithm>

namespace tw::api {
namespace {

Secret digest_of(std::string_view token) {
  return keyed_hash(Secret{}, bytes_of(token));
}

struct SharedSettings {
  struct SitePlace {
    std::string site;
    std::array<std::uint64_t, 2> bits{};

    void fields(auto& io) { io(site, bits); }
  };

  Keyring keyring;
  std::string mesh_file;
  std::vector<SitePlace> places{};

  void fields(auto& io) { io(keyring, mesh_file, places); }
};

}  // namespace

Bytes Context::shared_settings() const {
  SharedSettings shared{keyring, mesh_file};
  for (const auto& [site, place] : places)
    shared.places.push_back({site, std::bit_cast<std::array<std::uint64_t, 2>>(place)});
  return encode(shared);
}

void Context::take_shared_settings(ByteView settings) {
  const SharedSettings shared = decode<SharedSettings>(settings).value_or(SharedSettings{});
  keyring = shared.keyring;
  mesh_file = shared.mesh_file;
  places.clear();
  for (const auto& [site, bits] : shared.places) places[site] = std::bit_cast<Place>(bits);
}

Keyring::Keyring(const MeshFile& file) : keys_{{digest_of(file.token), {"", Scope::kOperate}}} {
  for (const ScopedToken& token : file.tokens) {
    keys_.push_back({digest_of(token.token), {token.name, token.scope, token.games}});
    if (!token.other_token.empty()) keys_.back().other_digest = digest_of(token.other_token);
  }
}

std::optional<Scope> Keyring::scope_of(std::string_view authorization) const {
  const Bearer* const bearer = bearer_of(authorization);
  return bearer != nullptr ? std::optional(bearer->scope) : std::nullopt;
}

const Bearer* Keyring::bearer_of(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (authorization.size() < kScheme.size() ||
      strncasecmp(authorization.data(), kScheme.data(), kScheme.size()) != 0) {
    return nullptr;
  }
  // HTTP allows blanks around a header's value, and no token holds one.
  std::string token(authorization.substr(kScheme.size()));
  token.erase(0, token.find_first_not_of(" \t"));
  token.erase(token.find_last_not_of(" \t") + 1);

  const Secret digest = digest_of(token);
  const Bearer* bearer = nullptr;
  for (const Key& key : keys_) {
    if (secrets_equal(key.digest, digest) || (key.other_digest && secrets_equal(*key.other_digest, digest)))
      bearer = &key.bearer;
  }
  return bearer;
}

}  // namespace tw::api
