// Who may be told both secrets of a rotation. Whoever has only the old one must not learn the new, unless it
// is a relay that had joined before the rotation began.
#pragma once

#include "mesh/mesh.h"

namespace tw::joining {

/// The same whichever of the two is in use. All zeros outside a rotation.
inline Secret proof_of_both_secrets(const Mesh& mesh) {
  if (!mesh.other_secret) return {};
  const auto [low, high] = std::minmax(mesh.secret, *mesh.other_secret);
  return derive(low, "both secrets", high);
}

/// Only a relay that had the secret can tell this, and it does so only once it accepts the secret no more.
inline Secret proof_of_retirement(const Secret& secret) {
  return derive(secret, "retired");
}

class Rotation {
 public:
  /// A relay that starts amid a rotation has yet to hear of those that joined before it.
  Rotation(const Mesh& mesh, Instant now)
      : proof_(proof_of_both_secrets(mesh)), began_at_(now + kJoinedForgottenAfter) {
    follow(mesh, now);
  }

  void follow(const Mesh& mesh, Instant now) {
    if (std::exchange(proof_, proof_of_both_secrets(mesh)) != proof_of_both_secrets(mesh)) began_at_ = now;
    if (old_ && !mesh.accepts(*old_)) retirement_ = proof_of_retirement(*std::exchange(old_, std::nullopt));
    if (!mesh.other_secret) old_ = mesh.secret;
  }

  /// Whether a holder of this secret, which the mesh accepts, has nothing to gain from the other.
  [[nodiscard]] bool is_newest(const Secret& secret) const {
    return proof_ == Secret{} || (old_ && secret != *old_);
  }
  [[nodiscard]] bool is_proof(const Secret& proof) const { return secrets_equal(proof, proof_); }
  [[nodiscard]] Instant began_at() const { return began_at_; }
  /// Of the last secret that we saw retired.
  [[nodiscard]] const std::optional<Secret>& retirement() const { return retirement_; }

 private:
  Secret proof_;
  Instant began_at_;
  std::optional<Secret> old_;  ///< If we saw the rotation begin.
  std::optional<Secret> retirement_;
};

}  // namespace tw::joining
