// Players who are late on purpose, and what they get to see. The checker holds every other story to the rule
// too.
#include "protocol/input_coding.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::int64_t kRate = 60;
constexpr std::int64_t kWindow = window_ticks(kRate);

/// Player 1, with a client of its own making, against an honest player 0.
class Cheat {
 public:
  explicit Cheat(Stage& stage) : stage_(stage), created_(stage.create(stage.lobby(2))) {
    const Ticket& ticket = created_.tickets[1];
    stage.guests.emplace_back(stage, created_.tickets[0]);
    stage.run_for(2s);
    link_.emplace(stage, Hello{ticket.match, 1, ConnectionId{7}}, ticket.key, stage.seat(ticket.match, 0));
    link_->on_message = [this](const down::Message& message) { take(message); };
    link_->greet(1);
    link_->say(encode(up::Message{up::Join{}}));
    EXPECT_TRUE(stage.run_until([&] { return clock_.has_value(); }, 1s));
  }

  /// Calls `turn` with each tick, just in time for an input to be punctual. Returns the mean over its frames
  /// of the time that it saw and could still have played.
  double foresight_ms(Duration span, const std::function<void(Tick)>& turn) {
    frames_ = foreseen_ = 0;
    for (const Instant end = stage_.timeline.now() + span; stage_.timeline.now() < end;) {
      const Tick tick = clock_->tick_at(stage_.timeline.now() + kLead) + 1;
      stage_.run_for(clock_->due(tick) - kLead - stage_.timeline.now());
      turn(tick);
    }
    EXPECT_GT(frames_, 0);
    return 1000.0 * static_cast<double>(foreseen_) / static_cast<double>(kRate * frames_);
  }

  /// An input for each tick up to that one, if its window has not ended.
  void play_through(Tick last) {
    const Tick first = std::max(passed_ + 1, oldest_open());
    send(next_seq_, first, last);
    next_seq_ = next_seq_ + std::max<std::int64_t>(0, last + 1 - first);
    passed_ = std::max(passed_, last);
  }
  void play_only(Tick tick) {
    passed_ = tick - 1;
    play_through(tick);
  }
  /// Its input for that tick is punctual, but waits behind a number that it has yet to use.
  void play_behind_a_gap(Tick tick) { send(next_seq_ + (tick - passed_), tick, tick); }
  /// With an input that is refused, and so is not late.
  void fill_the_gap(Tick last_played) {
    send(next_seq_, passed_, passed_);
    next_seq_ = next_seq_ + 1 + (last_played - passed_);
    passed_ = last_played;
  }

  /// Changes what it says it has received.
  std::function<void(up::Inputs&)> lie;

 private:
  static constexpr Duration kLead = 8ms;

  [[nodiscard]] Tick oldest_open() const {
    return clock_->tick_at(stage_.timeline.now() - kRewindWindow) + 1;
  }

  void take(const down::Message& message) {
    if (const auto* const standing = std::get_if<down::Standing>(&message); standing != nullptr && !clock_) {
      clock_ = MatchClock::with(standing->due, stage_.timeline.now() - standing->due_for_us * 1us, kRate);
      passed_ = standing->first_tick - 1;
    }
    const auto* const frame = std::get_if<down::Frame>(&message);
    if (frame == nullptr) return;
    newest_ = {frame->body.epoch, frame->body.number};
    ++frames_;
    foreseen_ += std::max<std::int64_t>(0, frame->body.head - std::max(passed_, oldest_open() - 1));
  }

  void send(InputSeq seq, Tick first, Tick last) {
    Bytes run;
    Input previous;
    for (Input input{first}; input.stamp <= last; ++input.stamp) {
      Writer writer{run};
      write_input(writer, std::exchange(previous, input), input);
    }
    up::Inputs inputs{.primary = true,
                      .epoch = newest_.first,
                      .frame = newest_.second,
                      .first_open = next_seq_,
                      .skipped = static_cast<std::uint8_t>(seq - next_seq_),
                      .run = run};
    if (lie) lie(inputs);
    link_->say(encode(up::Message{inputs}));
  }

  Stage& stage_;
  reply::Created created_;
  std::optional<Handmade> link_;
  std::optional<MatchClock> clock_;
  std::pair<Epoch, FrameNumber> newest_;
  InputSeq next_seq_;
  Tick passed_;  ///< It can send no input for this tick or an earlier one.
  std::int64_t frames_ = 0;
  std::int64_t foreseen_ = 0;
};

