#include "control/joining/rotation.h"

#include <fmt/format.h>

namespace tw::joining {
namespace {

constexpr Duration kLackStands = 5s;
constexpr std::size_t kSigningKeysKept = 8;

}  // namespace

void Rotation::follow(const Mesh& mesh, Instant now) {
  const auto is_new = [&](const Secret& secret) { return std::ranges::count(accepted_, secret) == 0; };
  for (const Secret& secret : accepted_) {
    if (!mesh.accepts(secret) && (!old_ || secret == old_)) retirement_ = proof_of_retirement(secret);
  }
  if (!mesh.other_secret) {
    old_ = mesh.secret;
  } else if (is_new(mesh.secret) || is_new(*mesh.other_secret)) {
    began_at_ = now;
    // A file from before the last step brings the old secret back, and does not make it the new one.
    const bool is_plain = !is_new(mesh.secret) && proof_of_retirement(*mesh.other_secret) != retirement_;
    old_ = is_plain ? std::optional(mesh.secret) : std::nullopt;
  }
  accepted_ = {mesh.secret};
  if (mesh.other_secret && mesh.other_secret != mesh.secret) accepted_.push_back(*mesh.other_secret);
  std::erase_if(lacking_, [&](const auto& entry) {
    return mesh.find(entry.first) == nullptr && now > entry.second + kLackStands;
  });

  if (!signing_keys_.empty() && signing_keys_.front().second == mesh.signing_key) return;
  signing_keys_.emplace_front(public_key_of(mesh.signing_key), mesh.signing_key);
  if (signing_keys_.size() > kSigningKeysKept) signing_keys_.pop_back();
}

void Rotation::note(const SecretLack& lack, Instant now) {
  lacking_[lack.from] = lack.lacks ? now : kLongAgo;
}

bool Rotation::is_newest(const Secret& secret) const {
  return accepted_.size() == 1 || (old_ && secret != *old_);
}

bool Rotation::lacks_secret(RelayId joined, Instant now) const {
  const auto found = lacking_.find(joined);
  return found != lacking_.end() && now < found->second + kLackStands;
}

std::optional<std::string> Rotation::objection_to(const Mesh& next, const Mesh& present, Instant now) const {
  if (next.secret == present.secret || next.secret == old_ || now > began_at_ + kSwapHeldUpMax)
    return std::nullopt;
  std::vector<std::string_view> names;
  for (const Relay& relay : present.joined()) {
    if (lacks_secret(relay.id, now)) names.emplace_back(relay.name);
  }
  if (names.empty()) return std::nullopt;
  return fmt::format(
      "{} of the joined relays, such as \"{}\", lack the new secret: put it in their --secret-file or stop "
      "them, "
      "and reload again",
      names.size(), names.front());
}

const Secret& Rotation::signing_key_for(const PublicKey& trusted) const {
  const auto found = std::ranges::find(signing_keys_, trusted, &std::pair<PublicKey, Secret>::first);
  return (found != signing_keys_.end() ? *found : signing_keys_.front()).second;
}

}  // namespace tw::joining
