// What players pay for another's rejoins, missing inputs or junk, and for a relay's bad line or full link.
#include "lab/sim/lines.h"
#include "protocol/down.h"
#include "protocol/input_coding.h"
#include "tests/base/known_bug.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Bystanders, APlayerThatKeepsRejoiningIsHeldToItsLimitOnInputs) {
  constexpr std::uint32_t kBurst = 2 * kOpenInputsMax;
  Stage stage;
  const MatchId match = stage.create(stage.lobby(1)).match;
  Bytes run;
  Writer writer{run};
  // All are refused, so that no answer to a join waits for their ticks.
  Input previous;
  for (std::uint32_t stamp = 1000; stamp < 1000 + kOpenInputsMax; ++stamp)
    write_input(writer, std::exchange(previous, {Tick{stamp}}), {Tick{stamp}});

  const Instant began = stage.timeline.now();
  down::Standing standing;
  std::deque<Handmade> clients;
  // It takes no frames, so the match would soon move, and a new authority counts afresh.
  for (std::uint64_t connection = 1; connection <= 3; ++connection) {
    Handmade& client = clients.emplace_back(stage, Hello{match, 0, ConnectionId{connection}},
                                            player_key(stage.mesh->secret, match, 0), stage.seat(match, 0));
    client.on_message = [&](const down::Message& message) {
      if (const auto* const told = std::get_if<down::Standing>(&message)) standing = *told;
    };
    const auto say = [&](const up::Message& message) {
      client.say(encode(message));
      stage.run_for(60ms);
    };
    client.greet(1);
    say(up::Join{standing.generation});
    for (int half = 0; half < 2; ++half) {
      say(up::Inputs{.primary = true, .first_open = standing.next_seq, .run = run});
      say(up::Join{standing.generation});
    }
  }
  ASSERT_GE(standing.next_seq.value, kBurst);
  const std::int64_t allowed = kBurst + 2 * 60 * to_ms(stage.timeline.now() - began) / 1000;
  EXPECT_LE(standing.next_seq.value, allowed);
}

TEST(Bystanders, JunkDatagramsThinNoMatchsFrames) {
  Stage stage;
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  stage.open(lobby);
  // The shard has time to read them all, and to play.
  Machine& machine = *stage.machines[0];
  machine.starvation.per_datagram = 20us;
  const Datagram junk{.to = machine.relay().address.plus_ports(1), .bytes = {0}};
  for (Duration wait{}; wait < 3s; wait += 20500ns) stage.timeline.after(wait, [&] { machine.arrive(junk); });
  stage.run_for(1s);
  const Guest& guest = stage.guests[0];
  const std::uint32_t frames = guest.frames;
  const std::uint32_t applied = guest.applied;
  stage.run_for(2s);
  ASSERT_GT(guest.applied - applied, 110U);
  EXPECT_GT(guest.frames - frames, 110U);
}

TEST(Bystanders, AMissingInputDelaysNobodysFramesThoughTheStandbysAreFar) {
  Layout layout = far_flung();
  layout.game = make_prop_game();
  Stage stage(layout);
  stage.open(stage.lobby(2));
  // How long after its tick the promptest frame of a second comes, but for a constant.
  const auto least_delay = [&] {
    Duration least = kForGood;
    stage.guests[0].on_event = [&](const tw_event& event) {
      if (event.kind == TW_EVENT_FRAME)
        least = std::min(least, Duration{event.arrived_ns} - Duration{1s} * event.frame.head / 60);
    };
    stage.run_for(1s);
    stage.guests[0].on_event = nullptr;
    return least;
  };
  const Duration usual = least_delay();
  stage.guests[1].submits = false;
  stage.run_for(1s);
  const std::int64_t added_ms = to_ms(least_delay() - usual);
  ASSERT_LT(added_ms, 1000);
  KNOWN_BUG("K31") EXPECT_LT(added_ms, 17);
}

