// What a listed relay remembers as its secrets and its signing key change.
//
// No secret is ever sent, since nothing tells a joined relay from anybody else who has one of the two. Each
// reads them from its own file.
#pragma once

#include <deque>
#include <map>

#include "control/joining/messages.h"

namespace tw::joining {

/// A joined relay waits this long for a new secret to reach its file, and then drains.
inline constexpr Duration kSecretAwaitedFor = 2min;

/// Only a relay that had the secret can tell this, and it does so only once it accepts the secret no more.
inline Secret proof_of_retirement(const Secret& secret) {
  return derive(secret, "retired");
}

class Rotation {
 public:
  /// From a rotation's start. Whoever has the old secret must not be able to hold it up for good.
  static constexpr Duration kSwapHeldUpMax = 5min;

  Rotation(const Mesh& mesh, std::span<const Secret> used, Instant now) { follow(mesh, used, now); }

  /// `used` is Lineage::secrets.
  void follow(const Mesh& mesh, std::span<const Secret> used, Instant now);
  void note(const SecretsHeld& held) { held_[held.from] = held.both; }

  [[nodiscard]] bool other_is_old() const { return other_is_old_; }
  /// Of the last secret that we saw retired.
  [[nodiscard]] const std::optional<Secret>& retirement() const { return retirement_; }
  /// For as long as that holds the swap up.
  [[nodiscard]] bool lacks_secret(RelayId joined, Instant now) const;
  /// If `next` sends with a secret that joined relays may lack, which would cut them off in mid-match.
  [[nodiscard]] std::optional<std::string> objection_to(const Mesh& next, const Mesh& present,
                                                        Instant now) const;
  /// The key that a joined relay still trusts, if we have had it, and otherwise the present one.
  [[nodiscard]] const Secret& signing_key_for(const PublicKey& trusted) const;

 private:
  std::vector<Secret> accepted_;
  Instant began_at_{};
  std::optional<Secret> old_;  ///< If we can tell.
  bool other_is_old_ = false;
  std::optional<Secret> retirement_;
  /// What each joined relay last said. All zeros for one that was there at the first step, and has not.
  std::map<RelayId, std::optional<Secret>> held_;
  std::deque<std::pair<PublicKey, Secret>> signing_keys_;  ///< The newest first.
};

}  // namespace tw::joining