TEST(Fairness, SustainedLatenessGainsNothingWhateverTheClientSaysItHasReceived) {
  const std::vector<std::function<void(up::Inputs&)>> lies{
      nullptr, [](up::Inputs& inputs) { inputs.frame = {}; },
      [](up::Inputs& inputs) { inputs.frame = inputs.frame - 15; },
      [](up::Inputs& inputs) { inputs.frame = inputs.frame + 3; },
      [](up::Inputs& inputs) { inputs.held_ms = 255; }};
  for (const auto& lie : lies) {
    for (const std::int64_t late : {1, 4, 8}) {
      SCOPED_TRACE(fmt::format("lie {}, {} ticks late", &lie - lies.data(), late));
      Stage stage;
      Cheat cheat(stage);
      cheat.lie = lie;
      const auto turn = [&](Tick tick) { cheat.play_through(tick - late); };
      EXPECT_GT(cheat.foresight_ms(3s, turn), 0);
      EXPECT_EQ(cheat.foresight_ms(20s, turn), 0);
    }
  }
}

TEST(Fairness, SilenceGainsNothingWhereOthersSendEveryTick) {
  Stage stage;
  Cheat cheat(stage);
  // Each input is punctual, and it has the choice of the ticks between them.
  const auto turn = [&](Tick tick) { tick.value % 12 == 0 ? cheat.play_only(tick) : cheat.play_through({}); };
  cheat.foresight_ms(2s, turn);
  EXPECT_EQ(cheat.foresight_ms(20s, turn), 0);
}

TEST(Fairness, PunctualInputsBehindAGapGainNothing) {
  Stage stage;
  Cheat cheat(stage);
  const auto turn = [&](Tick tick) {
    cheat.play_behind_a_gap(tick);
    if (tick.value % 8 == 0) cheat.fill_the_gap(tick);
  };
  cheat.foresight_ms(2s, turn);
  EXPECT_EQ(cheat.foresight_ms(20s, turn), 0);
}

TEST(Fairness, ALagSwitchGainsNoMoreThanIsRestored) {
  for (const std::int64_t late : {4, 8, 30}) {
    for (const std::int64_t every_s : {2, 5, 10, 20}) {
      Stage stage;
      Cheat cheat(stage);
      const auto turn = [&](Tick tick) {
        cheat.play_through(tick.value % (every_s * kRate) < kRate / 2 ? tick - late : tick);
      };
      cheat.foresight_ms(20s, turn);
      const double gain = cheat.foresight_ms(60s, turn);
      RecordProperty(fmt::format("ms_at_{}_ticks_every_{}_s", late, every_s), fmt::format("{:.2f}", gain));
      EXPECT_TRUE(gain > 0 || every_s < 20);
      EXPECT_LE(gain, 4) << late << " ticks late, every " << every_s << " s";
    }
  }
}

/// Counts the frames that show a guest a tick whose input it has yet to give.
void count_foresight(Guest& guest, int& count) {
  guest.on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_FRAME && !guest.ticks_given.empty())
      count += event.frame.head > guest.ticks_given.back() ? 1 : 0;
  };
}

TEST(Fairness, NeitherAnotherAuthorityNorAnotherClientRestoresTheAllowance) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  stage.guests.emplace_back(stage, created.tickets[0]);
  Guest* late = &stage.guests.emplace_back(stage, created.tickets[1], Visitor::Line{}, 100ms);
  stage.run_for(3s);
  int foreseen = 0;
  count_foresight(*late, foreseen);
  const std::vector<std::function<void()>> changes{
      [&] { fault::crash(stage, stage.seat(created.match, 0), 1s); },
      [&] { fault::drain(stage, stage.seat(created.match, 0), 1s); },
      [&] {
        late->runs = false;
        late = &stage.guests.emplace_back(stage, created.tickets[1], Visitor::Line{}, 100ms);
        count_foresight(*late, foreseen);
      }};
  for (const auto& change : changes) {
    change();
    const std::uint32_t applied = late->applied;
    stage.run_for(4s);
    EXPECT_EQ(foreseen, 0) << "change " << &change - changes.data();
    EXPECT_GT(late->applied - applied, 3 * kRate);
  }
  EXPECT_GE(late->epoch, 3);
}

