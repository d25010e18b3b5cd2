// A founder that fails while it seats its standbys, in a mesh where no roll call proves anything.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr Node kFarStandby = 2;
constexpr Node kFounder = 3;
constexpr Duration kBirthTime = 160ms;
constexpr Duration kStep = 8ms;

/// A joined relay founds a match, with its standbys 8 and 24 ms away.
class Birth : public Stage {
 public:
  Birth() : Stage(three_sites()) {
    machines[kFounder]->start();
    run_for(2s);
    machines[0]->crash();
    run_for(3s);
    on_report = [this](Node relay, const Report& report) {
      const auto* const leading = std::get_if<report::Leading>(&report);
      if (leading != nullptr && relay == kFounder && !match) match = leading->whereabouts.match;
    };
    request::Create wish = lobby(1);
    wish.pin = "a";
    machines[1]->ask(wish, [this](const Reply& reply) {
      const auto* const created = std::get_if<reply::Created>(&reply);
      has_tickets = created != nullptr && created->match == match;
    });
    EXPECT_TRUE(run_until([this] { return match.has_value(); }, 1s));
    machines[0]->start();
  }

  std::optional<MatchId> match;
  bool has_tickets = false;

 private:
  static Layout three_sites() {
    Layout shape = prop_region({.tick_rate = 20}, 3);
    shape.sites[0].joined = 1;
    shape.sites[kFarStandby].place = {0, 24};
    return shape;
  }
};

TEST(ABirth, F1490HoldsUpNoDrainWheneverItsFounderDies) {
  int births = 0;
  for (Duration delay{}; delay <= kBirthTime; delay += kStep) {
    SCOPED_TRACE(to_ms(delay));
    Birth birth;
    birth.run_for(delay);
    fault::crash(birth, kFounder, kForGood);
    birth.machines[kFarStandby]->drain();
    EXPECT_TRUE(birth.run_until([&] { return !birth.machines[kFarStandby]->is_running(); }, 25s));
    EXPECT_TRUE(!birth.has_tickets || birth.saves(0, *birth.match));
    births += birth.has_tickets ? 1 : 0;
  }
  EXPECT_GT(births, 0);
  EXPECT_LT(births, kBirthTime / kStep);
}

TEST(ABirth, F1490GivesNoTicketsThatCountOnAStandbyWhichMayLeave) {
  int births = 0;
  for (Duration delay{}; delay <= kBirthTime; delay += kStep) {
    SCOPED_TRACE(to_ms(delay));
    Birth birth;
    birth.run_for(delay);
    fault::isolate(birth, kFarStandby, 30s);
    birth.machines[kFarStandby]->drain();
    birth.run_until([&] { return birth.has_tickets; }, 5s);
    const bool is_seated =
        std::ranges::count(birth.roll(*birth.match).newest().seats, birth.mesh->relays[kFarStandby].id) != 0;
    if (!birth.has_tickets || !is_seated) continue;
    ++births;
    fault::crash(birth, kFounder, kForGood);
    birth.run_for(35s);
    EXPECT_TRUE(birth.saves(0, *birth.match));
  }
  EXPECT_GT(births, 0);
}

}  // namespace
}  // namespace tw::sim
