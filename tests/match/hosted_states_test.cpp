// An authority's states in a host that loses them, delays them, and lets other matches write on them.
#include <gmock/gmock.h>

#include <random>

#include "game/executor.h"
#include "lab/sim/fallible_host.h"
#include "match/rollback.h"
#include "state/state_hash.h"

namespace tw {
namespace {

constexpr std::uint32_t kRunStateBytes = 3 * TW_BLOCK_BYTES + 7;
constexpr std::uint32_t kViewBytes = 24;
std::int64_t steps_made = 0;
std::uint8_t drift = 0;  ///< A game that reads it is not deterministic.
bool forgets_a_mark = false;
std::uint8_t* last_stepped = nullptr;

std::uint32_t marking_step(void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
  ++steps_made;
  auto* const bytes = static_cast<std::uint8_t*>(state);
  std::uint32_t sum = tick->number + bytes[0] + drift;
  for (const tw_command& command : std::span(tick->commands, tick->command_count))
    sum = 31 * sum + command.bytes[command.size - 1];
  for (const std::uint32_t at : {0U, sum % kViewBytes, sum * 97 % kRunStateBytes}) {
    bytes[at] = static_cast<std::uint8_t>(3 * bytes[at] + sum);
    if (written != nullptr) written[at / TW_BLOCK_BYTES] = 1;
  }
  if (forgets_a_mark) {  // In every block, since some are marked anyway.
    for (std::uint32_t at = 100; at < kRunStateBytes; at += TW_BLOCK_BYTES) ++bytes[at];
  }
  events[0] = {.size = 1, .bytes = {bytes[0]}};
  return 1;
}

int note_place(const void* state, char* /*outcome*/, std::uint32_t* /*size*/) {
  last_stepped = static_cast<std::uint8_t*>(const_cast<void*>(state));
  return 0;
}

Game make_game(bool marks) {
  return {{.state_bytes = kRunStateBytes,
           .view_bytes = kViewBytes,
           .step = [](void* state, const tw_tick* tick,
                      tw_game_event* events) { return marking_step(state, tick, events, nullptr); },
           .view = [](const void* state, tw_audience /*who*/,
                      void* view) { std::memcpy(view, state, kViewBytes); },
           .result = note_place,
           .marking_step = marks ? marking_step : nullptr},
          {}};
}

/// Has one slot, which shares its process until it is distrusted.
class SharedHost final : public GameHost {
 public:
  std::unique_ptr<Slot> open(const Game& game, Group /*group*/) override {
    return std::make_unique<OnlySlot>(*this, game);
  }
  void run() override {}

  int jobs = 0;
  int damaged = 0;
  Duration took{};
  bool alone = false;
  bool spoils_answers = false;
  bool trusts_marks = false;

 private:
  struct OnlySlot final : Slot {
    OnlySlot(SharedHost& owner, const Game& game) : host(owner), executor(game) {}

    void queue(ByteView given, std::size_t answer_bytes_max, Receiver& asker) override {
      calls.assign(given.begin(), given.end());
      answers.resize(answer_bytes_max);
      receiver = &asker;
    }
    void await() override {
      ++host.jobs;
      std::atomic<std::uint32_t> answered;
      const Executor::Result result = executor.execute(
          {calls, answers, answered, [] { return Instant{}; }, !host.alone, host.trusts_marks});
      host.damaged += result == Executor::Result::kDamaged ? 1 : 0;
      if (result != Executor::Result::kDone) return receiver->take({Fate::kLost});
      if (host.spoils_answers && !host.alone) answers[answered - 1] ^= 1;
      receiver->take({.answers = ByteView{answers}.first(answered), .took = host.took, .alone = host.alone});
    }
    void distrust() override { host.alone = true; }

    SharedHost& host;
    Executor executor;
    Bytes calls;
    Bytes answers;
    Receiver* receiver = nullptr;
  };
};

/// The parameter says whether the game marks its writes.
class HostedRun : public testing::TestWithParam<bool> {
 protected:
  HostedRun() {
    drift = 0;
    forgets_a_mark = false;
  }

  /// As a beat does.
  static void play_through(Rollback& rollback, const Ledger& ledger, Tick head) {
    rollback.queue_replay(ledger, head);
    ASSERT_TRUE(rollback.replay(ledger, head));
  }

  Bytes plain_state(Tick tick) {
    Bytes state = first_;
    std::vector<tw_game_event> events;
    for (Tick next{1}; next <= tick; ++next) EXPECT_TRUE(game_.step(state, ledger_.tick(next), events));
    return state;
  }

