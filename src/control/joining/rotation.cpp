#include "control/joining/rotation.h"

#include <fmt/format.h>

namespace tw::joining {
namespace {

constexpr std::size_t kSigningKeysKept = 8;

}  // namespace

void Rotation::follow(const Mesh& mesh, std::span<const Secret> used, Instant now) {
  const auto is_new = [&](const Secret& secret) { return std::ranges::count(accepted_, secret) == 0; };
  for (const Secret& secret : accepted_) {
    if (!mesh.accepts(secret) && (!old_ || secret == old_)) retirement_ = proof_of_retirement(secret);
  }
  const auto was_used = [&](const Secret& secret) {
    return std::ranges::count(used, name_of_secret(secret)) != 0;
  };
  other_is_old_ = mesh.other_secret && was_used(*mesh.other_secret);
  if (!mesh.other_secret) {
    old_ = mesh.secret;
    if (accepted_.size() > 1) held_.clear();
  } else if (is_new(mesh.secret) || is_new(*mesh.other_secret)) {
    began_at_ = now;
    // A file from before the last step brings the old secret back, and does not make it the new one.
    old_ = other_is_old_ ? mesh.other_secret : mesh.secret;
    if ((was_used(mesh.secret) || !is_new(mesh.secret)) == other_is_old_) old_.reset();
    for (const Relay& relay : mesh.joined()) held_.try_emplace(relay.id, Secret{});
  }
  accepted_ = {mesh.secret};
  if (mesh.other_secret && mesh.other_secret != mesh.secret) accepted_.push_back(*mesh.other_secret);
  std::erase_if(held_, [&](const auto& entry) { return mesh.find(entry.first) == nullptr; });

  if (!signing_keys_.empty() && signing_keys_.front().second == mesh.signing_key) return;
  signing_keys_.emplace_front(public_key_of(mesh.signing_key), mesh.signing_key);
  if (signing_keys_.size() > kSigningKeysKept) signing_keys_.pop_back();
}

bool Rotation::lacks_secret(RelayId joined, Instant now) const {
  const auto found = held_.find(joined);
  return accepted_.size() > 1 && now <= began_at_ + kSwapHeldUpMax && found != held_.end() && !found->second;
}

std::optional<std::string> Rotation::objection_to(const Mesh& next, const Mesh& present, Instant now) const {
  if (next.secret == present.secret || next.secret == old_ || now > began_at_ + kSwapHeldUpMax)
    return std::nullopt;
  const Secret both = name_of_both_secrets(present);
  std::vector<std::string_view> names;
  for (const Relay& relay : present.joined()) {
    const auto found = held_.find(relay.id);
    if (found != held_.end() && found->second != both) names.emplace_back(relay.name);
  }
  if (names.empty()) return std::nullopt;
  return fmt::format(
      "{} of the joined relays, such as \"{}\", have not shown that they have the new secret: put it in "
      "their --secret-file or stop "
      "them, "
      "and reload again",
      names.size(), names.front());
}

const Secret& Rotation::signing_key_for(const PublicKey& trusted) const {
  const auto found = std::ranges::find(signing_keys_, trusted, &std::pair<PublicKey, Secret>::first);
  return (found != signing_keys_.end() ? *found : signing_keys_.front()).second;
}

}  // namespace tw::joining
