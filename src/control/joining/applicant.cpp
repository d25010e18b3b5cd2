#include "control/joining/applicant.h"

#include "control/joining/members.h"

namespace tw::joining {

std::shared_ptr<const Mesh> first_mesh_of(RelayId self, std::shared_ptr<const Mesh> mesh) {
  if (mesh->joined().empty()) return mesh;
  Mesh first = listed_part_of(*mesh);
  if (is_joined(self)) {
    first.relays.push_back(*mesh->find(self));
    first.told_public_key = mesh->public_key();
    first.signing_key = {};
  }
  return std::make_shared<const Mesh>(std::move(first));
}

Applicant::Applicant(Member member, std::vector<Secret> secrets, const Secret& seed,
                     const std::optional<PublicKey>& trusted)
    : member_(std::move(member)), secrets_(std::move(secrets)), trusted_(trusted), random_(seed) {
  draw_identity();
}

void Applicant::draw_identity() {
  asked_.clear();
  member_.relay.id = draw_id(random_);
  if (!named_) member_.relay.name = unique_name(member_.site, member_.relay.id);
}

void Applicant::ask(const Address& listed, Outlet& outlet) {
  for (const Secret& secret : secrets_) {
    asked_.push_back({random_() | 1, listed, secret});
    post({asked_.back().question, secret, Application{member_}}, listed, random_, outlet);
  }
}

void Applicant::receive(ByteView datagram) {
  EnvelopeReader::Outcome outcome = reader_.read(datagram, secrets_.front(), secrets_.back());
  const bool has_bounced = std::holds_alternative<Bounce>(outcome);
  if (auto* const bounced = std::get_if<Bounce>(&outcome))
    outcome = Envelope{bounced->question, {}, Refused{std::move(bounced->why)}};
  auto* const envelope = std::get_if<Envelope>(&outcome);
  if (envelope == nullptr || mesh_) return;
  const auto asked = std::ranges::find(asked_, envelope->question, &Asked::question);
  if (asked == asked_.end()) return;

  asked->bounced = has_bounced;
  if (auto* const refused = std::get_if<Refused>(&envelope->message)) {
    asked->refusal = std::move(refused->why);
  } else if (std::holds_alternative<NumberTaken>(envelope->message)) {
    draw_identity();
  } else if (auto* const told = std::get_if<SignedTerms>(&envelope->message)) {
    told->terms.correct_loopback(asked->address);
    asked->refusal = take(std::move(*told), asked->question);
  }
}

std::optional<std::string> Applicant::take(SignedTerms told, std::uint64_t question) {
  Mesh& mesh = told.terms.mesh;
  if (trusted_ && !is_signed(*trusted_, told.terms.statement(question), told.signature))
    return "the public key is not that of its mesh";
  if (std::ranges::none_of(secrets_, [&](const Secret& secret) { return told.terms.names(secret); }))
    return "its mesh has another secret";
  if (!told.terms.fill_in(secrets_))
    return "the secret is being rotated, so the --secret-file must hold both the old and the new one, a line "
           "each";
  Member admitted = member_;
  if (std::optional<std::string> objection = admitted.apply_to(mesh)) return objection;
  mesh.relays.push_back(admitted.relay_in(mesh));
  mesh_ = std::move(mesh);
  return std::nullopt;
}

std::optional<std::string> Applicant::refusal_by(const Address& listed) const {
  const Asked* telling = nullptr;
  for (const Secret& secret : secrets_) {
    const auto found = std::ranges::find_if(asked_, [&](const Asked& asked) {
      return asked.address == listed && asked.secret == secret && asked.refusal;
    });
    if (found == asked_.end()) return std::nullopt;
    if (telling == nullptr || telling->bounced) telling = &*found;
  }
  return telling != nullptr ? telling->refusal : std::nullopt;
}

}  // namespace tw::joining
