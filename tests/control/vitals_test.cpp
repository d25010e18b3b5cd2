// The verdict on a slow machine, as the control plane reaches it. tests/stories shows what matches do about
// it.
#include "control/peers/vitals.h"

#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// A relay among neighbours that begin with no symptoms.
class Patient {
 public:
  /// How long it takes to be ailing, or to be so no more. An hour if it never does.
  Duration until(bool ailing, double stalls) {
    const Instant began = now_;
    for (; is_ailing() != ailing && now_ < began + 1h; now_ += 100ms)
      vitals.review(neighbours, others, stalls, now_);
    return now_ - began;
  }
  [[nodiscard]] bool is_ailing() const { return vitals.symptoms().ailment != Ailment::kNone; }

  std::vector<control::Vitals::Neighbour> neighbours{4};
  control::Vitals::Neighbourhood others{.size = 4};

  control::Vitals vitals;

 private:
  Instant now_{};
};

TEST(Vitals, AQuarantineDoublesWithEachRelapseAndIsForgottenInTheEnd) {
  Patient patient;
  for (const int minutes : {1, 2, 4, 8, 16, 16}) {
    EXPECT_NEAR(to_seconds(patient.until(true, 1)), 3, 0.3);
    EXPECT_NEAR(to_seconds(patient.until(false, 0)), 60 * minutes, 1);
  }
  EXPECT_EQ(patient.until(true, 0), 1h);
  patient.until(true, 1);
  EXPECT_NEAR(to_seconds(patient.until(false, 0)), 60, 1);
}

TEST(Vitals, ARelayIsNotTriedAgainWhileItsSymptomsLast) {
  Patient patient;
  patient.until(true, 1);
  EXPECT_EQ(patient.until(false, 1), 1h);
}

TEST(Vitals, OfTwoThatWentAtOnceWhereOneMayTheSecondComesBack) {
  Patient patient;
  patient.until(true, 1);
  patient.others.ailing = 1;
  EXPECT_EQ(patient.until(false, 1), 1h);
  patient.others.ailing_first = 1;
  EXPECT_LT(patient.until(false, 1), 1s);
  EXPECT_EQ(patient.until(true, 1), 1h);
}

TEST(Vitals, ARelayThatSharesAnAilingMachineNeedsLessEvidenceButSome) {
  Patient patient;
  patient.others.shares_an_ailing_machine = true;
  EXPECT_EQ(patient.until(true, 0), 1h);
  EXPECT_LT(patient.until(true, 1), 1500ms);
}

TEST(Vitals, SoDoesOneWhoseMatchesFleeItsLine) {
  Patient patient;
  patient.vitals.note_flight();
  EXPECT_GT(patient.until(true, 1), 2500ms);
  patient.until(false, 0);
  for (int match = 0; match < 3; ++match) patient.vitals.note_flight();
  EXPECT_LT(patient.until(true, 1), 1s);
}

TEST(Vitals, AQuarantineEndsWithItsSymptomsIfTheOthersNeedTheRoom) {
  Patient patient;
  patient.until(true, 1);
  patient.others.pressed = 3;
  EXPECT_EQ(patient.until(false, 1), 1h);
  EXPECT_LT(patient.until(false, 0), 10s);
  patient.until(true, 1);
  EXPECT_GT(patient.until(false, 0), 1min) << "a narrow link would be filled and fled for ever";
}

/// The sites with a relay that calls itself ailing.
std::set<std::string> ailing_sites(World& world) {
  std::set<std::string> sites;
  for (const Relay& relay : world.mesh().relays) {
    if (world.machine(relay.id).plane->view()->of(relay).load.is_ailing())
      sites.insert(world.site_of(relay.id));
  }
  return sites;
}

/// Their reserves keep full relays far from being pressed.
TEST(Vitals, F1613AShortAilmentEndsSoonInAMeshThatRefusesMatches) {
  World world;
  for (std::size_t created = 1; created > 0;) {
    created = 0;
    for (const Relay& relay : world.mesh().relays)
      created += created_in(world.surge(world.site_of(relay.id), 20));
    world.run_for(2s);
  }
  const RelayId london = world.relay_at("london");
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    if (relay == london) load.longest_wait = 40ms;
  };
  ASSERT_TRUE(world.run_until([&] { return ailing_sites(world).contains("london"); }, 10s));
  world.shards().meddle = nullptr;
  EXPECT_TRUE(world.run_until([&] { return ailing_sites(world).empty(); }, 25s));
}

TEST(Vitals, F1530ALargeSitesBadLineIsNotBlamedOnTheSmallSites) {
  for (const Plan& plan :
       {Plan{{"london", 3}, {"paris"}, {"milan"}}, Plan{{"london", 4}, {"paris", 2}, {"milan"}}}) {
    World world(plan);
    lab::Dice dice(1);
    for (const Instant end = world.now() + 30s; world.now() < end; world.run_for(10ms)) {
      for (const Relay& from : world.mesh().relays) {
        std::set<RelayId>& lost = world.machine(from.id).out_of_reach = {};
        for (const Relay& to : world.mesh().relays) {
          const bool crosses = (world.site_of(from.id) == "london") != (world.site_of(to.id) == "london");
          if (crosses && dice.chance(0.25)) lost.insert(to.id);
        }
      }
    }
    EXPECT_THAT(ailing_sites(world), testing::ElementsAre("london"));
  }
}

TEST(Vitals, F1531NeighboursThatAnswerLateAreNoFaultOfTheLine) {
  World world(europe(3));
  for (int round = 0; round < 40; ++round) {
    for (const char* city : {"london", "paris"})
      world.machine(world.relay_at(city)).paused_until = world.now() + 600ms;
    world.run_for(700ms);
  }
  EXPECT_THAT(ailing_sites(world), testing::IsEmpty());
}

/// A machine that is stopped whole cannot tell for how long a probe has waited.
TEST(Vitals, F1531NorAreNeighboursWhoseMachinesStall) {
  Patient patient;
  for (auto& neighbour : patient.neighbours) {
    neighbour.late_share = 0.7;
    neighbour.symptoms.stalls_pct = 10;
  }
  EXPECT_EQ(patient.until(true, 0), 1h);
  EXPECT_LT(patient.until(true, 0.1), 4s) << "where all stall alike, a bad line still shows";
}

TEST(Vitals, AStallingMachineFoundsOnlyWhatNoOtherMay) {
  World world;
  const RelayId london = world.relay_at("london");
  bool everywhere = true;
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    if ((everywhere || relay == london) && world.now().time_since_epoch() % 1500ms < 100ms)
      load.longest_wait = 40ms;
  };
  world.run_for(30s);
  for (const auto& peer : world.status(london).peers) EXPECT_EQ(peer.ailment, Ailment::kNone);
  everywhere = false;
  world.run_for(30s);
  for (const auto& peer : world.status(world.relay_at("milan")).peers)
    EXPECT_EQ(peer.ailment, peer.seat.id == london ? Ailment::kStalls : Ailment::kNone);
  EXPECT_EQ(created_in(world.surge("london", 20)), 20);
  EXPECT_EQ(world.led_at("london"), 0);

  request::Create limited = world.lobby_in("london");
  limited.sites = {"london"};
  EXPECT_TRUE(is<reply::Created>(world.ask(london, limited)));
}

}  // namespace
}  // namespace tw::test
