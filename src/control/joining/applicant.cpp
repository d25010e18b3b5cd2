#include "control/joining/applicant.h"

#include "control/joining/members.h"

namespace tw::joining {

std::shared_ptr<const Mesh> first_mesh_of(RelayId self, std::shared_ptr<const Mesh> mesh) {
  if (mesh->joined().empty()) return mesh;
  Mesh first = Terms::of(*mesh).mesh;
  if (is_joined(self)) first.relays.push_back(*mesh->find(self));
  return std::make_shared<const Mesh>(std::move(first));
}

Applicant::Applicant(Member member, const Secret& secret, const Secret& seed)
    : member_(std::move(member)), secret_(secret), random_(seed) {
  draw_identity();
}

void Applicant::draw_identity() {
  asked_.clear();
  member_.relay.id = draw_id(random_);
  if (!named_) member_.relay.name = unique_name(member_.site, member_.relay.id);
}

void Applicant::ask(const Address& listed, Outlet& outlet) {
  asked_.push_back({random_() | 1, listed});
  post({asked_.back().question, secret_, Application{member_}}, listed, random_, outlet);
}

void Applicant::receive(ByteView datagram) {
  EnvelopeReader::Outcome outcome = reader_.read(datagram, secret_);
  if (auto* const bounced = std::get_if<Bounce>(&outcome))
    outcome = Envelope{bounced->question, {}, Refused{std::move(bounced->why)}};
  auto* const envelope = std::get_if<Envelope>(&outcome);
  if (envelope == nullptr || mesh_) return;
  const auto asked = std::ranges::find(asked_, envelope->question, &Asked::question);
  if (asked == asked_.end()) return;

  if (auto* const refused = std::get_if<Refused>(&envelope->message)) {
    asked->refusal = std::move(refused->why);
  } else if (std::holds_alternative<NumberTaken>(envelope->message)) {
    draw_identity();
  } else if (auto* const terms = std::get_if<Terms>(&envelope->message)) {
    asked->refusal = member_.objection_in(terms->mesh);
    if (asked->refusal) return;
    terms->mesh.relays.push_back(member_.relay_in(terms->mesh));
    mesh_ = std::move(terms->mesh);
  }
}

std::optional<std::string> Applicant::refusal_by(const Address& listed) const {
  const auto found = std::ranges::find_if(
      asked_, [&](const Asked& asked) { return asked.address == listed && asked.refusal; });
  return found != asked_.end() ? found->refusal : std::nullopt;
}

}  // namespace tw::joining
