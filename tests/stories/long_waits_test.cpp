// What kept players waiting in the few seeds of a million that failed.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Its line loses a run of frames, however far apart they come.
class Unlucky : public Guest {
 public:
  using Guest::Guest;

  void arrive(Datagram datagram) override {
    constexpr std::size_t kWholeViewBytesMin = 100;
    if (to_lose == 0 || datagram.bytes.size() < kWholeViewBytesMin) return Guest::arrive(std::move(datagram));
    --to_lose;
  }

  unsigned to_lose = 0;
};

// At the tick rate these frames would take 700 ms, but the repeats back off.
TEST(LongWait, WhenASuccessorsFirstFramesAreLost) {
  Layout layout = region();
  layout.rules.tick_rate = 20;
  Stage stage(layout);
  const reply::Created created = stage.create(stage.lobby(1));
  Unlucky player(stage, created.tickets[0]);
  stage.run_for(2s);
  player.forget_waits();
  fault::crash(stage, stage.seat(created.match, 0), kForGood);
  stage.run_for(20ms);
  player.to_lose = 14;
  stage.run_for(5s);
  ASSERT_EQ(player.to_lose, 0);
  EXPECT_LT(player.longest_wait(), 3s);
  KNOWN_BUG("K21") EXPECT_LE(to_ms(player.longest_wait()), 1000);
}

// Frames that confirm a tick are the larger, and go to all at once. The buffer drops the last players', who
// get the frames between, and so are never served first.
TEST(LongWait, WhenTheRelaysBufferIsTooShallowForTheFramesThatConfirm) {
  Layout layout = region();
  layout.sites.resize(3);
  layout.rules = {.tick_rate = 50, .ballast_bytes = 2500};
  Stage stage(layout);
  for (Node relay = 0; relay < 3; ++relay) stage.network.set_line(relay, {11e6, 15ms});
  const reply::Created created = stage.create(stage.lobby(6));
  for (const Ticket& ticket : created.tickets)
    stage.guests.emplace_back(stage, ticket, Visitor::Line{{-20, -20}},
                              stage.guests.size() < 2 ? 135ms : 0ms);
  stage.run_for(2s);
  fault::crash(stage, stage.seat(created.match, 0), kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(6s);
  for (const Guest& guest : stage.guests) EXPECT_EQ(guest.epoch, 2);
  KNOWN_BUG("K21") EXPECT_LE(wait_ms, 1000);
}

}  // namespace
}  // namespace tw::sim
