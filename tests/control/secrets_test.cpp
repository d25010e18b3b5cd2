// What a holder of the mesh's secret cannot do, and how joined relays follow new secrets and signing keys.
#include "control/joining/applicant.h"
#include "control/joining/rotation.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

using testing::HasSubstr;

class Secrets : public testing::Test, public Outlet {
 protected:
  static Plan plan() {
    Plan sites = europe(3);
    for (MockMesh::SitePlan& site : sites) site.joined = 1;
    return sites;
  }

  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return posted_.emplace_back(size);
  }
  void deliver(RelayId to) {
    for (Bytes& datagram : std::exchange(posted_, {}))
      plane(to).receive(datagram, world_.now(), world_.now());
  }

  ControlPlane& plane(RelayId id) { return *world_.machine(id).plane; }
  Mesh mesh_of(RelayId id) { return *plane(id).view()->mesh; }

  /// Offers `file_` to each listed relay, and returns the last refusal.
  std::string reload() {
    std::string why;
    for (const Relay& relay : world_.mesh().listed()) {
      const auto file = std::make_shared<Mesh>(file_);
      if (const auto refusal =
              plane(relay.id).reload(file, world_.machine(relay.id).games, world_.now(), overrules_))
        why = refusal->why;
    }
    world_.run_for(2s);
    return why;
  }
  void add_new_secret() {
    file_.other_secret = new_;
    ASSERT_EQ(reload(), "");
  }
  std::string swap_secrets() {
    file_.secret = new_;
    file_.other_secret = old_;
    return reload();
  }
  void remove_old_secret() {
    file_.other_secret.reset();
    ASSERT_EQ(reload(), "");
  }
  void update_secret_files(RelayId except = kNoRelay) {
    for (const Relay& relay : world_.mesh().joined()) {
      if (relay.id != except) plane(relay.id).take_secret(new_);
    }
  }

  /// Calls `read` with each message that the old secret opens.
  void eavesdrop(const std::function<void(const joining::Envelope&)>& read) {
    world_.on_send = [this, read](ByteView datagram) {
      const auto outcome = reader_.read(datagram, old_);
      if (const auto* const envelope = std::get_if<joining::Envelope>(&outcome)) read(*envelope);
    };
  }
  /// Answers each poll of `joined_` before any listed relay can.
  void answer_polls(const std::function<joining::SignedTerms(const joining::Poll&)>& forge) {
    Random random({});
    eavesdrop([&](const joining::Envelope& envelope) {
      const auto* const poll = std::get_if<joining::Poll>(&envelope.message);
      const auto* const member = poll != nullptr ? std::get_if<joining::Member>(&poll->from) : nullptr;
      if (member != nullptr && member->relay.id == joined_)
        joining::post({envelope.question, old_, forge(*poll)}, member->relay.trunk_address, random, *this);
    });
    for (int poll = 0; poll < 2; ++poll) {
      ASSERT_TRUE(world_.run_until([&] { return !posted_.empty(); }, 1s));
      deliver(joined_);
      world_.run_for(100ms);
      EXPECT_EQ(mesh_of(joined_).games, file_.games);
    }
    world_.on_send = nullptr;
  }

  World world_{plan()};
  Mesh file_ = world_.mesh();
  const Secret old_ = file_.secret;
  const Secret new_ = derive({}, "new");
  const RelayId listed_ = world_.relay_at("paris");
  const RelayId joined_ = world_.relay_at("paris", 1);
  bool overrules_ = false;
  joining::EnvelopeReader reader_;
  std::vector<Bytes> posted_;
};

TEST_F(Secrets, NothingThatTheOldOneOpensHoldsTheNewOneOrTheSigningKey) {
  int terms = 0;
  eavesdrop([&](const joining::Envelope& envelope) {
    const Bytes message = encode(envelope.message);
    terms += std::holds_alternative<joining::SignedTerms>(envelope.message) ? 1 : 0;
    for (const Secret& hidden : {new_, file_.signing_key})
      EXPECT_EQ(text_of(message).find(text_of(hidden)), std::string_view::npos);
  });
  update_secret_files();
  add_new_secret();
  EXPECT_EQ(swap_secrets(), "");
  remove_old_secret();
  EXPECT_GE(terms, 6) << "three relays ask for the first two steps under the old secret";
  EXPECT_FALSE(mesh_of(joined_).accepts(old_));
  EXPECT_TRUE(world_.sees_up(listed_, joined_));
}

