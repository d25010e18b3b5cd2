// The players of a broken game get its last good state, though its authority dies just then.
#include "protocol/down.h"
#include "tests/base/known_bug.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

class FinalState : public testing::Test {
 protected:
  explicit FinalState(const Layout& layout = prop_region(), std::vector<std::string> sites = {})
      : stage_(layout) {
    request::Create lobby = stage_.lobby(1, {.fails_at = 400});
    lobby.sites = std::move(sites);
    match_ = stage_.open(lobby);
    stage_.game_trusted = false;
    guest().on_event = [this](const tw_event& event) {
      if (event.kind == TW_EVENT_CONFIRMED)
        last_shown_ = static_cast<const Prop*>(event.confirmed.view)->tick;
    };
  }

  Guest& guest() { return stage_.guests[0]; }

  Stage stage_;
  MatchId match_;
  std::uint32_t last_shown_ = 0;  ///< The tick in the last confirmed view.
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

TEST(BrokenGame, HasItsResultHandedOverAtOnceWhicheverTickFails) {
  for (std::uint32_t tick = 400; tick < 413; ++tick) {
    Stage stage(prop_region());
    stage.open(stage.lobby(1, {.fails_at = tick}));
    stage.game_trusted = false;
    bool finished = false;
    stage.on_report = [&](Node /*relay*/, const Report& report) {
      finished |= std::holds_alternative<report::Finished>(report);
    };
    ASSERT_TRUE(stage.run_until([&] { return stage.guests[0].head >= tick - 1; }, 10s));
    EXPECT_TRUE(stage.run_until([&] { return finished; }, 100ms)) << tick;
    stage.on_report = nullptr;
  }
}

TEST_F(FinalState, ComesFromASuccessorThatMeetsTheFaultInItsFirstTicks) {
  ASSERT_TRUE(stage_.run_until([&] { return guest().head >= 396; }, 10s));
  fault::crash(stage_, stage_.seat(match_, 0), kForGood);
  stage_.run_for(6s);
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
  EXPECT_TRUE(guest().saw_final);
  EXPECT_EQ(last_shown_, 399U);
}

TEST_F(FinalState, BringsEveryVerdictAndTheCloseThoughNoFrameCarriesIt) {
  ASSERT_TRUE(stage_.run_until([&] { return guest().head >= 396; }, 10s));
  fault::crash(stage_, stage_.seat(match_, 0), kForGood);
  ASSERT_TRUE(stage_.run_until([&] { return guest().saw_final; }, 2s));
  tw_client_stats stats{};
  tw_client_get_stats(guest().client(), &stats);
  EXPECT_EQ(stats.open_inputs, 0U);
  stage_.run_for(500ms);
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
}

class LargeFinalState : public FinalState {
 protected:
  LargeFinalState() : FinalState(prop_region({.view_bytes = TW_VIEW_BYTES_MAX})) {}
};

TEST_F(LargeFinalState, ComesFromSuchASuccessorOverALossyLine) {
  ASSERT_TRUE(stage_.run_until([&] { return guest().head >= 396; }, 10s));
  fault::crash(stage_, stage_.seat(match_, 0), kForGood);
  fault::degrade(stage_, guest().node(), {.loss_pct = 20}, 6s);
  stage_.run_for(6s);
  EXPECT_TRUE(guest().saw_final);
  EXPECT_EQ(last_shown_, 399U);
}

/// The successor has no baseline for the player, and all its whole views are lost until the line is back.
class DarkEnd : public testing::Test {
 protected:
  DarkEnd() {
    guest().on_event = [this](const tw_event& event) {
      if (event.kind == TW_EVENT_CLOSED) message_ = event.closed.message;
    };
  }

  Guest& guest() { return stage_.guests[0]; }
  void lose_authority_and_end() {
    const Node survivor = stage_.seat(match_, 1);
    fault::crash(stage_, stage_.seat(match_, 0), kForGood);
    stage_.run_for(1s);
    ASSERT_TRUE(stage_.saves(survivor, match_));
  }
  void darken(Duration span) {
    fault::isolate(stage_, guest().node(), span, fault::From::kAll, fault::Way::kInOnly);
  }
  bool closes() {
    return stage_.run_until([&] { return guest().closed.has_value(); }, 45s);
  }

