// Inputs that come by no link, to a relay that has forgotten its players' links or never had them.
#include "protocol/unlinked.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Three sites, and one player whose unlinked datagrams are noted.
struct UnlinkedStage : Stage {
  explicit UnlinkedStage(std::uint64_t seed = 1) : Stage(prop_region({}, 3), seed) {
    network.on_send = [this, tap = network.on_send](const Datagram& datagram) {
      tap(datagram);
      if (UnlinkedHeader::peek(datagram.bytes)) unlinked.push_back(datagram);
      if (node_of(datagram.to) == watched) ++sent_to_watched;
    };
    request::Create request = lobby(1);
    request.pin = "a";
    match = open(request);
    guests[0].on_event = [this](const tw_event& event) {
      if (event.kind == TW_EVENT_VERDICT && event.verdict.fate != TW_FATE_APPLIED &&
          event.verdict.seq < timely)
        ++refused;
    };
  }

  /// Each standby restarts and is seated again, but the player hears from neither until one has led a while.
  void leave_the_match_to_a_relay_that_cannot_answer() {
    const Node first = seat(match, 0);
    Duration unheard_for = 8300ms;
    for (const Node standby : {seat(match, 1), seat(match, 2)}) {
      fault::cut(*this, standby, guests[0].node(), unheard_for, fault::Way::kOutOnly);
      fault::crash(*this, standby, 100ms);
      run_for(4s);
      unheard_for -= 4s;
      EXPECT_TRUE(roll(match).newest().whole);
    }
    fault::crash(*this, first, kForGood);
    run_for(300ms);
    timely = guests[0].submitted;
    run_for(3s);
    EXPECT_NE(seat(match, 0), first);
  }

  MatchId match;
  std::vector<Datagram> unlinked;
  /// A client that goes on hearing nothing sends the later inputs too seldom for each to be in time.
  std::uint32_t timely = ~0U;
  int refused = 0;
  std::optional<Node> watched;
  int sent_to_watched = 0;
};

TEST(UnlinkedInputs, F641KeepTheirTicksAtAnHeirThatTheirPlayerCannotHear) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    UnlinkedStage stage(seed);
    stage.leave_the_match_to_a_relay_that_cannot_answer();
    const std::uint32_t applied = stage.guests[0].applied;
    stage.run_for(1s);
    EXPECT_GT(stage.guests[0].applied, applied) << seed;
    EXPECT_EQ(stage.refused, 0) << seed;
  }
}

TEST(UnlinkedInputs, AreNotSentInHealthOrForABlipAndFewInATakeover) {
  UnlinkedStage stage;
  stage.run_for(30s);
  fault::isolate(stage, stage.guests[0].node(), 800ms);
  stage.run_for(10s);
  EXPECT_EQ(stage.unlinked.size(), 0);
  fault::crash(stage, stage.seat(stage.match, 0), kForGood);
  stage.run_for(10s);
  EXPECT_THAT(stage.unlinked.size(), testing::Le(6));
}

TEST(UnlinkedInputs, F641ReachARelayThatWasSeatedAgainWhileThePlayerHeardNothing) {
  Layout layout = region();
  layout.sites.resize(3);
  layout.rules.tick_rate = 20;  // So that its 64 open inputs last.
  for (Duration lasts = 1500ms; lasts < 2s; lasts += 50ms) {
    Story story(layout);
    MatchPlan plan = wired(1);
    plan.pin = "a";
    const Fixture& match = story.play(plan);
    const std::vector<RelayId> seats = match.roll().newest().seats;
    fault::isolate(story, match.players[0]->node(), 2s + lasts, fault::From::kAll, fault::Way::kInOnly);
    for (const RelayId standby : {seats[1], seats[2]}) {
      fault::crash(story, node_of(standby), 50ms);
      story.run_for(750ms);
    }
    story.run_for(lasts - 1500ms);
    fault::crash(story, node_of(seats[0]), kForGood);
    story.run_for(6s);  // The auditor holds each input that arrived to its tick.
    EXPECT_GT(match.roll().newest().epoch, Epoch{1});
  }
}

TEST(UnlinkedInputs, ThatAreReplayedOrForgedGetNoAnswerAndDoNoHarm) {
  UnlinkedStage stage;
  const Node unheard = stage.seat(stage.match, 1);
  fault::cut(stage, unheard, stage.guests[0].node(), 4s, fault::Way::kOutOnly);
  fault::crash(stage, unheard, 100ms);
  stage.run_for(2s);
  fault::isolate(stage, stage.guests[0].node(), 200ms);
  stage.run_for(8s);
  const std::vector<Datagram> recorded = stage.unlinked;
  ASSERT_FALSE(recorded.empty());
  stage.refused = 0;

  struct : Host {
    void arrive(Datagram /*datagram*/) override {}
  } eavesdropper;
  stage.watched = stage.network.attach(eavesdropper, stage.links_from({}, {}));
  std::function<void()> replay = [&] {
    const auto tap = std::exchange(stage.network.on_send, [](const Datagram& /*from no client*/) {});
    for (Datagram datagram : recorded) {
      datagram.from = address_of(*stage.watched, 0, 1);
      stage.network.send(datagram);
      datagram.bytes.back() ^= 1;
      stage.network.send(datagram);
    }
    stage.network.on_send = tap;
    stage.timeline.after(20ms, replay);
  };
  replay();
  stage.leave_the_match_to_a_relay_that_cannot_answer();
  EXPECT_EQ(stage.refused, 0);
  EXPECT_EQ(stage.sent_to_watched, 0);
}

}  // namespace
}  // namespace tw::sim
