// Asks listed relays for the mesh, on behalf of a relay that has yet to start.
#pragma once

#include "control/joining/envelope.h"

namespace tw::joining {

/// What a relay of this mesh starts with: the listed relays, and itself.
std::shared_ptr<const Mesh> first_mesh_of(RelayId self, std::shared_ptr<const Mesh> mesh);

class Applicant {
 public:
  /// It draws the id, and the name if there is none. Answers come to the member's trunk address, which shows
  /// that the mesh can reach it there. With no `trusted` key, it trusts whoever has seen its random question.
  /// Amid a rotation it needs both `secrets`, in either order.
  Applicant(Member member, std::vector<Secret> secrets, const Secret& seed,
            const std::optional<PublicKey>& trusted = {});

  /// Repeat it for as long as there is no answer.
  void ask(const Address& listed, Outlet& outlet);
  void receive(ByteView datagram);

  [[nodiscard]] const Relay& relay() const { return member_.relay; }
  /// The listed relays and this one, once it has been admitted.
  [[nodiscard]] const std::optional<Mesh>& mesh() const { return mesh_; }
  /// What the relay at that address has against it, once it has refused each secret.
  [[nodiscard]] std::optional<std::string> refusal_by(const Address& listed) const;

 private:
  struct Asked {
    std::uint64_t question = 0;
    Address address;
    Secret secret{};
    std::optional<std::string> refusal{};
    bool bounced = false;  ///< The relay could not read it.
  };

  void draw_identity();
  /// Returns why it cannot, if so.
  std::optional<std::string> take(SignedTerms told, std::uint64_t question);

  Member member_;
  bool named_ = !member_.relay.name.empty();
  std::vector<Secret> secrets_;  ///< One or two.
  std::optional<PublicKey> trusted_;
  Random random_;
  EnvelopeReader reader_;
  std::vector<Asked> asked_;
  std::optional<Mesh> mesh_;
};

}  // namespace tw::joining