  void expect_right(const Rollback& rollback, Tick tick) {
    const Bytes state = plain_state(tick);
    EXPECT_EQ(rollback.hash(tick), StateHash().of(game_, state));
    EXPECT_TRUE(std::ranges::equal(rollback.view(tick, 0).value(), ByteView{state}.first(kViewBytes)));
    EXPECT_EQ(rollback.emitted(tick).size(), 1U);
    EXPECT_EQ(rollback.emitted(tick)[0].bytes[0], state[0]);
  }

  const Game game_ = make_game(GetParam());
  const Bytes first_ = Bytes(kRunStateBytes, 5);
  Ledger ledger_{1, 60};
  sim::GameProcesses processes_;
  sim::FallibleHost fallible_{processes_, [] { return Instant{}; }};
  SharedHost shared_;
};

TEST_P(HostedRun, HasTheStatesOfAPlainRunWheneverItsHostLosesOrDelaysThem) {
  Rollback rollback({game_, fallible_}, Tick{}, first_);
  std::mt19937 dice(1);
  const auto sometimes_die = [&] { processes_.deaths += dice() % 12 == 0 ? 1 : 0; };
  const auto open_tick = [&](Tick head) {
    return head - static_cast<std::int64_t>(dice() % static_cast<std::uint32_t>(head - rollback.oldest()));
  };
  const auto sometimes_change = [&](Tick head) {
    if (dice() % 3 != 0) return;
    const Tick tick = open_tick(head);
    Bytes entries;
    ledger_.write(0, entry::Commanded{tick, Bytes(1 + dice() % 300, static_cast<std::uint8_t>(dice()))},
                  entries);
    rollback.change(tick);
  };
  for (Tick head{1}; head < Tick{600} && !HasFailure(); ++head) {
    SCOPED_TRACE(head.value);
    sometimes_change(head);
    sometimes_die();
    processes_.are_slow = dice() % 4 == 0;
    rollback.queue_replay(ledger_, head);
    fallible_.run();
    sometimes_change(head);
    if (dice() % 3 == 0) rollback.forget_before(open_tick(rollback.first_wrong()) - 1);
    ASSERT_TRUE(rollback.replay(ledger_, head));
    sometimes_die();
    expect_right(rollback, open_tick(head));
    if (dice() % 50 != 0) continue;
    const Tick tick = open_tick(head);
    EXPECT_TRUE(std::ranges::equal(rollback.copy_of(tick).state().value(), plain_state(tick)));
  }
}

TEST_P(HostedRun, BringsTheStateForAnExpectedCopyInTheJobOfItsTick) {
  Rollback rollback({game_, shared_}, Tick{}, first_);
  for (Tick head{1}; head < Tick{20}; ++head) {
    const bool copies = head.value % 5 == 0;
    if (copies) rollback.expect_copy();
    rollback.queue_replay(ledger_, head, true);
    ASSERT_TRUE(rollback.replay(ledger_, head));
    const int jobs = shared_.jobs;
    if (copies) {
      EXPECT_TRUE(std::ranges::equal(rollback.copy_of(head).state().value(), plain_state(head)));
      EXPECT_EQ(shared_.jobs, jobs);
    }
    expect_right(rollback, head);
    rollback.forget_before(head);
  }
}

struct Hiding final : Executor::Globals {
  Hiding() { hides_more = true; }
  std::uint32_t count_first_changes() override { return 0; }
};

TEST(PastPlay, F355IsNotShownToBeWholeByAProcessThatFailsFirst) {
  sim::GameProcesses processes;
  sim::FallibleHost host(
      processes, [] { return Instant{}; },
      []() -> std::unique_ptr<Executor::Globals> { return std::make_unique<Hiding>(); });
  tw_game table = make_game(false).table();
  table.step = [](void* /*state*/, const tw_tick* tick, tw_game_event* /*events*/) {
    return tick->number == 3 ? TW_EVENTS_PER_TICK_MAX + 1U : 0U;
  };
  const Game game{table, {}};
  HostedStates states{Bytes(kRunStateBytes)};
  states.run_in({game, host});
  for (const std::uint32_t tick : {1, 2}) states.plan({.number = tick});
  ASSERT_TRUE(states.step());
  ASSERT_TRUE(states.state(2));
  states = states.copy_of(2);
  states.plan({.number = 3});
  ASSERT_FALSE(states.step());
  EXPECT_TRUE(states.may_lack_hidden_data());
}

TEST(PastPlay, IsSteppedInEachNewProcessAndBeginsAgainWhenItIsTooLarge) {
  sim::GameProcesses processes;
  sim::FallibleHost host(
      processes, [] { return Instant{}; },
      []() -> std::unique_ptr<Executor::Globals> { return std::make_unique<Hiding>(); });
  const Game game = make_game(false);
  HostedStates states{Bytes(kRunStateBytes)};
  states.run_in({game, host});
  std::vector<tw_command> noise((256 << 10) / TW_COMMAND_BYTES_MAX, {.size = TW_COMMAND_BYTES_MAX});
  for (std::minstd_rand dice(1); tw_command & command : noise)
    std::ranges::generate(command.bytes, std::ref(dice));
  const auto play = [&](int ticks) {
    for (steps_made = 0; ticks-- > 0; states.forget(1)) {
      states.plan({.command_count = static_cast<std::uint32_t>(noise.size()), .commands = noise.data()});
      if (!states.step()) return false;
    }
    return true;
  };
  ASSERT_TRUE(play(5));
  ++processes.deaths;
  ASSERT_TRUE(play(1));
  EXPECT_EQ(steps_made, 6);
  ASSERT_TRUE(play(8));
  EXPECT_EQ(steps_made, 8);
  EXPECT_FALSE(states.may_lack_hidden_data());
  ++processes.deaths;
  EXPECT_TRUE(play(1));
  EXPECT_TRUE(states.may_lack_hidden_data());
  EXPECT_LT(steps_made, 10);
}

TEST_P(HostedRun, RestoresAStateThatItSteppedInPlaceOnlyIfThatIsAskedFor) {
  Rollback rollback({game_, shared_}, Tick{}, first_);
  ASSERT_TRUE(rollback.view(Tick{}, 0));
  for (Tick head{1}; head <= Tick{200}; ++head) {  // Past a checkpoint.
    steps_made = 0;
    rollback.queue_replay(ledger_, head, head.value % 7 != 0);
    ASSERT_TRUE(rollback.replay(ledger_, head));
    if (head > Tick{3}) rollback.forget_before(head - 3);
    ASSERT_TRUE(rollback.view(rollback.oldest(), 0));
    ASSERT_EQ(steps_made, 1);
  }
  const Bytes oldest = plain_state(Tick{197});
  steps_made = 0;
  EXPECT_TRUE(std::ranges::equal(rollback.state(Tick{197}).value(), oldest));
  EXPECT_EQ(steps_made > 0, !GetParam());
  expect_right(rollback, Tick{200});
  EXPECT_EQ(shared_.damaged, 0);
}

TEST_P(HostedRun, TakesOneJobForATickWithItsRewindAndItsViews) {
  Rollback rollback({game_, shared_}, Tick{}, first_);
  ASSERT_TRUE(rollback.view(Tick{}, 0));
  play_through(rollback, ledger_, Tick{9});
  shared_.jobs = 0;
  rollback.change(Tick{3});
  play_through(rollback, ledger_, Tick{10});
  for (const Tick tick : {Tick{2}, Tick{3}, Tick{10}}) {
    expect_right(rollback, tick);
    EXPECT_EQ(rollback.is_over(tick), false);
  }
  EXPECT_EQ(shared_.jobs, 1);
}

TEST_P(HostedRun, RestoresALongMatchInFewSteps) {
  Rollback rollback({game_, fallible_}, Tick{}, first_);
  for (Tick head{10}; head < Tick{1000}; ++head) {
    play_through(rollback, ledger_, head);
    rollback.forget_before(head - 10);
  }
  ++processes_.deaths;
  steps_made = 0;
  play_through(rollback, ledger_, Tick{1000});
  EXPECT_THAT(steps_made, testing::AllOf(testing::Gt(10), testing::Lt(150)));
  expect_right(rollback, Tick{1000});
}

TEST_P(HostedRun, RestoresACostlyMatchInFewerStill) {
  shared_.took = 100us;
  Rollback rollback({game_, shared_}, Tick{}, first_);
  for (Tick head{10}; head < Tick{100}; ++head) {
    play_through(rollback, ledger_, head);
    rollback.forget_before(head - 10);
  }
  last_stepped[1] ^= 1;
  steps_made = 0;
  play_through(rollback, ledger_, Tick{100});
  EXPECT_THAT(steps_made, testing::AllOf(testing::Gt(10), testing::Lt(20)));
}

TEST_P(HostedRun, NeverUsesAStateThatAnotherMatchHasWrittenOn) {
  Rollback rollback({game_, shared_}, Tick{}, first_);
  play_through(rollback, ledger_, Tick{5});
  last_stepped[1] ^= 1;
  expect_right(rollback, Tick{5});
  play_through(rollback, ledger_, Tick{6});
  last_stepped[kRunStateBytes - 1] ^= 1;
  play_through(rollback, ledger_, Tick{7});
  expect_right(rollback, Tick{7});
  EXPECT_EQ(shared_.damaged, 2);
}

TEST_P(HostedRun, TakesNoCheckpointThatLacksItsTicksHash) {
  Rollback rollback({game_, shared_}, Tick{}, first_);
  play_through(rollback, ledger_, Tick{5});
  shared_.spoils_answers = true;
  EXPECT_TRUE(std::ranges::equal(rollback.state(Tick{5}).value(), plain_state(Tick{5})));
  EXPECT_TRUE(shared_.alone);
}

TEST_P(HostedRun, AWriteThatIsNotMarkedIsNotTakenForDamage) {
  forgets_a_mark = true;
  shared_.trusts_marks = true;
  Rollback rollback({game_, shared_}, Tick{}, first_);
  for (Tick head{5}; head < Tick{60}; ++head) {
    play_through(rollback, ledger_, head);
    ASSERT_EQ(StateHash::of_whole(game_, rollback.state(head).value()), rollback.hash(head));
    rollback.change(head - 3);
  }
  EXPECT_EQ(shared_.damaged, 0);
  EXPECT_FALSE(shared_.alone);
}

TEST_P(HostedRun, DoesNotGoOnFromStatesThatCameOutDifferently) {
  Rollback rollback({game_, fallible_}, Tick{}, first_);
  play_through(rollback, ledger_, Tick{5});
  ++processes_.deaths;
  drift = 1;
  EXPECT_FALSE(rollback.replay(ledger_, Tick{6}));
  EXPECT_EQ(rollback.take_failure().kind, HostedStates::Failure::Kind::kDiverged);
}

TEST_P(HostedRun, LosesNoStateOfAGameThatIsKnownToDiverge) {
  Rollback rollback({game_, fallible_}, Tick{}, first_);
  play_through(rollback, ledger_, Tick{5});
  rollback.keep_every_state();
  forgets_a_mark = true;
  for (Tick head{6}; head < Tick{60}; ++head) {
    ++drift;
    rollback.change(head - 2);
    play_through(rollback, ledger_, head);
    rollback.forget_before(head - 4);
    ++processes_.deaths;
    ++drift;
    for (const Tick tick : {head - 4, head}) {
      const ByteView kept = rollback.state(tick).value();
      const Bytes state(kept.begin(), kept.end());
      EXPECT_TRUE(head < Tick{10} || StateHash::of_whole(game_, state) == rollback.hash(tick));
      EXPECT_TRUE(std::ranges::equal(rollback.view(tick, 0).value(), ByteView{state}.first(kViewBytes)));
    }
  }
}

TEST_P(HostedRun, AStandbysWriteThatIsNotMarkedHasOneHashWhereverItRuns) {
  forgets_a_mark = true;
  HostedStates states(first_);
  states.run_in({game_, shared_});
  for (Tick tick{1}; tick < Tick{10}; ++tick) {
    shared_.alone = tick > Tick{5};
    states.plan(ledger_.tick(tick));
    ASSERT_TRUE(states.step_in_place());
    states.forget(1);
    EXPECT_EQ(states.hash(0), StateHash::of_whole(game_, plain_state(tick)));
  }
  EXPECT_EQ(shared_.damaged, 0);
}

TEST_P(HostedRun, AViewBetweenAStepInPlaceAndItsForgettingCostsNoChild) {
  HostedStates states(first_);
  states.run_in({game_, shared_});
  states.plan(ledger_.tick(Tick{1}));
  ASSERT_TRUE(states.step_in_place());
  EXPECT_TRUE(states.view(1, 0));
  EXPECT_EQ(shared_.damaged, 0);
}

TEST_P(HostedRun, AStandbysNextCheckpointShowsAWriteThatItsHashMissed) {
  forgets_a_mark = shared_.trusts_marks = true;
  HostedStates states(first_);
  states.run_in({game_, shared_});
  states.plan(ledger_.tick(Tick{1}));
  states.plan(ledger_.tick(Tick{2}));
  ASSERT_TRUE(states.step_in_place());
  states.forget(2);
  EXPECT_EQ(states.state().has_value(), !game_.marks_writes());
  EXPECT_EQ(states.take_failure().kind == HostedStates::Failure::Kind::kDiverged, game_.marks_writes());
}

TEST_P(HostedRun, BlamesNobodyWhileItsHostCannotStartAndGoesOnAfterwards) {
  Rollback rollback({game_, fallible_}, Tick{}, first_);
  play_through(rollback, ledger_, Tick{5});
  processes_ = {.deaths = 1, .cannot_start = true};
  EXPECT_FALSE(rollback.replay(ledger_, Tick{6}));
  EXPECT_EQ(rollback.take_failure().kind, HostedStates::Failure::Kind::kUnavailable);
  processes_.cannot_start = false;
  play_through(rollback, ledger_, Tick{6});
  expect_right(rollback, Tick{6});
}

INSTANTIATE_TEST_SUITE_P(Marking, HostedRun, testing::Bool());

}  // namespace
}  // namespace tw
