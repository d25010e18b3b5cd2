#include "control/joining/own_secrets.h"

#include "control/joining/rotation.h"

namespace tw::control {

std::vector<Secret> OwnSecrets::held() const {
  const Mesh& mesh = *context_.mesh;
  std::vector<Secret> secrets{mesh.secret};
  if (mesh.other_secret) secrets.push_back(*mesh.other_secret);
  if (in_file_ && !mesh.accepts(*in_file_)) secrets.push_back(*in_file_);
  return secrets;
}

bool OwnSecrets::read(const Secret& secret) {
  in_file_ = secret;
  return lacking_since_ != kNever;
}

bool OwnSecrets::fill_in(joining::Terms& terms) {
  const std::vector<Secret> secrets = held();
  if (std::ranges::none_of(secrets, [&](const Secret& secret) { return terms.names(secret); })) return false;
  refusals_ = 0;
  const bool lacks = !terms.fill_in(secrets);
  if (lacks == (lacking_since_ != kNever)) return true;
  lacking_since_ = lacks ? context_.now : kNever;
  tell_listed();
  if (lacks) {
    context_.host.log(ControlHost::Severity::kWarning,
                      "new_secret_missing advice=\"put it in the --secret-file within two minutes\"");
  }
  return true;
}

bool OwnSecrets::review() {
  if (lacking_since_ == kNever) return false;
  if (context_.now >= told_at_ + 1s) tell_listed();
  return context_.now > lacking_since_ + joining::kSecretAwaitedFor;
}

void OwnSecrets::tell_listed() {
  told_at_ = context_.now;
  for (const Relay& relay : context_.mesh->listed())
    context_.post(relay.trunk_address, joining::SecretLack{context_.self, lacking_since_ != kNever});
}

Secret OwnSecrets::to_try() const {
  const std::vector<Secret> secrets = held();
  return secrets[refusals_ % secrets.size()];
}

}  // namespace tw::control
