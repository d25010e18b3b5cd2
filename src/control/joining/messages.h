// What is said about joining, outside the trunks. Any message may be lost, late, repeated or replayed.
#pragma once

#include <variant>

#include "control/custody/lineage.h"
#include "mesh/mesh.h"
#include "spec/marked_parts.h"

namespace tw::joining {

/// A joined relay. Only its site's label can change while it runs.
struct Member {
  Relay relay;
  /// Its site's id, in place of `relay.site`, which depends on the mesh file. An applicant knows only the
  /// label, and gives that.
  std::string site;
  std::optional<std::string> site_label{};  ///< As in Site, for when the file has lost that.

  static Member of(const Relay& relay, const Mesh& mesh);
  /// Turns an applicant's label into the id. Returns why this mesh file does not admit it, if so.
  [[nodiscard]] std::optional<std::string> apply_to(const Mesh& mesh);
  /// Why this mesh file admits no such relay, if it does not. One that runs already is kept while it drains.
  [[nodiscard]] std::optional<std::string> objection_in(const Mesh& mesh) const;
  /// The mesh must have its site.
  [[nodiscard]] Relay relay_in(const Mesh& mesh) const;

  void fields(auto& io) {
    io(relay, site, relay.started_ms, site_label);
    io.require(is_joined(relay.id));
  }
};

/// A random one, whose number is among those that mesh files seldom use.
RelayId draw_id(Random& random);

/// Joined relays are dealt to so many pages by their ids, so that a change is one datagram's worth of news.
inline constexpr std::size_t kPages = 64;
using PageDigests = std::array<std::uint32_t, kPages>;

/// To a listed relay, before a start. The answer is SignedTerms, a Refused or a NumberTaken.
struct Application {
  Member member;
  Formats reads = kOurFormats;

  void fields(auto& io) {
    io(member);
    formats_part(io, reads);
  }
};

struct Introduction {
  Member member;

  void fields(auto& io) { io(member); }
};

/// It has drained, and exits.
struct Farewell {
  RelayId relay{};
  bool well = true;  ///< With status 0.

  void fields(auto& io) { io(relay, well); }
};

/// Asks for the Terms and each Page that differ from what the sender has.
struct Poll {
  std::variant<RelayId, Member> from;  ///< A listed relay gets no Terms.
  std::uint64_t terms = 0;
  PageDigests pages{};
  PublicKey trusted{};          ///< Terms count only with this key's signature.
  std::uint64_t challenge = 0;  ///< Which must cover this too, so that older Terms cannot be replayed.
  Formats reads = kOurFormats;

  void fields(auto& io) {
    io(from, Fixed<8>(terms), pages, trusted);
    if (std::holds_alternative<Member>(from)) io(Fixed<8>(challenge));
    formats_part(io, reads);
  }
};

/// Without the joined relays, and the sites that only they have.
Mesh listed_part_of(Mesh whole);

/// What a listed relay's mesh file says. The secrets are only named.
struct Terms {
  Mesh mesh;
  Secret secret_name{};
  std::optional<Secret> other_secret_name{};

  static Terms of(const Mesh& whole);
  [[nodiscard]] std::uint64_t digest() const;
  [[nodiscard]] Secret statement(std::uint64_t challenge) const;
  /// Gives `mesh` those of its secrets that are among `held`, which must have one. Returns whether it has
  /// all.
  bool fill_in(std::span<const Secret> held);
  /// A machine's own name may resolve to loopback there. Such an address means the one at which we asked.
  void correct_loopback(const Address& asked);
  [[nodiscard]] bool names(const Secret& secret) const;

  void fields(auto& io) {
    io(secret_name, other_secret_name, mesh.told_public_key, mesh.seats, mesh.sites, mesh.relays,
       mesh.retention_s, mesh.expired_through_s, mesh.games, mesh.api_settings, mesh.hide_seats);
    marked_flag(io, 1, mesh.limits_tokens);
    format_part(io, mesh.format);
    RelayId last = kNoRelay;
    for (const Relay& relay : mesh.relays)
      io.require(std::exchange(last, relay.id) < relay.id && !is_joined(relay.id) &&
                 relay.site < mesh.sites.size());
    io.require(mesh.told_public_key && !std::ranges::all_of(mesh.relays, &Relay::entry));
  }
};

struct SignedTerms {
  Terms terms;
  Signature signature{};      ///< An Application's challenge is its question.
  bool other_is_old = false;  ///< So a relay that lacks the other secret need not wait for it.

  void fields(auto& io) { io(signature, other_is_old, terms); }
};

/// The same whichever of a rotation's two is in use.
inline Secret name_of_both_secrets(const Mesh& mesh) {
  const Secret other = mesh.other_secret.value_or(mesh.secret);
  return derive(std::min(mesh.secret, other), "both secrets", std::max(mesh.secret, other));
}

/// From a joined relay to all listed ones, throughout a rotation.
struct SecretsHeld {
  RelayId from{};
  std::optional<Secret> both{};  ///< Their name. Nothing if it lacks one.

  void fields(auto& io) { io(from, both); }
};

/// Only those that answer the sender's own probes, so that hearsay keeps no dead relay in the mesh.
struct Page {
  std::uint8_t number = 0;
  std::vector<Member> members{};
  std::uint32_t whole = 0;  ///< The sum of the digests of all pages.

  static std::uint8_t number_for(RelayId id) { return static_cast<std::uint64_t>(id) % kPages; }
  /// A page's digest is the sum of these.
  static std::uint32_t digest_of(RelayId id);

  void fields(auto& io) {
    io(number, members, whole);
    io.require(number < kPages);
  }
};

struct Refused {
  std::string why;

  void fields(auto& io) { io(why); }
};

/// Another relay has the same number. Apply again with another id.
struct NumberTaken {
  void fields(auto& /*io*/) {}
};

/// Asks after joined relays with which the sender shares matches, and which it does not hear. The answer is
/// an Introduction for each that answers the receiver, and a Farewell for each that has sent one.
struct Missed {
  static constexpr std::size_t kRelaysMax = 32;

  RelayId from{};
  std::vector<RelayId> relays{};

  void fields(auto& io) {
    io(from, relays);
    io.require(relays.size() <= kRelaysMax);
  }
};

/// From a listed relay to one that leaves its probes unanswered. The answer, if any, is an Unlisted or a
/// Refused.
struct ListingCheck {
  RelayId from{};
  Address trunk_address;
  std::int64_t clock_us = 0;
  Formats reads = kOurFormats;

  void fields(auto& io) {
    io(from, trunk_address, clock_us);
    formats_part(io, reads);
  }
};

/// The mesh file of `by` lacks the asker.
struct Unlisted {
  RelayId by{};
  std::int64_t clock_us = 0;  ///< The ListingCheck's.
  std::uint16_t backers = 1;  ///< The homes that it knows to share that file, itself included.
  bool unanimous = false;     ///< They are all that the file has, and more than one.

  void fields(auto& io) { io(by, clock_us, backers, unanimous); }
};

/// Answers a Poll: the sender has been removed from the mesh, so follow another.
struct Removed {
  void fields(auto& /*io*/) {}
};

using Message = std::variant<Application, Introduction, Farewell, Poll, SignedTerms, Page, Refused,
                             NumberTaken, Missed, ListingCheck, Unlisted, Removed, SecretsHeld>;

}  // namespace tw::joining
