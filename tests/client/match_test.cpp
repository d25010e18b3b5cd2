#include <numeric>

#include "tests/client/player.h"

namespace tw::client::testing {
namespace {

const lab::Link kRough{.delay = 18ms, .jitter = 35ms, .loss_pct = 15, .loss_burst = 4, .duplicate_pct = 10};

std::optional<std::uint32_t> cause(const Player& player) {
  return player.closed ? std::optional(player.closed->cause) : std::nullopt;
}

TEST(Joining, ARestartedClientReplacesTheOldAndLearnsItsVerdicts) {
  FakeMesh mesh({});
  Player old(mesh);
  old.run(2s);
  Player restarted(mesh);
  restarted.run(1s);
  EXPECT_EQ(cause(old), TW_CLOSE_REPLACED);
  ASSERT_EQ(restarted.earlier_verdicts.size(), kOpenInputsMax);
  EXPECT_EQ(restarted.earlier_verdicts.back().seq + 1, restarted.joined.value().next_seq);
  EXPECT_GT(restarted.earlier_verdicts.back().seq, old.verdicts.back().seq);
  EXPECT_EQ(restarted.share_on_tick(), 1);
  EXPECT_EQ(mesh.match.generation, 2U);
}

TEST(Joining, OneThatIsToldItHasLeftWithoutAskingToWasReplaced) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  mesh.garble = [&](Bytes& message) {
    message = encode(down::Message{down::Standing{mesh.match.epoch, 2, mesh.match.connection, true}});
  };
  player.run(100ms);
  EXPECT_EQ(cause(player), TW_CLOSE_REPLACED);
}

TEST(Joining, LeavingWaitsForOpenInputs) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  tw_client_leave(player.client);
  EXPECT_EQ(tw_client_submit(player.client, player.clock_ns(), 1, "", 0, TW_IF_LATE_MOVE, nullptr),
            TW_SUBMIT_NOT_PLAYING);
  player.run(150ms);
  EXPECT_EQ(cause(player), TW_CLOSE_LEFT);
  EXPECT_TRUE(mesh.match.left);
  EXPECT_EQ(player.stats().open_inputs, 0U);
}

TEST(Ending, TheResultComesAfterTheFinalStateAndEveryVerdictAndEvent) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    FakeMesh mesh({.interfaces = {kRough}, .seed = seed});
    Player player(mesh);
    player.run(3s);
    mesh.match.final_tick = mesh.match.due(mesh.now) + 1;
    mesh.match.announce(42, mesh.now);
    mesh.saved = true;
    player.run(1500ms);
    ASSERT_EQ(cause(player), TW_CLOSE_SAVED);
    EXPECT_EQ(player.closed.value().reason, TW_END_BY_BACKEND);
    EXPECT_EQ(player.outcome, R"({"winner":1})");
    EXPECT_TRUE(player.confirmed.back().final);
    EXPECT_EQ(player.confirmed.back().tick, player.closed.value().final_tick);
    EXPECT_EQ(player.announced, Bytes{42});
    EXPECT_EQ(player.stats().open_inputs, 0U);
  }
}

TEST(Ending, OneRelaysDenialIsNotBelievedWhileAnotherKnowsTheMatch) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  mesh.relays[0].up = false;
  mesh.relays[4].says = down::Closed{down::Closed::Why::kNoSuchMatch};
  player.run(20s);
  EXPECT_FALSE(player.closed);
  for (const std::size_t relay : {1, 2, 3})
    mesh.relays[relay].says = down::Closed{down::Closed::Why::kPresumedLost};
  player.run(4s);
  EXPECT_EQ(cause(player), TW_CLOSE_PRESUMED_LOST);
}

TEST(Ending, GivesUpAfterTwoMinutesOfTryingButNotOfBeingPaused) {
  FakeMesh mesh({});
  mesh.interface_up[0] = false;
  Player player(mesh);
  player.pause(300s);
  player.run(110s);
  EXPECT_FALSE(player.closed);
  player.run(11s);
  EXPECT_EQ(cause(player), TW_CLOSE_UNREACHABLE);
}

TEST(Inputs, SixtyFourOpenIsFullAndTheyAllArriveInSeveralDatagrams) {
  FakeMesh mesh({});
  Player player(mesh);
  player.input_bytes = TW_INPUT_BYTES_MAX;
  player.run(1s);
  mesh.interface_up[0] = false;
  player.run(2s);
  EXPECT_EQ(player.last_status, TW_SUBMIT_FULL);
  EXPECT_EQ(player.stats().open_inputs, kOpenInputsMax);
  mesh.interface_up[0] = true;
  player.run(1s);
  EXPECT_EQ(player.last_status, TW_SUBMITTED);
  for (const tw_verdict& verdict : player.verdicts) {
    const FakeMatch::Decided& decided = mesh.match.decided.at(verdict.seq);
    EXPECT_EQ(verdict.stamp, decided.input.stamp.value);
    EXPECT_EQ(verdict.fate, static_cast<std::uint32_t>(decided.verdict.fate));
    EXPECT_EQ(decided.input.bytes.data.back(), verdict.stamp % 256);
  }
}

TEST(Inputs, AnEmptyOneIsSentAndAnOversizedOneIsRefused) {
  FakeMesh mesh({});
  Player player(mesh);
  player.input_bytes = 0;
  player.run(1s);
  EXPECT_EQ(player.share_on_tick(), 1);
  EXPECT_EQ(tw_client_submit(player.client, player.clock_ns(), 1, "", 33, TW_IF_LATE_MOVE, nullptr),
            TW_SUBMIT_TOO_LARGE);
}

