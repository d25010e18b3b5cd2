// Keeps track of the joined relays, and has a joined relay follow the listed ones' mesh file.
//
// It is all soft state. A joined relay introduces itself to whoever does not answer its probes. Each relay
// polls one other for the joined relays that answer that one, and forgets those of which there has long been
// no word. One that was forgotten comes back as any other joins. In a mesh that has had none, nobody polls.
//
// The polled relay may be behind the same dead link as we are. So a relay also asks others after those with
// which it shares matches, since no courier can be sought to one that it does not know.
#pragma once

#include "control/joining/members.h"
#include "control/joining/own_secrets.h"
#include "control/joining/removal.h"
#include "control/joining/rotation.h"
#include "control/peers/watch.h"

namespace tw::control {

class Directory {
 public:
  Directory(Context& context, Watch& watch);

  void receive(ByteView datagram, const Address& from);
  void on(PortIndex shard, const report::Load& load) { fellows_[shard] = load.fellows; }
  void beat();
  /// See Removal.
  void note_gap(Duration gap) { removal_.note_gap(gap); }
  /// Where to ask while no listed relay answers, since they may all have moved.
  void set_join_addresses(std::vector<Address> addresses) { join_addresses_ = std::move(addresses); }
  /// What a joined relay's file has come to say.
  void take_secret(const Secret& secret);
  void say_farewell(bool well);

  [[nodiscard]] const joining::Rotation& rotation() const { return rotation_; }

  /// The context's mesh has the joined relays that came before us.
  [[nodiscard]] bool is_complete() const;
  /// The context's mesh should be passed through with_members() again.
  [[nodiscard]] bool has_news() const;
  [[nodiscard]] std::shared_ptr<const Mesh> with_members(std::shared_ptr<const Mesh> mesh);
  /// A new mesh file of the listed relay that we follow, or null.
  [[nodiscard]] std::shared_ptr<const Mesh> take_mesh() { return std::exchange(next_mesh_, nullptr); }
  /// Why the mesh has no place for us, so that we must drain. Empty if it has.
  [[nodiscard]] const std::string& dismissal() const { return dismissal_; }
  /// For a relay that is dismissed: nobody will hear its seats again, so its drain cannot end by itself.
  [[nodiscard]] bool is_shut_out() const;
  [[nodiscard]] std::vector<RelayId> departed() const { return members_.departed(); }
  [[nodiscard]] const auto& last_departed() const { return members_.last_departed(); }

 private:
  void on(const joining::Envelope& asked, const joining::Application& application);
  void on(const joining::Envelope& asked, const joining::Poll& poll);
  void on(const joining::Envelope& asked, const joining::Missed& missed);
  void on(const joining::Envelope& asked, const joining::ListingCheck& check);
  void on(const joining::Envelope& envelope, const joining::Refused& refused);
  bool refuses_release(const joining::Envelope& asked, const Address& to, Formats reads);
  void on(joining::SignedTerms told);
  void on(const joining::Removed& removed);
  void on(const joining::Page& page);
  void on(const joining::Bounce& bounced);
  void tell_terms(const joining::Envelope& asked, const Address& to, const Secret& signing_key,
                  std::uint64_t challenge);
  [[nodiscard]] bool must_come_to_hide_seats(const Mesh& mesh) const;
  [[nodiscard]] std::uint64_t challenge_for(Question question) const;
  void answer(const joining::Envelope& asked, const Address& to, joining::Message message);
  /// Whether it answers a poll of ours, and no later one has been answered.
  bool takes_answer_to(Question question);
  /// Notes that the last answer's file has no place for us. Returns whether the mesh agrees on that.
  bool heeds_objection_of(const Mesh& file);
  /// Who gave the last answer, or kNoRelay if we asked only an address.
  [[nodiscard]] RelayId answerer() const;
  [[nodiscard]] joining::PageDigests told_digests() const;
  /// We hear other relays, which may be shut out too, and a match may be in play among us.
  [[nodiscard]] bool plays_with_outcasts() const;
  [[nodiscard]] bool is_told(RelayId id) const;
  [[nodiscard]] const Relay* choose_source();
  /// Any other that is up, or null.
  [[nodiscard]] const Relay* draw_relay();
  void review_fellows();
  void poll(const Relay* source);
  void review_members(const Relay* source);
  [[nodiscard]] std::uint64_t terms_digest();

  Context& context_;
  Watch& watch_;
  joining::EnvelopeReader reader_;
  joining::Members members_;
  Removal removal_{context_, watch_};
  std::map<PortIndex, std::set<RelayId>> fellows_;  ///< See report::Load.
  joining::Rotation rotation_{*context_.mesh, context_.custody.used_secrets(), context_.now};
  OwnSecrets secrets_{context_};
  Secret challenge_seed_{};
  /// The keys that we have left behind, and when.
  std::map<PublicKey, Instant> former_keys_;
  Instant had_members_at_;
  Instant started_at_ = context_.now;
  Instant composed_at_ = kLongAgo;
  std::optional<std::uint64_t> terms_digest_;  ///< Of the context's mesh.

  joining::PageDigests offered_{};  ///< Of the members that answer us.
  std::uint32_t answers_ = 0;
  TokenBucket answer_budget_;
  TokenBucket bounce_budget_;

  std::vector<Address> join_addresses_;
  RelayId source_{};
  Instant followed_at_ = context_.now;  ///< When our source was last a listed relay.
  Instant of_use_at_ = context_.now;    ///< That, or when a match was last in play.
  Instant polled_at_ = kLongAgo;
  Question asked_;
  Question answered_ = asked_ + 1;
  struct Polled {
    RelayId relay{};
    Address address;
  };
  std::array<Polled, 32> polled_{};  ///< By question, for the last few.
  /// Listed relays that are not to be followed, and when each last showed it.
  std::map<RelayId, Instant> objectors_;
  std::map<RelayId, Instant> removed_;
  std::array<std::vector<RelayId>, joining::kPages> told_;  ///< The members that answer our source.
  std::shared_ptr<const Mesh> next_mesh_;
  std::string refusal_;  ///< The last that was logged.
  std::string dismissal_;
  bool was_told_of_all_ = false;
  bool retired_ = false;  ///< Our secret is, as a listed relay has proved.
};

}  // namespace tw::control