  Stage stage_{prop_region({.view_bytes = TW_VIEW_BYTES_MAX})};
  MatchId match_ = stage_.open(stage_.lobby(2));
  std::string message_;
};

/// Released clients wait only 2 s.
TEST_F(DarkEnd, TheFinalStateComesSoonAfterTheLineIsBack) {
  const Instant back_at = stage_.timeline.now() + 1500ms;
  darken(1500ms);
  lose_authority_and_end();
  ASSERT_TRUE(closes());
  EXPECT_TRUE(guest().saw_final);
  EXPECT_LT(to_ms(stage_.timeline.now() - back_at), 1500);
  EXPECT_THAT(message_, testing::Not(testing::HasSubstr("final state")));
}

TEST_F(DarkEnd, AClientWaitsWhileItHearsTheAuthority) {
  fault::degrade(stage_, guest().node(), {.mtu = 150}, 5s);
  lose_authority_and_end();
  ASSERT_TRUE(closes());
  EXPECT_TRUE(guest().saw_final);
}

TEST_F(DarkEnd, F1000TheSuccessorWaitsOutTenSecondsOfSilence) {
  // The silence lasts until the client's next datagram, and it sends five a second by then.
  fault::isolate(stage_, guest().node(), 10s - 200ms);
  lose_authority_and_end();
  ASSERT_TRUE(closes());
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
  EXPECT_TRUE(guest().saw_final);
}

/// The player is away while a successor ends the match, and then loses its lease. No frame can show the end.
class FramelessEnd : public DarkEnd {
 protected:
  std::uint32_t epoch_of_final_state() {
    guest().on_event = [this](const tw_event& event) {
      if (event.kind == TW_EVENT_CONFIRMED && event.confirmed.final != 0) epoch_ = event.confirmed.epoch;
    };
    fault::isolate(stage_, guest().node(), 8s);
    const Node survivor = stage_.seat(match_, 1);
    lose_authority_and_end();
    for (const auto& machine : stage_.machines) {
      if (machine->node() != survivor) fault::cut(stage_, survivor, machine->node(), 20s);
    }
    EXPECT_TRUE(closes());
    EXPECT_TRUE(guest().saw_final);
    EXPECT_EQ(guest().epoch, 1U);
    return epoch_;
  }

