// Promise 2 for inputs that reach a relay long before it can judge them, or out of order.
#include "protocol/down.h"
#include "protocol/input_coding.h"
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

/// The last player of a match that is pinned to relay 0. It sends its inputs once, and to that relay alone.
class Reticent {
 public:
  Reticent(Story& story, Fixture& match) : story_(story), match_(match) { join(); }

  /// As a new client, at every relay.
  void join() {
    connection_ = ConnectionId{++generation_};
    for (const auto& machine : story_.machines) link_to(machine->node());
    for (const auto& [relay, link] : links_) link->say(encode(up::Message{up::Join{generation_ - 1}}));
    stay_for(200ms);
  }

  void link_to(Node relay) {
    const Hello hello{match_.id(), kPlayer, connection_};
    const Secret key = player_key(story_.mesh->secret, match_.id(), kPlayer);
    links_[relay] = spent_.emplace_back(std::make_unique<Handmade>(story_, hello, key, relay)).get();
    links_[relay]->on_message = [this](const down::Message& message) {
      if (const auto* const frame = std::get_if<down::Frame>(&message)) take(*frame);
    };
    links_[relay]->greet(1);
  }

  /// So far apart that one of them is inside its window at any time in the next 17 s.
  void submit() {
    inputs_.clear();
    for (InputSeq seq; seq.value < kOpenInputsMax; ++seq) {
      inputs_.push_back({head_ + (seq.value + 1) * 16});
      match_.auditor().submitted(kPlayer, connection_, seq, inputs_.back());
    }
  }

  void send(std::uint8_t from, std::uint8_t end) {
    Bytes run;
    Input previous;
    for (const Input& input : std::span(inputs_).first(end).subspan(from)) {
      Writer writer(run);
      write_input(writer, std::exchange(previous, input), input);
    }
    links_[0]->say(encode(up::Message{up::Inputs{.skipped = from, .run = run}}));
    story_.run_for(5ms);
  }

  void stay_for(Duration span) {
    for (Duration spent{}; spent < span; spent += 100ms) {
      for (const auto& [relay, link] : links_) link->say(encode(up::Message{up::Inputs{}}));
      story_.run_for(100ms);
    }
  }

  std::uint32_t verdicts = 0;
  std::ptrdiff_t on_tick = 0;
  std::array<Verdict, kOpenInputsMax> told;

 private:
  static constexpr PlayerIndex kPlayer = 2;

  void take(const down::Frame& frame) {
    head_ = frame.body.head;
    ASSERT_TRUE(down::read_verdicts(frame.tail, told));
    verdicts = frame.tail.verdict_count;
    on_tick = std::ranges::count(std::span(told).first(verdicts), Fate::kApplied, &Verdict::fate);
  }

  Story& story_;
  Fixture& match_;
  std::vector<std::unique_ptr<Handmade>> spent_;  ///< The network holds on to every host.
  std::map<Node, Handmade*> links_;
  std::vector<Input> inputs_;
  Tick head_;
  std::uint32_t generation_ = 0;
  ConnectionId connection_{};
};

class Arrivals : public testing::Test {
 protected:
  static MatchPlan plan() {
    MatchPlan plan = wired(3);
    plan.pin = "a";
    plan.entrants[2].joins_after = 1h;
    return plan;
  }

  void expect_verdicts_once_it_leads_again() {
    player.stay_for(15s);
    ASSERT_EQ(match.authority(), 0);
    EXPECT_EQ(player.verdicts, kOpenInputsMax);
    EXPECT_GT(player.on_tick, 0);
  }

  Story story;
  Fixture& match = story.play(plan());
  Reticent player{story, match};
};

TEST_F(Arrivals, AtAnAuthorityThatIsCutOffOutlastItsOfficeAndItsSeat) {
  fault::isolate(story, 0, 5s, fault::From::kRelays);
  player.submit();
  player.send(0, kOpenInputsMax);
  expect_verdicts_once_it_leads_again();
}

TEST_F(Arrivals, AtADeposedAuthorityCountThoughAnEarlierClientHadUsedTheirNumbersThere) {
  fault::isolate(story, 0, 5s, fault::From::kRelays);
  player.submit();
  player.send(0, 3);
  player.stay_for(500ms);
  player.join();
  player.submit();
  player.send(0, kOpenInputsMax);
  expect_verdicts_once_it_leads_again();
}

TEST_F(Arrivals, AtAStandbyOutlastItsSeat) {
  fault::isolate(story, 0, 5s, fault::From::kRelays);
  player.stay_for(4s);
  player.submit();
  player.send(0, kOpenInputsMax);
  expect_verdicts_once_it_leads_again();
}

TEST_F(Arrivals, CountThoughTheRelayHasNoSeatYet) {
  fault::isolate(story, 0, 2s, fault::From::kRelays);
  fault::crash(story, 0, 500ms);
  player.stay_for(1s);
  player.link_to(0);
  player.submit();
  player.send(0, kOpenInputsMax);
  expect_verdicts_once_it_leads_again();
}

TEST_F(Arrivals, BeyondAGapAreTakenAsSoonAsItIsFilled) {
  player.submit();
  player.send(5, 8);
  player.send(2, 5);
  player.send(0, 2);
  player.stay_for(1s);
  EXPECT_EQ(player.verdicts, 8);
}

TEST_F(Arrivals, BeyondAGapKeepTheirOwnTimes) {
  player.submit();
  player.send(1, 2);
  player.stay_for(600ms);
  player.send(0, 2);
  player.stay_for(200ms);
  ASSERT_EQ(player.verdicts, 2);
  EXPECT_EQ(player.told[0].fate, Fate::kTooLate);
  EXPECT_EQ(player.told[1], Verdict{});
}

/// Its client learns of the loss only a round trip later.
TEST(Window, OfAFarPlayersInputIsNotSpentWaitingForOneThatWasLost) {
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[0].access = {.delay = 100ms};
  const Player& player = *story.play(plan).players[0];
  story.run_for(2s);
  fault::isolate(story, player.node(), 170ms, fault::From::kAll, fault::Way::kOutOnly);
  const Player::Experience seen = story.during(2s, player);
  EXPECT_GT(seen.verdicts, 115U);
  EXPECT_LE(seen.verdicts - seen.on_tick, 2U);
}

TEST(Window, IsNotCutShortByAnHeirThatWasSlowToReadOfItsElection) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    const Whereabouts before = match.roll().newest();
    for (const RelayId standby : std::span(before.seats).subspan(1))
      fault::starve(story, node_of(standby), {.wait_for_core = 20ms}, kForGood);
    story.run_for(1s);
    story.machines[match.authority()]->drain();
    ASSERT_TRUE(story.run_until([&] { return match.roll().newest().epoch > before.epoch; }, 2s));
    const Whereabouts after = match.roll().newest();
    story.heal();
    story.run_for(1s);

    const auto origin = [&](Epoch epoch, Tick head) {
      return match.auditor().published_since(epoch, head) - head.value * Duration{1s} / 60;
    };
    EXPECT_GE(to_ms(origin(after.epoch, after.head + 30) - origin(before.epoch, Tick{60})), 0) << seed;
  }
}

}  // namespace
}  // namespace tw::sim