TEST_F(Secrets, TheSwapWaitsForAJoinedRelaysFile) {
  update_secret_files(joined_);
  add_new_secret();
  EXPECT_FALSE(mesh_of(joined_).accepts(new_));
  EXPECT_THAT(swap_secrets(), HasSubstr("1 of the joined relays, such as \"paris-1\""));
  for (const Relay& relay : world_.mesh().listed()) EXPECT_EQ(mesh_of(relay.id).secret, old_);
  update_secret_files();
  world_.run_for(1s);
  EXPECT_EQ(swap_secrets(), "");
  world_.run_for(joining::kSecretAwaitedFor);
  EXPECT_EQ(mesh_of(joined_).secret, new_);
  EXPECT_FALSE(world_.status(joined_).draining);
}

TEST_F(Secrets, AJoinedRelayWhoseFileStaysOldDrainsWhileItIsStillHeard) {
  update_secret_files(joined_);
  add_new_secret();
  ASSERT_TRUE(world_.run_until([&] { return plane(joined_).drained(); }, joining::kSecretAwaitedFor + 10s));
  EXPECT_THAT(world_.status(joined_).dismissal, HasSubstr("--secret-file"));
  world_.kill(joined_);
  world_.run_for(1s);
  EXPECT_EQ(swap_secrets(), "");
}

TEST_F(Secrets, OneThatWillNotLeaveIsShutOutAllTheSame) {
  update_secret_files(joined_);
  add_new_secret();
  Random random({});
  const auto insist = [&] {
    for (const Relay& relay : world_.mesh().listed()) {
      joining::post({0, old_, joining::SecretsHeld{world_.relay_at("london", 1)}}, relay.trunk_address,
                    random, *this);
      deliver(relay.id);
    }
  };
  world_.run_for(joining::Rotation::kSwapHeldUpMax - 10s);
  insist();
  EXPECT_NE(swap_secrets(), "");
  world_.run_for(10s);
  insist();
  EXPECT_EQ(swap_secrets(), "");
  remove_old_secret();
  EXPECT_FALSE(mesh_of(joined_).accepts(new_));
}

TEST_F(Secrets, AJoinedRelayThatWasCutOffThroughoutComesBackByItsFile) {
  world_.machine(joined_).cut_off = true;
  update_secret_files();
  overrules_ = true;
  add_new_secret();
  EXPECT_EQ(swap_secrets(), "");
  remove_old_secret();
  world_.machine(joined_).cut_off = false;
  EXPECT_TRUE(world_.run_until([&] { return world_.sees_up(listed_, joined_); }, 10s));
  EXPECT_FALSE(mesh_of(joined_).accepts(old_));
}

TEST_F(Secrets, OneReloadMayEndARotationAndBeginTheNext) {
  joining::Rotation rotation(file_, {}, world_.now());
  const Secret third = derive({}, "third");
  const std::vector used{name_of_secret(old_)};
  for (const auto& [secret, other] : {std::pair(old_, new_), {new_, old_}, {new_, third}}) {
    std::tie(file_.secret, file_.other_secret) = std::pair(secret, other);
    rotation.follow(file_, used, world_.now());
  }
  EXPECT_EQ(rotation.retirement(), joining::proof_of_retirement(old_));
  EXPECT_NE(rotation.objection_to({.secret = third}, file_, world_.now()), std::nullopt);
}

/// To relays that never had it, a removed secret that is put back looks just like a new one.
TEST_F(Secrets, F952TheHolderOfOneIsNeverToldTheOther) {
  add_new_secret();
  Random random({});
  for (const auto& [held, hidden] : {std::pair(new_, old_), {old_, new_}}) {
    int answers = 0;
    world_.on_send = [&, &held = held, &hidden = hidden](ByteView datagram) {
      const auto outcome = reader_.read(datagram, held);
      const auto* const envelope = std::get_if<joining::Envelope>(&outcome);
      if (envelope == nullptr) return;
      answers += envelope->question == 77 ? 1 : 0;
      EXPECT_EQ(text_of(encode(envelope->message)).find(text_of(hidden)), std::string_view::npos);
    };
    joining::Member applicant{*file_.find(joined_), "paris"};
    applicant.relay.id = joining::draw_id(random);
    joining::post({77, held, joining::Application{applicant}}, file_.find(listed_)->trunk_address, random,
                  *this);
    deliver(listed_);
    world_.run_for(100ms);
    world_.on_send = nullptr;
    EXPECT_EQ(answers, 1);
  }
}

