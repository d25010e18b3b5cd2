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

TEST(UnlinkedInputs, F1861OfANewTicketAreOpenedByAStandbyThatHasNotHeardOfIt) {
  for (const int reissues : {1, 2}) {
    UnlinkedStage stage;
    const Node authority = stage.seat(stage.match, 0);
    const Node behind = stage.seat(stage.match, 1);
    stage.guests[0].runs = false;
    fault::cut(stage, authority, behind, 1500ms, fault::Way::kOutOnly);
    Reply reply;
    for (std::uint8_t number = 1; number <= reissues; ++number) {
      reply = stage.ask(authority,
                        request::Order{stage.match, {.key = {number}, .kind = BackendOrder::Kind::kReissue}});
    }
    const Guest& guest = stage.guests.emplace_back(stage, std::get<reply::Applied>(reply).ticket.value());
    fault::cut(stage, behind, guest.node(), 2s, fault::Way::kOutOnly);
    stage.run_for(100ms);
    fault::isolate(stage, guest.node(), 500ms, fault::From::kAll, fault::Way::kInOnly);
    stage.run_for(500ms);

    ASSERT_THAT(stage.unlinked, testing::Contains(testing::Truly([&](const Datagram& datagram) {
                  return node_of(datagram.to) == behind;
                })));
    const auto status = std::get<reply::Status>(stage.ask(behind, request::Status{}));
    for (const auto& shard : status.shards) EXPECT_EQ(shard.counters.bad_datagrams, 0) << reissues;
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

/// For 3 s a player hears nothing, and reaches only the standbys. The game is so slow that it goes on
/// stamping.
struct BlindDetour : Stage {
  /// It sends so seldom that only 10 to 15 come in time.
  static constexpr int kFewestApplied = 8;

  explicit BlindDetour(bool names_build) : Stage(prop_region({.tick_rate = 20}, 3)) {
    request::Create request = lobby(4);
    request.pin = "a";
    reply::Created created = create(request);
    if (!names_build) created.tickets[0].build = {};
    guest.emplace(*this, created.tickets[0]);
    for (const Ticket& other : std::span(created.tickets).subspan(1)) guests.emplace_back(*this, other);
    network.on_send = [this, tap = network.on_send](const Datagram& datagram) {
      tap(datagram);
      if (UnlinkedHeader::peek(datagram.bytes)) unlinked.push_back(datagram);
      if (node_of(datagram.to) == authority && node_of(datagram.from) != guest->node())
        bytes_to_authority += datagram.bytes.size();
    };
    run_for(4s);
    authority = seat(created.match, 0);
    const std::uint32_t before = guest->submitted;
    guest->on_event = [this, before](const tw_event& event) {
      if (event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_APPLIED &&
          event.verdict.seq >= before + 20 && event.verdict.seq < before + 50)
        ++applied_blind;
    };
    fault::cut(*this, *authority, guest->node(), 3s);
    fault::isolate(*this, guest->node(), 3s, fault::From::kAll, fault::Way::kInOnly);
    run_for(6s);
    EXPECT_EQ(seat(created.match, 0), authority);
  }

  std::optional<Guest> guest;
  std::optional<Node> authority;
  std::vector<Datagram> unlinked;
  std::size_t bytes_to_authority = 0;
  int applied_blind = 0;  ///< Of the 30 inputs that follow the first second.
};

TEST(UnlinkedInputs, F1500AreNotSentToRelaysOfRelease07) {
  const BlindDetour stage(false);
  EXPECT_EQ(stage.unlinked.size(), 0);
  EXPECT_GE(stage.applied_blind, BlindDetour::kFewestApplied);
}

TEST(UnlinkedInputs, F1501ReachTheAuthorityThroughAStandbyAsLinkedOnesDo) {
  const BlindDetour stage(true);
  ASSERT_FALSE(stage.unlinked.empty());
  EXPECT_GE(stage.applied_blind, BlindDetour::kFewestApplied);
}

TEST(UnlinkedInputs, ThatHaveHadTheirVerdictsAreNotPassedOn) {
  BlindDetour stage(true);
  const std::vector<Datagram> recorded = stage.unlinked;
  ASSERT_FALSE(recorded.empty());
  const auto bytes_in_a_second = [&](bool replays) {
    stage.bytes_to_authority = 0;
    for (int round = 0; round < 20; ++round) {
      for (const Datagram& datagram : replays ? recorded : std::vector<Datagram>{})
        stage.network.send(datagram);
      stage.run_for(50ms);
    }
    return stage.bytes_to_authority;
  };
  const std::size_t usual = bytes_in_a_second(false);
  EXPECT_LT(bytes_in_a_second(true), usual * 3 / 2);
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
