// The players of a broken game get its last good state, though its authority dies just then.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

class FinalState : public testing::Test {
 protected:
  FinalState() : match_(stage_.open(stage_.lobby(1, {.fails_at = 400}))) { stage_.game_trusted = false; }

  Guest& guest() { return stage_.guests[0]; }

  Stage stage_;
  MatchId match_;
};

TEST_F(FinalState, ComesFromTheSuccessorOfAnAuthorityThatLoggedTheFault) {
  ASSERT_TRUE(stage_.run_until([&] { return guest().head >= 396; }, 10s));
  for (const auto& machine : stage_.machines) fault::cut(stage_, guest().node(), machine->node(), 200ms);
  bool logged = false;
  stage_.on_report = [&](Node relay, const Report& report) {
    if (std::holds_alternative<report::Finished>(report) && !std::exchange(logged, true))
      stage_.timeline.after({}, [this, relay] { fault::crash(stage_, relay, kForGood); });
  };
  ASSERT_TRUE(stage_.run_until([&] { return logged; }, 200ms));
  stage_.on_report = nullptr;
  stage_.run_for(6s);
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
  EXPECT_TRUE(guest().saw_final);
}

TEST_F(FinalState, ComesFromASuccessorThatMeetsTheFaultInItsFirstTicks) {
  ASSERT_TRUE(stage_.run_until([&] { return guest().head >= 396; }, 10s));
  fault::crash(stage_, stage_.seat(match_, 0), kForGood);
  stage_.run_for(6s);
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
  KNOWN_BUG("F118") EXPECT_TRUE(guest().saw_final);
}

}  // namespace
}  // namespace tw::sim
