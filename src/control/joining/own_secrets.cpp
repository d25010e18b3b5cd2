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

bool OwnSecrets::fill_in(joining::SignedTerms& told) {
  joining::Terms& terms = told.terms;
  const std::vector<Secret> secrets = held();
  if (std::ranges::none_of(secrets, [&](const Secret& secret) { return terms.names(secret); })) return false;
  refusals_ = 0;
  const bool has_all = terms.fill_in(secrets);
  const bool lacks =
      !has_all && (!told.other_is_old || name_of_secret(terms.mesh.secret) != terms.secret_name);
  if (lacks == (lacking_since_ != kNever)) return true;
  lacking_since_ = lacks ? context_.now : kNever;
  if (lacks) {
    context_.host.log(ControlHost::Severity::kWarning,
                      "new_secret_missing advice=\"put it in the --secret-file within two minutes\"");
  }
  return true;
}

bool OwnSecrets::review() {
  const bool lacks = lacking_since_ != kNever;
  if (!lacks && !context_.mesh->other_secret) return false;
  joining::SecretsHeld word{context_.self};
  if (!lacks) word.both = joining::name_of_both_secrets(*context_.mesh);
  if (std::exchange(told_, word.both) != word.both) pause_ = {};
  if (context_.now >= told_at_ + pause_) {
    told_at_ = context_.now;
    pause_ = std::clamp<Duration>(2 * pause_, 250ms, 4s);
    for (const Relay& relay : context_.mesh->listed()) context_.post(relay.trunk_address, word);
  }
  return lacks && context_.now > lacking_since_ + joining::kSecretAwaitedFor;
}

Secret OwnSecrets::to_try() const {
  const std::vector<Secret> secrets = held();
  return secrets[refusals_ % secrets.size()];
}

}  // namespace tw::control
