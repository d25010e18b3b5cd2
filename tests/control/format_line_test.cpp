// An upgrade to a release that reads one more format, relay by relay.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

using testing::HasSubstr;

constexpr Formats kThis{kOurFormats.oldest, kOurFormats.oldest};
constexpr Format kOld = kThis.newest;
constexpr Format kNew = kOld + 1;
constexpr Formats kNext{kOld, kNew};

class Rolling : public World {
 public:
  explicit Rolling(const Plan& plan = europe()) : World(plan) {}

  void install(RelayId relay, Formats release) {
    kill(relay);
    machine(relay).reads = release;
    start(relay);
    run_for(3s);
  }

  void upgrade_all_but(RelayId left = kNoRelay) {
    for (const Relay& relay : mesh().listed()) install(relay.id, relay.id == left ? kThis : kNext);
  }

  /// One more, in London. It must have been given no beat under another release.
  RelayId join(Formats release) {
    Plan plan = europe();
    plan[0].joined = ++joined_;
    rewrite_mesh(plan);
    const RelayId id = relay_at("london", joined_);
    install(id, release);
    return id;
  }

  /// Why London refuses, if it does.
  std::string set_line(Format line) {
    rewrite_line(line);
    std::string why = offer_mesh(london).value_or(Refusal{}).why;
    run_for(1s);
    return why;
  }

  Format written_by(RelayId relay) { return machine(relay).plane->view()->mesh->format; }
  bool all_write(Format format) {
    return std::ranges::all_of(mesh().relays, [&](const Relay& relay) {
      return !machine(relay.id).plane || written_by(relay.id) == format;
    });
  }

  const RelayId london = relay_at("london");
  const RelayId paris = relay_at("paris");

 private:
  std::size_t joined_ = 0;
};

TEST(FormatLine, LeavesTheWayBackOpenUntilItIsRaised) {
  Rolling world;
  world.upgrade_all_but();
  const MatchId match = world.play();
  EXPECT_TRUE(world.all_write(kOld));
  for (const Relay& relay : world.mesh().relays) {
    EXPECT_EQ(world.machine(relay.id).disk.lineage.format, kOld);
    world.install(relay.id, kThis);
    EXPECT_TRUE(is<reply::Saved>(world.ask(relay.id, request::ReadResult{match})));
  }
}

TEST(FormatLine, RaisedOnOneRelayReachesAllAndOnlyNewMatches) {
  Rolling world;
  world.upgrade_all_but();
  const RelayId joined = world.join(kNext);
  const MatchId before = world.create("paris").match;
  EXPECT_EQ(world.set_line(kNew), "");
  EXPECT_TRUE(world.all_write(kNew));
  EXPECT_EQ(world.machine(world.paris).disk.lineage.format, kNew);
  const MatchId after = world.create("paris").match;
  EXPECT_EQ(world.shards().matches().at(before).spec.format, kOld);
  EXPECT_EQ(world.shards().matches().at(after).spec.format, kNew);
  EXPECT_TRUE(is<reply::Saved>(world.ask(joined, request::ReadResult{world.play()})));
}

TEST(FormatLine, IsNotRaisedPastARelayOfTheLastRelease) {
  Rolling world;
  world.upgrade_all_but(world.paris);
  EXPECT_THAT(world.set_line(kNew), HasSubstr("paris-0 runs an earlier release"));
  EXPECT_TRUE(world.all_write(kOld));
}

/// It may be down because it is being taken back.
TEST(FormatLine, IsNotRaisedPastARelayThatIsDownWhateverItLastSaid) {
  Rolling world;
  world.upgrade_all_but();
  world.kill(world.paris);
  world.run_for(2s);
  EXPECT_THAT(world.set_line(kNew), HasSubstr("paris-0 is down"));
  EXPECT_TRUE(world.all_write(kOld));
}

TEST(FormatLine, IsNotRaisedPastAJoinedRelayOfTheLastReleaseUntilThatIsForgotten) {
  Rolling world;
  world.upgrade_all_but();
  const RelayId joined = world.join(kThis);
  EXPECT_THAT(world.set_line(kNew), HasSubstr("london-1 runs an earlier release"));
  world.kill(joined);
  world.run_for(2s);
  EXPECT_THAT(world.set_line(kNew), HasSubstr("london-1 is not heard"));
  world.run_for(2 * kJoinedForgottenAfter);
  EXPECT_EQ(world.set_line(kNew), "");
  EXPECT_TRUE(world.all_write(kNew));
}

TEST(FormatLine, RaisedBeforeAStartWaitsForTheLastRelay) {
  Rolling world;
  world.rewrite_line(kNew);
  for (const Relay& relay : world.mesh().relays) {
    EXPECT_TRUE(world.all_write(kOld));
    world.play();
    if (relay.id != world.london) world.reload(world.london);
    world.install(relay.id, kNext);
  }
  EXPECT_TRUE(world.all_write(kNew));
}

TEST(FormatLine, CannotBeLoweredAndOutlastsARestartAndAnEmptyDisk) {
  Rolling world;
  world.upgrade_all_but();
  ASSERT_EQ(world.set_line(kNew), "");
  world.kill(world.relay_at("milan"));
  world.restart(world.london, world.machine(world.london).disk);
  EXPECT_EQ(world.written_by(world.london), kNew);
  world.restart(world.paris, {});
  world.run_for(3s);
  EXPECT_TRUE(world.all_write(kNew));
  EXPECT_THAT(world.set_line(kOld), HasSubstr("cannot be lowered"));
}

TEST(FormatLine, ShutsOutARelayThatComesBackWithTheLastRelease) {
  Rolling world;
  world.upgrade_all_but();
  ASSERT_EQ(world.set_line(kNew), "");
  const MatchId earlier = world.play();
  world.kill(world.paris);
  world.machine(world.paris).disk = {};
  world.rewrite_line(kOld);
  world.install(world.paris, kThis);
  world.play("paris");

  EXPECT_FALSE(world.status(world.paris).ready);
  EXPECT_THAT(world.machine(world.paris).disk.copies(), testing::IsEmpty());
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.paris, request::ReadResult{earlier})));
  const auto seen =
      world.status(world.london).peers.at(world.mesh().index_of(*world.mesh().find(world.paris)));
  EXPECT_FALSE(seen.up);
  EXPECT_THAT(seen.mismatch, HasSubstr("speaks version 1 of the mesh, and london-0 speaks version 2"));
}

TEST(FormatLine, DismissesAJoinedRelayOfTheLastReleaseThatWasCutOffMeanwhile) {
  Rolling world;
  world.upgrade_all_but();
  const RelayId joined = world.join(kThis);
  world.machine(joined).cut_off = true;
  world.run_for(2 * kJoinedForgottenAfter);
  ASSERT_EQ(world.set_line(kNew), "");
  world.machine(joined).cut_off = false;
  world.run_for(3s);
  const reply::Status status = world.status(joined);
  EXPECT_TRUE(status.draining);
  EXPECT_THAT(status.dismissal, HasSubstr("the mesh writes version 2"));
}

}  // namespace
}  // namespace tw::test
