#include "control/peers/self_check.h"

#include <gmock/gmock.h>

namespace tw::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ASelfCheck : public testing::Test {
 protected:
  /// With a tick on each millisecond.
  std::vector<std::string_view> after(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
      now_ += 1s;
      load_.counters.ticks += 1000;
      reading_.shards = {&load_, 1};
      if (check_.is_due(now_)) check_.review(reading_, now_);
    }
    std::vector<std::string_view> names;
    for (std::size_t kind = 0; kind < kComplaintNames.size(); ++kind) {
      if (check_.complaints().has(kind)) names.push_back(kComplaintNames.at(kind));
    }
    return names;
  }

  SelfCheck check_;
  SelfCheck::Reading reading_{.seat_memory_bytes = 1000};
  report::Load load_;
  Instant now_;
};

TEST_F(ASelfCheck, RemembersOneFaultForAQuarterOfAnHourEvenBeforeItsFirstReading) {
  load_.counters.builds[{}] = {.game_faults = 1, .divergences = 1};
  EXPECT_THAT(after(1s), ElementsAre("GameDiverges", "GameFaults"));
  EXPECT_THAT(after(14min), ElementsAre("GameDiverges", "GameFaults"));
  EXPECT_THAT(after(2min), IsEmpty());
}

TEST_F(ASelfCheck, JudgesTicksByTheLastFiveMinutes) {
  EXPECT_THAT(after(1h), IsEmpty());
  load_.counters.late_ticks = load_.counters.gated_ticks = 290;
  EXPECT_THAT(after(10s), IsEmpty());
  load_.counters.late_ticks = load_.counters.gated_ticks = 310;
  EXPECT_THAT(after(10s), ElementsAre("TicksLate"));
  load_.counters.gated_ticks = 1600;
  EXPECT_THAT(after(10s), ElementsAre("TicksLate", "TicksGated"));
  EXPECT_THAT(after(5min), IsEmpty());
}

TEST_F(ASelfCheck, TakesManyTakeoversAtOnceForOneFailure) {
  for (int failure = 0; failure < 3; ++failure) {
    load_.counters.takeovers += 100;
    EXPECT_THAT(after(2min), IsEmpty());
  }
  ++load_.counters.takeovers;
  EXPECT_THAT(after(10s), ElementsAre("RepeatedTakeovers"));
}

TEST_F(ASelfCheck, ComplainsOfAStateOnlyWhileItLasts) {
  load_.lacking_a_seat = load_.slowed = 1;
  load_.memory_booked = 700;
  reading_.results_unsaved = 1;
  EXPECT_THAT(after(11s), ElementsAre("SeatsLacking", "FramesSlowed", "ResultsUnsaved", "MemoryFilling"));
  load_.lacking_a_seat = load_.slowed = 0;
  load_.memory_booked = 699;
  ++reading_.results_saved;
  EXPECT_THAT(after(5s), IsEmpty());
}

}  // namespace
}  // namespace tw::control