TEST(Inputs, APlayerWhoSubmitsNothingStillGetsEveryFrame) {
  FakeMesh mesh({});
  Player player(mesh);
  player.submits = false;
  player.run(1s);
  player.forget();
  const std::uint64_t sent = player.stats().datagrams_sent;
  player.run(10s);
  EXPECT_NEAR(static_cast<double>(player.frames.size()), 600, 1);
  EXPECT_NEAR(static_cast<double>(player.stats().datagrams_sent - sent), 600, 15);
}

TEST(Events, ComeOnceAndInOrderThroughLossAndFailover) {
  FakeMesh mesh({.view_bytes = 3000, .interfaces = {kRough}});
  Player player(mesh);
  Bytes expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  for (const std::uint8_t byte : expected) {
    mesh.match.announce(byte, mesh.now);
    if (byte == 100) mesh.promote(1, {1, 0, 2});
    player.run(30ms);
  }
  player.run(2s);
  EXPECT_EQ(player.announced, expected);
  EXPECT_TRUE(player.gaps.empty());
}

TEST(Events, ThoseForgottenAreAnExplicitGap) {
  FakeMesh mesh({});
  for (std::uint8_t byte = 0; byte < 5; ++byte) mesh.match.announce(byte, mesh.now);
  mesh.match.first_event = {3};
  Player player(mesh);
  player.run(1s);
  ASSERT_EQ(player.gaps.size(), 1U);
  EXPECT_EQ(std::pair(player.gaps[0].from, player.gaps[0].to), std::pair(0U, 3U));
  EXPECT_EQ(player.announced, (Bytes{3, 4}));
}

TEST(Events, AGameThatStopsPollingGoesOnTakingFramesAndLosesNoVerdict) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  player.polls = false;
  player.run(40s);
  EXPECT_GT(player.stats().frames, 2400U);
  mesh.match.announce(7, mesh.now);
  player.polls = true;
  player.run(1s);
  EXPECT_EQ(player.announced, Bytes{7});
  EXPECT_LE(mesh.match.decided.size() - player.verdicts.size(), 3U);
}

TEST(Frames, SayFromWhichTickTheyCorrect) {
  FakeMesh mesh({});
  Player player(mesh);
  player.run(1s);
  EXPECT_EQ(player.frames.back().corrected_from, 0U);
  mesh.match.corrected_ticks = 2;
  player.run(100ms);
  EXPECT_EQ(player.frames.back().corrected_from, player.frames.back().head - 2);

  // What a lost frame corrected is unknown, so everything unconfirmed may have been.
  mesh.match.corrected_ticks = 0;
  mesh.relays[0].reaches_player = false;
  player.run(20ms);
  const std::uint32_t confirmed = player.confirmed.back().tick;
  player.forget();
  mesh.relays[0].reaches_player = true;
  player.run(100ms);
  EXPECT_EQ(player.frames.front().corrected_from, confirmed + 1);
}

TEST(Frames, OneThatWasOvertakenStillServesAsAReference) {
  FakeMesh mesh({.interfaces = {{.delay = 3ms, .reorder_pct = 20}}});
  Player player(mesh);
  player.run(10s);
  EXPECT_LT(player.frames.size(), 520U);
  EXPECT_GT(player.confirmed.size(), player.frames.size() * 95 / 100);
}

TEST(SmoothPlay, TheScreenMovesEvenlyThroughJitterAndLoss) {
  for (const std::uint8_t stride : Bytes{1, 3}) {
    FakeMesh mesh({.interfaces = {{.delay = 6ms, .jitter = 12ms, .loss_pct = 1}}});
    mesh.match.stride = stride;
    Player player(mesh);
    tw_screen screen;
    EXPECT_FALSE(tw_client_screen(player.client, player.clock_ns(), &screen));
    player.run(3s);
    double last = 0;
    int uneven = 0;
    for (int frame = 0; frame < 2000; ++frame, player.run(5ms)) {
      ASSERT_TRUE(tw_client_screen(player.client, player.clock_ns(), &screen));
      EXPECT_EQ(static_cast<const FakeView*>(screen.from_view)->tick, screen.from_tick);
      EXPECT_EQ(static_cast<const FakeView*>(screen.to_view)->tick, screen.to_tick);
      const double shown = screen.from_tick + double{screen.fraction} * (screen.to_tick - screen.from_tick);
      ASSERT_GE(shown, last);
      EXPECT_NEAR(shown, screen.tick, 0.51);
      EXPECT_NEAR(shown, mesh.match.due(mesh.now).value, 2 * stride + 2);
      uneven += std::abs(shown - std::exchange(last, shown) - 0.3) > 0.15 ? 1 : 0;
    }
    EXPECT_LE(uneven, 60);
  }
}

TEST(SmoothPlay, PredictionAppliesEachInputExactlyOnce) {
  const auto count = [](void* view, const tw_input* input) {
    EXPECT_EQ(static_cast<FakeView*>(view)->inputs_applied++, input->seq);
  };
  FakeMesh mesh({.interfaces = {kRough}});
  Player player(mesh);
  EXPECT_EQ(tw_client_predict(player.client, count), nullptr);
  player.run(2s);
  for (int frame = 0; frame < 500; ++frame, player.run(7ms)) {
    const auto* view = static_cast<const FakeView*>(tw_client_predict(player.client, count));
    ASSERT_EQ(view->inputs_applied, player.verdicts.size() + player.stats().open_inputs);
  }
}

}  // namespace
}  // namespace tw::client::testing
