// An authority that cannot tell by its own clock how long it was away.
#include "control/admission/entries.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// The frames that a guest gets from a deposed authority, which it can hear and not write to.
std::uint32_t stale_frames_of_a_mute_guest(bool hears_standbys) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(2));
  const Node authority = stage.seat(match, 0);
  const Guest& mute = stage.guests[0];
  for (const auto& machine : stage.machines) {
    if (machine->node() != authority) fault::cut(stage, mute.node(), machine->node(), kForGood);
  }
  fault::cut(stage, mute.node(), authority, kForGood, fault::Way::kOutOnly);
  fault::isolate(stage, authority, kForGood, fault::From::kRelays,
                 hears_standbys ? fault::Way::kOutOnly : fault::Way::kBoth);
  fault::suspend(stage, authority, 2s);
  stage.run_for(1500ms);
  EXPECT_GT(stage.guests[1].epoch, 1U);
  const std::uint32_t before = mute.frames;
  stage.run_for(2s);
  return mute.frames - before;
}

TEST(AStillClock, IsFoundOutByTheStandbysPulses) {
  EXPECT_EQ(stale_frames_of_a_mute_guest(true), 0U);
}

TEST(AStillClock, IsFoundOutThoughNothingReachesItsRelay) {
  const std::uint32_t stale = stale_frames_of_a_mute_guest(false);
  KNOWN_BUG("K14") EXPECT_EQ(stale, 0U);
}

TEST(AStillClock, ThatKeepsOfficeServesAPlayerBehindAnEntryRelayAgain) {
  Layout layout = prop_region({}, 3);
  layout.sites.push_back({.place = {-2, 0}, .entries = 1});
  Stage stage(layout);
  reply::Created created = stage.create(stage.lobby(1));
  control::lead_through_entries(created.tickets[0], {.named = {"d"}}, MeshView(stage.mesh, {}));
  const Guest& guest = stage.guests.emplace_back(stage, created.tickets[0]);
  stage.run_for(2s);
  for (Node relay = 0; relay < 3; ++relay) fault::suspend(stage, relay, 1s);
  EXPECT_LT(stage.longest_wait_ms(5s), 3000);
  EXPECT_LT(stage.longest_wait_ms(1s), 100);
  EXPECT_EQ(guest.epoch, 1U);
}

}  // namespace
}  // namespace tw::sim