TEST(BadLines, AnAuthorityThatLosesAFifthOfItsLargeFramesGivesWay) {
  Stage stage(prop_region({.view_bytes = 12'500}));
  const MatchId match = stage.open(stage.lobby(8, {.churn_bytes = 6'000}));
  ASSERT_LT(stage.longest_wait_ms(1s), 200);
  for (const Guest& guest : stage.guests)
    stage.network.degrade(stage.seat(match, 0), guest.node(), {.loss_pct = 20}, true);
  const std::int64_t wait_ms = stage.longest_wait_ms(10s);
  EXPECT_LT(wait_ms, 1000);
}

TEST(BadLines, OnePlayersOwnDoesNotKeepAMatchAtTheNextAuthorityThatLosesFrames) {
  Stage stage(prop_region({.view_bytes = 12'500}));
  const MatchId match = stage.open(stage.lobby(5, {.churn_bytes = 6'000}));
  fault::degrade(stage, stage.guests[4].node(), {.loss_pct = 12}, kForGood);
  // The second fault comes before placement may take the match back to the first relay.
  for (const Duration span : {5s, 1s}) {
    const Node authority = stage.seat(match, 0);
    for (const Guest& guest : stage.guests)
      stage.network.degrade(authority, guest.node(), {.loss_pct = 20}, true);
    stage.run_for(1s);
    EXPECT_NE(stage.seat(match, 0), authority);
    stage.run_for(span - 1s);
  }
}

TEST(BadLines, OfThePlayersOwnMoveTheirMatchOnlyOnce) {
  Stage stage(prop_region({.view_bytes = 12'500}));
  const MatchId match = stage.open(stage.lobby(8, {.churn_bytes = 6'000}));
  for (const Guest& guest : stage.guests) fault::degrade(stage, guest.node(), {.loss_pct = 12}, kForGood);
  stage.run_for(30s);
  EXPECT_LE(stage.guests[0].epoch, 2U);

  const Epoch before = stage.roll(match).newest().epoch;
  fault::crash(stage, stage.seat(match, 0), kForGood);
  stage.run_for(8s);
  EXPECT_EQ(stage.roll(match).newest().epoch, before + 1);
}

TEST(BadLines, MatchesPlayOnWithEveryLinkAtAThirdOfItsTraffic) {
  Stage stage(prop_region({}, 3));
  for (const char* const site : {"a", "b", "c", "a", "b", "c"}) {
    request::Create lobby = stage.lobby(6);
    lobby.pin = site;
    stage.open(lobby);
  }
  const Service usual = Service::during(stage, 1s);
  for (Node relay = 0; relay < 3; ++relay)
    fault::throttle(stage, relay, {8 * usual.bytes_per_s[relay] / 3, 100ms}, kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(10s);
  KNOWN_BUG("K25") EXPECT_LT(wait_ms, 5000);
}

/// Frames are most of this game's traffic, so its inputs and its log still fit.
TEST_OVER_SEEDS(BadLines, FullMatchesTakeTurnsWithEveryLinkAtAThirdOfItsTraffic) {
  Stage stage(prop_region({.view_bytes = 600}, 4));
  for (std::size_t count = 0; count < 16; ++count) {
    request::Create lobby = stage.lobby(10, {.churn_bytes = 120});
    lobby.pin = stage.mesh->sites[count / 4].name;
    for (const Ticket& ticket : stage.create(lobby).tickets) stage.guests.emplace_back(stage, ticket);
  }
  stage.run_for(2s);
  const Service usual = Service::during(stage, 1s);
  for (Node relay = 0; relay < 4; ++relay)
    fault::throttle(stage, relay, {8 * usual.bytes_per_s[relay] / 3, 100ms}, 6s);
  const std::int64_t wait_ms = stage.longest_wait_ms(6s);
  EXPECT_LT(wait_ms, 3500);
  MISSES_AT_MOST(1) EXPECT_LT(wait_ms, 2000);
  EXPECT_EQ(stage.tally.takeovers, 0);
  stage.run_for(1500ms);
  const std::int64_t later_wait_ms = stage.longest_wait_ms(1s);
  EXPECT_LT(later_wait_ms, 100);
  MISSES_AT_MOST(1) EXPECT_LT(later_wait_ms, 50);
}

/// Four matches, on three relays that take so long over each datagram from now on.
class Starved : public Stage {
 public:
  explicit Starved(Duration per_datagram) : Stage(prop_region({}, 3)) {
    for (int count = 0; count < 4; ++count) open(lobby(6));
    for (Node relay = 0; relay < 3; ++relay) fault::starve(*this, relay, {per_datagram, 30ms}, 8s);
  }
};

TEST(Starvation, EveryPlayerGetsStatesWhileEveryRelayHasAFifthOfTheTimeThatItNeeds) {
  Starved stage(1ms);
  stage.run_for(1s);
  for (Guest& guest : stage.guests) guest.states = 0;
  stage.run_for(7s);
  EXPECT_GT(std::ranges::min_element(stage.guests, {}, &Guest::states)->states, 0U);
}

TEST_OVER_SEEDS(Starvation, MatchesPlayOnThoughEveryRelayIsShortOfTime) {
  Stage stage(prop_region({}, 3));
  for (int count = 0; count < 4; ++count) stage.open(stage.lobby(6));
  for (Node relay = 0; relay < 3; ++relay) fault::starve(stage, relay, {1ms, 30ms}, kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(8s);
  EXPECT_LT(wait_ms, 8000);
  KNOWN_BUG_ON_SOME_SEED("F1830") EXPECT_LT(wait_ms, 5000);
  MISSES_AT_MOST(10) EXPECT_LT(wait_ms, 5000);
}

TEST(Starvation, MatchesPlayOnThoughEveryRelayHasATenthOfTheTimeThatItNeeds) {
  Starved stage(2ms);
  const std::int64_t wait_ms = stage.longest_wait_ms(8s);
  KNOWN_BUG("K26") EXPECT_LT(wait_ms, 5000);
  stage.run_for(4s);
  EXPECT_LT(stage.longest_wait_ms(1s), 250) << "It comes back by itself";
}

}  // namespace
}  // namespace tw::sim