TEST_F(Secrets, F952ARelayJoinsWithAllThatTheMeshAcceptsInEitherOrder) {
  const Address listed = file_.find(listed_)->trunk_address;
  std::uint64_t seed = 0;
  const auto outcome_with = [&](const std::vector<Secret>& held) -> std::string {
    joining::Applicant applicant({*file_.find(joined_), "paris"}, held, derive({}, "seed", ++seed));
    world_.on_send = [&](ByteView datagram) { applicant.receive(datagram); };
    applicant.ask(listed, *this);
    for (Bytes& datagram : std::exchange(posted_, {}))
      plane(listed_).receive(datagram, world_.now(), world_.now(), applicant.relay().trunk_address);
    world_.run_for(100ms);
    world_.on_send = nullptr;
    if (!applicant.mesh()) return applicant.refusal_by(listed).value_or("silence");
    EXPECT_EQ(applicant.mesh()->secret, file_.secret);
    EXPECT_EQ(applicant.mesh()->other_secret, file_.other_secret);
    return "";
  };
  const auto expect_either_order_to_join = [&] {
    EXPECT_EQ(outcome_with({old_, new_}), "");
    EXPECT_EQ(outcome_with({new_, old_}), "");
  };
  const auto expect_one_to_be_too_few = [&] {
    const Secret stale = derive({}, "stale");
    for (const std::vector<Secret>& held : {std::vector{old_}, {new_}, {stale, new_}, {old_, stale}})
      EXPECT_THAT(outcome_with(held), HasSubstr("must hold both"));
  };
  update_secret_files();
  expect_either_order_to_join();
  add_new_secret();
  expect_either_order_to_join();
  expect_one_to_be_too_few();
  ASSERT_EQ(swap_secrets(), "");
  expect_either_order_to_join();
  expect_one_to_be_too_few();
  remove_old_secret();
  expect_either_order_to_join();
  EXPECT_THAT(outcome_with({old_}), HasSubstr("not that of its mesh"));
}

TEST_F(Secrets, F953TakingTheLastStepBackEndsNoJoinedRelay) {
  update_secret_files();
  add_new_secret();
  swap_secrets();
  remove_old_secret();
  swap_secrets();
  world_.run_for(joining::kSecretAwaitedFor + 5s);
  EXPECT_FALSE(world_.status(joined_).draining);
}

TEST_F(Secrets, F954TheSwapWaitsForAJoinedRelayThatHasSaidNothing) {
  update_secret_files(joined_);
  world_.machine(joined_).cut_off = true;
  add_new_secret();
  EXPECT_THAT(swap_secrets(), HasSubstr("paris-1"));
}

TEST_F(Secrets, F955RelaysThatHaveYetToReloadANewSigningKeyEndNoJoinedRelay) {
  file_.signing_key = derive({}, "next");
  ASSERT_FALSE(
      plane(listed_).reload(std::make_shared<Mesh>(file_), world_.machine(listed_).games, world_.now()));
  world_.run_for(1s);
  ASSERT_EQ(mesh_of(joined_).public_key(), file_.public_key());
  world_.kill(listed_);
  world_.run_for(10s);
  EXPECT_FALSE(world_.status(joined_).draining);
  EXPECT_EQ(mesh_of(joined_).public_key(), file_.public_key());
}

TEST_F(Secrets, TermsWithAnotherKeysSignatureNameNoBuild) {
  answer_polls([&](const joining::Poll& poll) {
    Mesh forged = file_;
    forged.signing_key = derive({}, "forger");
    forged.games = {GameVersion{1}};
    const joining::Terms terms = joining::Terms::of(forged);
    return joining::SignedTerms{terms, sign(forged.signing_key, terms.statement(poll.challenge))};
  });
}

TEST_F(Secrets, OlderTermsCannotBeReplayed) {
  std::optional<joining::SignedTerms> recorded;
  for (const Relay& relay : world_.mesh().joined()) {
    if (relay.id != joined_) world_.kill(relay.id);
  }
  eavesdrop([&](const joining::Envelope& envelope) {
    if (const auto* const told = std::get_if<joining::SignedTerms>(&envelope.message)) recorded = *told;
  });
  file_.games = {GameVersion{1}};
  reload();
  world_.on_send = nullptr;
  file_.games.clear();
  reload();
  answer_polls([&](const joining::Poll& /*poll*/) { return recorded.value(); });
}

TEST_F(Secrets, JoinedRelaysFollowANewSigningKeyAtAReloadAndDrainIfNoRelayHasTheirs) {
  file_.signing_key = derive({}, "next");
  reload();
  EXPECT_EQ(mesh_of(joined_).public_key(), file_.public_key());
  for (const Relay& relay : world_.mesh().listed()) {
    EXPECT_FALSE(world_.status(joined_).draining);
    world_.kill(relay.id);
    world_.start(relay.id);
    world_.run_for(5s);
  }
  world_.run_for(10min);  // They have gone back to the first key, as if they had yet to reload.
  EXPECT_THAT(world_.status(joined_).dismissal, HasSubstr("another signing key"));
}

}  // namespace
}  // namespace tw::test
