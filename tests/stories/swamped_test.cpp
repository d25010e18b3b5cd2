// The window at a shard that has more datagrams to read than it has time for.
#include "tests/base/known_bug.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr int kMatches = 10;
constexpr std::size_t kPlayers = 6;
constexpr Duration kLateBy = 100ms;

/// The auditor holds each input that a socket took to the window, by its exact time of arrival.
TEST(Swamped, EveryInputThatTheSocketTookInTimeKeepsItsTick) {
  for (const Starvation starvation : {Starvation{150us}, Starvation{80us, 30ms}, Starvation{150us, 30ms}}) {
    Story story;
    MatchPlan plan = wired(kPlayers);
    plan.pin = "a";
    for (std::size_t late = 0; late < 3; ++late) plan.entrants[late].habits.late_by = kLateBy + late * 15ms;
    for (int count = 1; count < kMatches; ++count) story.host(plan);
    story.play(plan);
    fault::starve(story, 0, starvation, 3s);
    story.run_for(4s);
    story.conclude();
    EXPECT_GT(story.tally.arrivals, 5000U);
  }
}

/// Its relay 0 leads every match.
class Crowd : public Story {
 public:
  Crowd() {
    MatchPlan plan = wired(kPlayers);
    plan.pin = "a";
    for (int count = 1; count < kMatches; ++count) host(plan);
    last = &play(plan);
  }

  [[nodiscard]] std::uint64_t thinned() const { return machines[0]->datagrams_thinned; }

  Fixture* last;
};

TEST(Swamped, AThreadThatCannotKeepUpWithItsReadingThins) {
  Crowd story;
  fault::starve(story, 0, {.per_datagram = 150us}, 3s);
  story.run_for(1s);
  EXPECT_GT(story.thinned(), 0U);
}

TEST(Swamped, F1300OneThatWasOnlyPausedDoesNot) {
  Crowd story;
  fault::starve(story, 0, {.per_datagram = 30us}, 1min);
  // A pause ends a period of the load, so these begin at every phase of one.
  for (Duration apart = 500ms; apart < 620ms; apart += 2ms) {
    for (const auto& machine : story.machines) fault::pause(story, node_of(machine->relay().id), 200ms);
    story.run_for(200ms + apart);
  }
  EXPECT_EQ(story.thinned(), 0U);
}

TEST(Swamped, F1300NorOneThatOnlyWaitsForItsCore) {
  Crowd story;
  fault::starve(story, 0, {.per_datagram = 30us, .wait_for_core = 60ms}, 5s);
  story.run_for(5s);
  EXPECT_EQ(story.thinned(), 0U);
}

TEST(Swamped, F1511NorOneThatLosesItsCoreAmidItsReading) {
  Crowd story;
  fault::starve(story, 0, {.per_datagram = 15us, .core_share = 0.1}, 3s);
  story.run_for(3s);
  EXPECT_EQ(story.thinned(), 0U);
}

TEST(Swamped, OneThatSharesItsCoreThinsOnceItsSocketFills) {
  Crowd story;
  story.machines[0]->socket_datagrams = 2048;
  fault::starve(story, 0, {.per_datagram = 5us, .core_share = 0.25}, 2s);
  Handmade flooder(story, *story.last, 0, 0);
  for (int ms = 0; ms < 1000; ++ms) {
    flooder.flood(80);
    story.run_for(1ms);
  }
  EXPECT_GT(story.thinned(), 0U);
}

/// A guest's inputs that were refused as late, though each left as soon after its tick as one that was not.
class NeedlessRefusals {
 public:
  NeedlessRefusals(Stage& stage, Guest& guest) {
    guest.after_turn = [this, &stage, &guest] {
      for (const std::uint32_t tick : std::exchange(guest.ticks_given, {}))
        phases_[tick] = stage.timeline.now().time_since_epoch() - Duration{1s} * tick / 60;
    };
    guest.on_event = [this](const tw_event& event) {
      if (event.kind != TW_EVENT_VERDICT) return;
      const Duration phase = phases_.at(event.verdict.stamp);
      if (event.verdict.fate == TW_FATE_APPLIED) latest_kept_ = std::max(latest_kept_, phase);
      if (event.verdict.fate == TW_FATE_TOO_LATE && phase <= latest_kept_) ++count;
    };
  }

  std::size_t count = 0;

 private:
  std::map<std::uint32_t, Duration> phases_;  ///< By tick: how late its input left, but for a constant.
  Duration latest_kept_ = Duration::min();
};

TEST(Swamped, EveryInputThatReachedTheMachineInTimeKeepsItsTick) {
  Stage stage;
  request::Create lobby = stage.lobby(kPlayers);
  lobby.pin = "a";
  std::deque<NeedlessRefusals> refusals;
  for (int count = 0; count < kMatches; ++count) {
    const reply::Created created = stage.create(lobby);
    for (const Ticket& ticket : created.tickets)
      refusals.emplace_back(stage, stage.guests.emplace_back(stage, ticket, Visitor::Line{}, kLateBy));
  }
  const auto refused_after = [&](Duration span) {
    stage.run_for(span);
    std::size_t all = 0;
    for (const NeedlessRefusals& its : refusals) all += its.count;
    return all;
  };
  ASSERT_EQ(refused_after(3s), 0U);
  fault::starve(stage, 0, {.per_datagram = 150us}, 3s);
  const std::size_t refused = refused_after(4s);
  ASSERT_EQ(stage.tally.takeovers, 0);
  KNOWN_BUG("K13") EXPECT_EQ(refused, 0U);
}

}  // namespace
}  // namespace tw::sim
