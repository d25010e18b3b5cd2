// When a result says that its match began.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(StartDates, F1223FollowTheCalendarsThoughTheClockHasSlippedAndEverySeatIsNew) {
  constexpr Duration kDate = 1'800'000'000s;
  for (const Duration step : {20s, -20s, 600s, -600s}) {
    Stage stage;
    for (const auto& machine : stage.machines) machine->calendar_offset = kDate;
    stage.run_for(5s);
    const Duration created = kDate + stage.timeline.now().time_since_epoch();
    const MatchId match = stage.open(stage.lobby(1));
    for (const auto& machine : stage.machines) fault::pause(stage, node_of(machine->relay().id), 10s);
    stage.run_for(15s);
    for (const auto& machine : stage.machines)
      fault::step_calendar(stage, node_of(machine->relay().id), step, kForGood);
    const std::vector<RelayId> founders = stage.roll(match).newest().seats;
    for (const RelayId founder : founders) {
      fault::crash(stage, node_of(founder), 3s);
      stage.run_for(8s);
    }
    ASSERT_TRUE(stage.saves(0, match));
    const MatchResult result = std::get<reply::Saved>(stage.ask(0, request::End{match})).result;
    EXPECT_LE(std::abs(result.begun.date_s - (created + step) / 1s), 1) << step / 1s;
  }
}

}  // namespace
}  // namespace tw::sim
