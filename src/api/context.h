// What the API knows without asking the relay. A reload replaces it whole.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/certificate.h"
#include "config/mesh_file.h"
#include "game/game.h"

namespace tw::api {

/// The mesh file's tokens.
class Keyring {
 public:
  explicit Keyring(const MeshFile& file);

  /// The scope of the token in an Authorization header. Its time tells nothing about any of ours.
  [[nodiscard]] std::optional<Scope> scope_of(std::string_view authorization) const;

 private:
  struct Key {
    Secret digest{};  ///< Digests all have one length, so comparing them does not reveal a token's.
    Scope scope = Scope::kRead;
  };

  std::vector<Key> keys_;
};

struct Context {
  Keyring keyring;
  Mesh mesh;
  GameShelf games;                                 ///< At least one.
  std::string run;                                 ///< Names this run of the process.
  std::shared_ptr<const Certificate> certificate;  ///< None for plain HTTP.
};

}  // namespace tw::api
