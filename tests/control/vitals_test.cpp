// The verdict on a slow machine, as the control plane reaches it. tests/stories shows what matches do about
// it.
#include "control/peers/vitals.h"

#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// A relay among neighbours that have no symptoms.
class Patient {
 public:
  /// How long it takes to be ailing, or to be so no more. An hour if it never does.
  Duration until(bool ailing, double stalls) {
    const Instant began = now_;
    for (; is_ailing() != ailing && now_ < began + 1h; now_ += 100ms)
      vitals_.review(std::vector<control::Vitals::Neighbour>(4), others, stalls, now_);
    return now_ - began;
  }
  [[nodiscard]] bool is_ailing() const { return vitals_.symptoms().ailment != Ailment::kNone; }

  control::Vitals::Neighbourhood others{.size = 4};

 private:
  control::Vitals vitals_;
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
