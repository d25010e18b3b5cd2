// A spectator finds out that its path passes only the smallest datagrams, and takes no other trouble for
// that.
#include "client/spectator.h"
#include "spectate/tickets.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// It has the library's own spectator, since a transport of the caller's gets no fallback.
class BareViewer : public Visitor {
 public:
  BareViewer(World& world, const Ticket& ticket, const lab::Link& line)
      : Visitor(world, ticket, {.access = line}), spectator_(ticket, *options_.transport, {}) {}

  void arrive(Datagram datagram) override {
    has_heard = true;
    if (!filter || filter(datagram.bytes)) spectator_.receive(datagram.bytes, Instant{Duration{now_ns()}});
  }
  [[nodiscard]] bool is_lost() const { return spectator_.is_lost(); }

  bool has_heard = false;
  bool has_starved = false;

 private:
  void turn() override {
    spectator_.update(Instant{Duration{now_ns()}});
    for (tw_event event; spectator_.poll(event);) note(event);
    has_starved = has_starved || spectator_.is_starved();
  }

  client::Spectator spectator_;
};

Ticket ticket_for(Stage& stage, const MatchId& match) {
  return spectate::issue_ticket(*stage.mesh, match, {}, stage.roll(match).newest().seats);
}

/// With `stands_still`, the match stops after the first 2 s.
bool spectator_starves(std::uint32_t view_bytes, const lab::Link& line, Duration span,
                       bool stands_still = false) {
  Stage stage(prop_region({.view_bytes = view_bytes}, 2));
  const MatchId match = stage.open(stage.lobby(1, {.churn_bytes = 16}));
  BareViewer viewer(stage, ticket_for(stage, match), line);
  stage.run_for(2s);
  if (stands_still) fault::cut(stage, 0, 1, span);
  stage.run_for(span - 2s);
  return viewer.has_starved;
}

TEST(Starving, F872IsFoundBehindAFirewallThatPassesLittleMoreThanAGreeting) {
  for (const std::uint32_t view_bytes : {300U, 1024U, 8000U})
    EXPECT_TRUE(spectator_starves(view_bytes, {.delay = 25ms, .mtu = 200}, 8s)) << view_bytes;
}

TEST(Starving, F872SoItIsWhereNotEvenTheAnswersToItsWatchesPass) {
  Stage stage(prop_region({}, 2));
  BareViewer viewer(stage, ticket_for(stage, stage.open(stage.lobby(1))), {.delay = 25ms});
  viewer.filter = [](ByteView datagram) {
    return !DownHeader::peek(datagram) ||
           datagram.size() < DownHeader::datagram_bytes(encode(down::Programme{}).size());
  };
  stage.run_for(20s);
  EXPECT_TRUE(viewer.has_starved);
}

/// The standard transport turns to a gateway for that too, since its own greetings go unanswered.
TEST(Starving, WhereNotEvenAGreetingPassesItIsLostInstead) {
  Stage stage(prop_region({}, 2));
  const BareViewer viewer(stage, ticket_for(stage, stage.open(stage.lobby(1))), {.delay = 25ms, .mtu = 86});
  EXPECT_FALSE(stage.run_until([&] { return viewer.has_heard || !viewer.is_lost(); }, 20s));
}

TEST(Starving, F872SoItIsWhateverTheSizeOfTheScenes) {
  for (std::uint32_t view_bytes = 400; view_bytes < 800; view_bytes += 50) {
    for (const std::uint32_t mtu : {87U, 110U, 228U, 283U})
      EXPECT_TRUE(spectator_starves(view_bytes, {.delay = 25ms, .mtu = mtu}, 10s))
          << view_bytes << ' ' << mtu;
  }
}

TEST(Starving, F872SoItIsWhereTheStatesPassAndOnlyTheEventsDoNot) {
  Stage stage(prop_region({}, 2));
  const MatchId match = stage.open(stage.lobby(1, {.events_per_tick = 32}));
  stage.run_for(3s);
  BareViewer viewer(stage, ticket_for(stage, match), {.delay = 25ms, .mtu = 188});
  stage.run_for(10s);
  EXPECT_GT(viewer.states, 100U);
  EXPECT_TRUE(viewer.has_starved);
}

TEST(Starving, AHealthySpectatorTestsNothing) {
  Stage stage(prop_region({}, 2));
  Viewer viewer(stage, stage.open(stage.lobby(1)));
  const std::size_t test_bytes = UpHeader::datagram_bytes(encode(watch::Message{watch::SizeTest{}}).size());
  int tests = 0;
  viewer.filter = [&](ByteView datagram) {
    tests += UpHeader::peek(datagram) && datagram.size() == test_bytes ? 1 : 0;
    return true;
  };
  stage.run_for(20s);
  EXPECT_GT(viewer.states, 500U);
  EXPECT_EQ(tests, 0);
}

TEST(Starving, IsNotFoundOnANarrowPathOrALossyOneOrInAStandstill) {
  for (const std::uint32_t view_bytes : {300U, 8000U}) {
    SCOPED_TRACE(view_bytes);
    EXPECT_FALSE(spectator_starves(view_bytes, {.delay = 25ms, .mtu = 300}, 20s));
    EXPECT_FALSE(spectator_starves(view_bytes, {.delay = 25ms, .loss_pct = 30}, 20s));
    EXPECT_FALSE(spectator_starves(view_bytes, {.delay = 25ms, .loss_pct = 20}, 20s, true));
  }
}

}  // namespace
}  // namespace tw::sim