 private:
  std::uint32_t epoch_ = 0;
};

TEST_F(FramelessEnd, F1140TheFinalStateHasTheSuccessorsEpoch) {
  EXPECT_EQ(epoch_of_final_state(), 2U);
}

TEST_F(FramelessEnd, F1140SoItHasThoughTheDatagramThatNamesItIsLost) {
  const std::size_t bytes = DownHeader::datagram_bytes(encode(down::Message{down::Standing{}}).size());
  guest().filter = [bytes](ByteView datagram) {
    return !DownHeader::peek(datagram) || datagram.size() != bytes;
  };
  EXPECT_EQ(epoch_of_final_state(), 2U);
}

TEST_F(DarkEnd, AClientThatOutlastsTheSeatsSaysThatItLacksTheFinalState) {
  fault::isolate(stage_, guest().node(), 15s);
  lose_authority_and_end();
  ASSERT_TRUE(closes());
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
  EXPECT_FALSE(guest().saw_final);
  EXPECT_THAT(message_, testing::HasSubstr("final state"));
}

/// Its view is 14 pieces or more, and each tick changes nearly all of it.
bool gets_the_final_state_over(const lab::Link& line, std::uint16_t outcome_bytes = 2) {
  Stage stage(prop_region({.view_bytes = 16'000}, 3));
  const reply::Created created =
      stage.create(stage.lobby(1, {.churn_bytes = 15'000, .outcome_bytes = outcome_bytes}));
  const Guest guest(stage, created.tickets[0], {.access = line});
  stage.run_for(6s);
  EXPECT_TRUE(stage.saves(0, created.match));
  stage.run_until([&] { return guest.closed.has_value(); }, 40s);
  EXPECT_EQ(guest.closed, TW_CLOSE_SAVED);
  return guest.saw_final;
}

TEST(ThinEnd, AClientWaitsWhileThePiecesOfTheFinalStateArrive) {
  EXPECT_TRUE(gets_the_final_state_over({.delay = 25ms, .down_kbit_s = 256}));
}

/// The result comes in pieces too, from any relay and for as long as it is asked. Those keep nobody waiting.
TEST(ThinEnd, TheFinalStateComesOverALineThatBuffersOneDatagram) {
  const bool seen = gets_the_final_state_over({.delay = 25ms, .down_kbit_s = 128}, 4000);
  EXPECT_TRUE(seen);
}

/// A lone seat commits each tick as it steps it.
class LoneFinalState : public FinalState {
 protected:
  LoneFinalState() : FinalState(prop_region(), {"a"}) {}
};

TEST_F(LoneFinalState, IsFlaggedThoughItWasCommittedBeforeTheFault) {
  stage_.run_for(10s);
  EXPECT_EQ(guest().closed, TW_CLOSE_SAVED);
  EXPECT_EQ(last_shown_, 399U);
  EXPECT_TRUE(guest().saw_final);
}

TEST(BrokenFinalState, IsFlaggedWheneverItsAuthorityDiesAroundTheFault) {
  for (Duration after{}; after < 160ms; after += 4ms) {
    Stage stage;
    stage.game_trusted = false;
    const MatchId match = stage.open(stage.lobby(1, {.fails_at = 200}));
    Guest& guest = stage.guests[0];
    std::vector<std::uint32_t> flagged;
    guest.on_event = [&](const tw_event& event) {
      if (event.kind == TW_EVENT_CONFIRMED && event.confirmed.final != 0)
        flagged.push_back(event.confirmed.tick);
    };
    const Node authority = stage.seat(match, 0);
    ASSERT_TRUE(stage.run_until([&] { return guest.head >= 193; }, 10s));
    stage.run_for(after);
    fault::crash(stage, authority, kForGood);
    ASSERT_TRUE(stage.run_until([&] { return guest.closed.has_value(); }, 10s));
    EXPECT_THAT(flagged, testing::ElementsAre(199)) << to_ms(after);
  }
}

/// The final tick is sealed before the result, which waits for the standbys to compare it.
TEST(SoundFinalState, IsFlaggedWheneverItsAuthorityDiesBetweenTheLastTickAndTheResult) {
  for (Duration after{}; after < 120ms; after += 4ms) {
    Stage stage;
    const MatchId match = stage.open(stage.lobby(1));
    stage.run_for(1s);
    const Node authority = stage.seat(match, 0);
    for (const std::size_t rank : {1, 2}) fault::kill_games(stage, stage.seat(match, rank), 300ms);
    stage.machines[authority]->ask(request::End{match}, [](const Reply& /*reply*/) {});
    stage.run_for(after);
    fault::crash(stage, authority, kForGood);
    ASSERT_TRUE(stage.saves(stage.seat(match, 1), match));
    ASSERT_TRUE(stage.run_until([&] { return stage.guests[0].closed.has_value(); }, 5s));
    EXPECT_TRUE(stage.guests[0].saw_final) << to_ms(after);
  }
}

/// With a late player, the record that concludes the match also seals several ticks.
TEST(SpectatorsFinalState, IsThatOfTheLastTickOfABrokenGame) {
  for (std::uint32_t fails_at = 240; fails_at < 244; ++fails_at) {
    Stage stage;
    stage.game_trusted = false;
    const reply::Created created = stage.create(stage.lobby(1, {.fails_at = fails_at}));
    const Guest late(stage, created.tickets[0], {}, 100ms);
    stage.run_for(1s);
    Viewer viewer(stage, created.match);
    std::uint32_t final_tick = 0;
    viewer.on_event = [&](const tw_event& event) {
      if (event.kind == TW_EVENT_CONFIRMED && event.confirmed.final != 0) final_tick = event.confirmed.tick;
    };
    stage.run_until([&] { return viewer.closed.has_value(); }, 20s);
    EXPECT_EQ(viewer.closed, TW_CLOSE_SAVED);
    EXPECT_EQ(final_tick, fails_at - 1);
  }
}

TEST(SpectatorsFinalState, GivesWayToTheResultIfTheViewFails) {
  const QuirkyGame game({.events_per_tick = 1, .view_fails_from = 240});
  Stage stage(region());
  stage.game_trusted = false;
  const MatchId match = stage.open(stage.lobby(1));
  Viewer viewer(stage, match);
  stage.run_until([&] { return viewer.closed.has_value(); }, 20s);
  EXPECT_GT(viewer.states, 0U);
  EXPECT_EQ(viewer.closed, TW_CLOSE_SAVED);
}

/// Libraries up to 0.5 give out each confirmed tick at once, and never again.
TEST(BrokenFinalState, IsFlaggedTheFirstTimeThatItIsSent) {
  Stage stage;
  stage.game_trusted = false;
  request::Create lobby = stage.lobby(1, {.fails_at = 200});
  lobby.sites = {"a"};
  const reply::Created created = stage.create(lobby);
  Handmade client(stage, {created.match, 0, ConnectionId{7}}, created.tickets[0].key,
                  stage.seat(created.match, 0));
  client.greet(1);
  client.say(encode(up::Message{up::Join{}}));
  up::Inputs inputs{.primary = true};
  Tick head;
  Tick unflagged;
  Tick flagged;
  client.on_message = [&](const down::Message& message) {
    const auto* const frame = std::get_if<down::Frame>(&message);
    if (frame == nullptr) return;
    inputs.epoch = frame->body.epoch;
    inputs.frame = frame->body.number;
    head = frame->body.head;
    (frame->body.final ? flagged : unflagged) = frame->body.confirmed;
  };
  for (int turn = 0; turn < 1000; ++turn) {
    stage.run_for(5ms);
    Bytes run;
    if (head > Tick{}) {
      Writer writer(run);
      write_input(writer, {}, {head + 2});
    }
    inputs.run = run;
    client.say(encode(up::Message{inputs}));
    if (!run.empty()) ++inputs.first_open;
    head = {};
  }
  ASSERT_EQ(flagged.value, 199U);
  KNOWN_BUG("F118") EXPECT_LT(unflagged.value, flagged.value);
  // Such a client is shown no tick past the end, and the result names the one that it has.
  EXPECT_LE(unflagged.value, flagged.value);
  EXPECT_EQ(std::get<reply::Saved>(stage.ask(0, request::ReadResult{created.match})).result.final_tick,
            flagged);
}

}  // namespace
}  // namespace tw::sim