TEST(Fairness, AHeldBackPlayerKeepsItsFramesAndTicksByEveryWayIn) {
  for (const bool by_entry : {false, true}) {
    for (const bool whole_world : {false, true}) {
      Layout layout = region();
      layout.sites[0].relays = 2;
      layout.sites[0].entries = 1;
      layout.rules.shares_world = true;
      Story story(layout);
      MatchPlan plan = wired(2);
      if (by_entry) plan.entries = {"a"};
      plan.entrants[1].habits = {.late_by = 100ms, .predicts_world = whole_world};
      const Player& late = *story.play(plan).players[1];
      story.run_for(2s);
      story.expect_smooth_play(late);
      EXPECT_EQ(late.world().mismatches, 0);
      EXPECT_EQ(late.world().status == TW_WORLD_PREDICTED, whole_world);
    }
  }
}

/// How many ticks the second guest's head is behind the first's.
std::int64_t lag_of(const Stage& stage) {
  return std::int64_t{stage.guests[0].head} - stage.guests[1].head;
}

TEST(Fairness, TheBackendIsToldWhoKeepsComingLateAndNotWhoHasStalled) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(4));
  for (const Ticket& ticket : created.tickets)
    stage.guests.emplace_back(stage, ticket, Visitor::Line{}, stage.guests.size() == 1 ? 60ms : 0ms);
  const auto named = [&] {
    const Reply reply = stage.ask(4, request::LookUp{created.match});
    std::vector<bool> late;
    for (const auto& player : std::get<reply::Live>(reply).details.players) late.push_back(player.keeps_late);
    return late;
  };
  stage.run_for(3s);
  stage.guests[3].submits = false;
  fault::isolate(stage, stage.guests[2].node(), 2s);
  for (int second = 0; second < 5; ++second) {
    EXPECT_THAT(named(), testing::ElementsAre(false, true, false, false)) << second;
    stage.run_for(1s);
  }
  fault::crash(stage, stage.seat(created.match, 0), 1s);
  stage.run_for(3s);
  EXPECT_THAT(named(), testing::ElementsAre(false, true, false, true));
  stage.guests[3].submits = true;
  stage.run_for(1s);
  EXPECT_THAT(named(), testing::ElementsAre(false, true, false, false));
}

TEST(Fairness, OneStallIsNotHeldAgainstAPlayer) {
  Stage stage;
  stage.open(stage.lobby(2));
  for (int stall = 0; stall < 10; ++stall) {
    fault::isolate(stage, stage.guests[1].node(), 130ms, fault::From::kAll, fault::Way::kOutOnly);
    stage.run_for(130ms);
    EXPECT_LE(lag_of(stage), 1) << stall;
    stage.run_for(5s);
  }
}

TEST(Fairness, NorIsATakeover) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(2));
  for (int crash = 0; crash < 3; ++crash) {
    fault::crash(stage, stage.seat(match, 0), 1s);
    stage.run_for(3s);
  }
  fault::isolate(stage, stage.guests[1].node(), 200ms, fault::From::kAll, fault::Way::kOutOnly);
  stage.run_for(200ms);
  EXPECT_LE(lag_of(stage), 1);
}

TEST(Fairness, NorIsSilenceWhereEverybodySendsFewInputs) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  for (const Ticket& ticket : created.tickets) stage.guests.emplace_back(stage, ticket).submits = false;
  stage.run_for(10s);
  for (const Guest& guest : stage.guests) EXPECT_LE(guest.ticks_given.back() - guest.head, 3);
  EXPECT_GT(stage.guests[0].head, 9 * kRate);
}

TEST(Fairness, APlayerWhoSentNothingForAWhileIsPunctualAtOnce) {
  Stage stage;
  stage.open(stage.lobby(2));
  Guest& idle = stage.guests[1];
  idle.submits = false;
  stage.run_for(8s);
  EXPECT_GE(lag_of(stage), kWindow - 1);
  int late = 0;
  idle.on_event = [&](const tw_event& event) {
    late += event.kind == TW_EVENT_VERDICT && event.verdict.late_ticks > 0 ? 1 : 0;
  };
  idle.submits = true;
  stage.run_for(200ms);
  EXPECT_LE(lag_of(stage), 1);
  EXPECT_EQ(late, 0);
}

}  // namespace
}  // namespace tw::sim
