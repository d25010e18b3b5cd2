// Events on hard lines, for clients that send receipts and for those of releases 0.5 and 0.6, which do not.
#include "control/admission/entries.h"
#include "protocol/spectating.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// As a Visitor's filter, it leaves the relays with what a released client would send.
template <class Message, class Receipt = up::Receipt>
struct WithoutReceipts {
  bool operator()(ByteView datagram) {
    if (const std::optional<Hello> hello = peek_hello(datagram)) hellos[hello->tag] = *hello;
    for (const auto& [tag, hello] : hellos) {
      if (const std::optional<Welcome> welcome = read_welcome(datagram, hello, key))
        up_keys.insert(up_key(key, hello, *welcome));
    }
    const std::optional<UpHeader> header = UpHeader::peek(datagram);
    if (!header) return true;
    return std::ranges::any_of(up_keys, [&](const Secret& one) {
      Bytes copy(datagram.begin(), datagram.end());
      const std::optional<ByteView> payload = Opener(one).open(header->number, copy, UpHeader::kBytes);
      return payload && !holds<Receipt, Message>(*payload);
    });
  }

  Secret key;
  std::map<std::uint8_t, Hello> hellos{};
  std::set<Secret> up_keys{};  ///< Two relays may give out one handle.
};

struct Hardship {
  std::uint32_t events_per_tick = 0;
  std::uint32_t ballast_bytes = 0;
  lab::Link line;
  bool watches = false;
  bool sends_receipts = true;
};

/// A player is there from the start, and a spectator comes too late for the first events.
void expect_no_gap_through(const Hardship& hardship) {
  const QuirkyGame game({.events_per_tick = hardship.events_per_tick, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  if (hardship.ballast_bytes != 0) layout.rules.ballast_bytes = hardship.ballast_bytes;
  Stage stage(layout);
  const reply::Created created = stage.create(stage.lobby(1));
  const Visitor::Line line{.access = hardship.line};
  Guest guest(stage, created.tickets[0], hardship.watches ? Visitor::Line{} : line);
  if (!hardship.sends_receipts) guest.filter = WithoutReceipts<up::Message>{created.tickets[0].key};
  std::optional<Viewer> viewer;
  if (hardship.watches) {
    stage.run_for(2s);
    const watch::Grant grant{.serial = static_cast<std::uint32_t>(stage.network.node_count())};
    viewer.emplace(stage, created.match, line);
    if (!hardship.sends_receipts)
      viewer->filter = WithoutReceipts<watch::Message>{
          watch::spectator_key(stage.mesh->secret, created.match, grant.pass())};
  }
  Visitor& visitor = viewer ? static_cast<Visitor&>(*viewer) : guest;
  std::uint32_t newest = 0;
  int gaps = 0;
  visitor.on_event = [&](const tw_event& event) {
    gaps += event.kind == TW_EVENT_GAP && (newest != 0 || !viewer) ? 1 : 0;
    if (event.kind == TW_EVENT_MATCH) newest = event.match.tick;
  };
  stage.run_for(25s);
  EXPECT_EQ(gaps, 0);
  EXPECT_GT(newest, 17U * 60);
}

TEST(EventStreams, F177BringAllThroughHeavyLossFromAfar) {
  for (const bool watches : {false, true})
    expect_no_gap_through(
        {TW_EVENTS_PER_TICK_MAX, 0, {.delay = 150ms, .jitter = 30ms, .loss_pct = 25}, watches});
}

TEST(EventStreams, F177BringAllBesideStatesThatTheLineCannotBuffer) {
  for (const bool watches : {false, true})
    expect_no_gap_through({6, 2000, {.delay = 25ms, .loss_pct = 3, .down_kbit_s = 400}, watches});
}

TEST(EventStreams, F177BringAllOverALineThatBuffersOneDatagram) {
  for (const bool watches : {false, true})
    expect_no_gap_through({1, 0, {.delay = 25ms, .down_kbit_s = 96}, watches});
}

TEST(EventStreams, F912BringAllOverAPathWhoseLimitLiesBetweenTwoSizes) {
  for (const bool watches : {false, true}) {
    expect_no_gap_through({7, 0, {.delay = 25ms, .jitter = 10ms, .mtu = 628}, watches});
    expect_no_gap_through({8, 0, {.delay = 25ms, .jitter = 10ms, .mtu = 900}, watches});
  }
}

/// How many frames a player gets in 20 s, who joins 2 s late.
std::uint32_t frames_of_late_joiner(std::uint32_t events_per_tick, std::uint8_t event_bytes) {
  const QuirkyGame game({.events_per_tick = events_per_tick, .event_bytes = event_bytes});
  Stage stage(region());
  const Ticket ticket = stage.create(stage.lobby(1)).tickets[0];
  stage.run_for(2s);
  Guest guest(stage, ticket, {.access = {.delay = 25ms, .mtu = 928}});
  std::uint32_t newest = 0;
  guest.on_event = [&](const tw_event& event) {
    EXPECT_NE(event.kind, TW_EVENT_GAP);
    if (event.kind == TW_EVENT_MATCH) newest = event.match.tick;
  };
  stage.run_for(20s);
  EXPECT_GT(newest, 20U * 60);
  return guest.frames;
}

TEST(EventStreams, F1142BeginSoonForALateJoinerWhosePathDropsTheUsualBatch) {
  EXPECT_GT(frames_of_late_joiner(2, 28), 1100U);
}

/// A released client asks for no stream until a batch of the usual size, or a piece of one, gets through.
std::function<bool(ByteView)> never_asking(const Ticket& ticket) {
  return [first = WithoutReceipts<up::Message>{ticket.key},
          second = WithoutReceipts<up::Message, up::EventsApart>{ticket.key}](ByteView datagram) mutable {
    return first(datagram) && second(datagram);
  };
}

TEST(EventStreams, F1142LikewiseIfItsClientNeverAsks) {
  const QuirkyGame game({.events_per_tick = 2, .event_bytes = 28});
  Stage stage(region());
  const Ticket ticket = stage.create(stage.lobby(1)).tickets[0];
  stage.run_for(2s);
  Guest guest(stage, ticket, {.access = {.delay = 25ms, .mtu = 928}});
  guest.filter = never_asking(ticket);
  std::uint32_t newest = 0;
  guest.on_event = [&](const tw_event& event) {
    EXPECT_NE(event.kind, TW_EVENT_GAP);
    if (event.kind == TW_EVENT_MATCH) newest = event.match.tick;
  };
  stage.run_for(5s);
  EXPECT_GT(guest.frames, 150U);
  stage.run_for(25s);
  EXPECT_GT(newest, 30U * 60);
}

TEST(EventStreams, OneOutageDoesNotHoldSuchAClientToSmallBatches) {
  const QuirkyGame game({.events_per_tick = 8, .event_bytes = 28});
  Stage stage(region());
  const Ticket ticket = stage.create(stage.lobby(1)).tickets[0];
  Guest guest(stage, ticket, {.access = {.delay = 25ms}});
  guest.filter = never_asking(ticket);
  std::uint32_t newest = 0;
  guest.on_event = [&](const tw_event& event) {
    newest = event.kind == TW_EVENT_MATCH ? event.match.tick : newest;
  };
  stage.run_for(5s);
  fault::isolate(stage, guest.node(), 1s);
  stage.run_for(3s);
  EXPECT_GT(newest + 30, guest.head);
}

TEST_OVER_SEEDS(EventStreams, F1144LeaveTheFramesSmallEnoughForANarrowPath) {
  const std::uint32_t frames = frames_of_late_joiner(3, TW_EVENT_BYTES_MAX);
  EXPECT_GT(frames, 500U);
  KNOWN_BUG_ON_SOME_SEED("F1144") EXPECT_GT(frames, 1100U);
}

/// The player's line is dark from 2 s before the end.
void expect_the_whole_end(std::uint32_t events_per_tick, Duration outage, bool others_restart) {
  const QuirkyGame game({.events_per_tick = events_per_tick, .event_bytes = TW_EVENT_BYTES_MAX});
  Stage stage(region());
  const MatchId match = stage.open(stage.lobby(1), {.access = {.delay = 40ms}});
  const Node authority = stage.seat(match, 0);
  Guest& guest = stage.guests[0];
  guest.on_event = [](const tw_event& event) { EXPECT_NE(event.kind, TW_EVENT_GAP); };
  fault::isolate(stage, guest.node(), outage);
  stage.run_for(2s);
  ASSERT_TRUE(stage.saves(authority, match));
  for (Node relay = 0; others_restart && relay < stage.machines.size(); ++relay) {
    if (relay != authority) fault::crash_aloud(stage, relay, 300ms);
  }
  EXPECT_TRUE(stage.run_until([&] { return guest.closed == TW_CLOSE_SAVED; }, outage + 1s));
  EXPECT_TRUE(guest.saw_final);
}

TEST(EventStreams, F912BringTheEndThoughTheOtherRelaysRestart) {
  for (const Duration outage : {3000ms, 4800ms}) expect_the_whole_end(TW_EVENTS_PER_TICK_MAX, outage, true);
}

TEST(EventStreams, F1209AnAuthorityThatStaysForThemTellsAPlayerWhoReturnsOfTheResult) {
  constexpr Node kAuthority = 0;
  Layout layout = region();
  layout.sites.resize(3);
  for (const std::size_t site : {0, 1}) {
    layout.sites[site].relays = 2;
    layout.sites[site].entries = 1;
  }
  Stage stage(layout);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  reply::Created created = stage.create(lobby);
  control::lead_through_entries(created.tickets[0], {{"a"}}, MeshView(stage.mesh, {}));
  const Guest& first = stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{});
  stage.run_for(2s);
  fault::isolate(stage, first.node(), kForGood);
  ASSERT_TRUE(stage.saves(kAuthority, created.match));
  for (const std::size_t rank : {1, 2}) fault::crash(stage, stage.seat(created.match, rank), kForGood);
  stage.run_for(3500ms);
  const Guest& second = stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{});
  stage.run_for(3s);
  EXPECT_EQ(second.closed, TW_CLOSE_SAVED);
}

TEST(EventStreams, F1141BringTheEndsOfSeveralMatchesThroughEntryRelaysThoughTheOthersRestart) {
  constexpr Node kAuthority = 0;
  const QuirkyGame game({.events_per_tick = 6, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  layout.sites.resize(3);
  for (const std::size_t site : {0, 1}) {
    layout.sites[site].relays = 2;
    layout.sites[site].entries = 1;
  }
  Stage stage(layout);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  std::vector<MatchId> matches;
  while (matches.size() < 6) {
    reply::Created created = stage.create(lobby);
    matches.push_back(created.match);
    control::lead_through_entries(created.tickets[0], {{"a"}}, MeshView(stage.mesh, {}));
    const Visitor::Line line{.access = {.delay = 20ms, .down_kbit_s = 450, .buffer_kb = 20}};
    stage.guests.emplace_back(stage, created.tickets[0], line).on_event = [](const tw_event& event) {
      EXPECT_NE(event.kind, TW_EVENT_GAP);
    };
  }
  stage.run_for(2s);
  for (const Guest& guest : stage.guests) fault::isolate(stage, guest.node(), 4s);
  stage.run_for(3s);
  for (const MatchId& match : matches) ASSERT_TRUE(stage.saves(kAuthority, match));
  for (const auto& machine : stage.machines) {
    if (machine->node() != kAuthority) fault::crash_aloud(stage, machine->node(), 100ms);
  }
  stage.run_for(6s);
  for (const Guest& guest : stage.guests) {
    EXPECT_EQ(guest.closed, TW_CLOSE_SAVED);
    EXPECT_TRUE(guest.saw_final);
  }
}

TEST(EventStreams, F1000BringTheEndToAPlayerWhoTimedOutAcrossIt) {
  for (const Duration outage : {7s, 9s}) expect_the_whole_end(1, outage, false);
}

TEST(EventStreams, F913LeaveRoomForTheFramesThatInputsNeed) {
  const QuirkyGame game({.events_per_tick = 5, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  layout.rules.ballast_bytes = 4000;
  Stage stage(layout);
  const Guest guest(stage, stage.create(stage.lobby(1)).tickets[0],
                    {.access = {.delay = 25ms, .down_kbit_s = 270, .buffer_kb = 12}});
  stage.run_for(35s);
  EXPECT_GT(guest.applied, 850U);
  KNOWN_BUG("F913") EXPECT_GT(guest.applied, 2000U);
}

TEST(WithoutReceipts, APlayerStillGetsAllFromAfarAndOnALineThatFramesWouldFill) {
  expect_no_gap_through(
      {TW_EVENTS_PER_TICK_MAX, 0, {.delay = 75ms, .jitter = 10ms, .loss_pct = 8}, false, false});
  expect_no_gap_through({8, 6000, {.delay = 25ms, .down_kbit_s = 1000}, false, false});
}

TEST(WithoutReceipts, ASpectatorStillFollowsTheBusiestGameThroughLoss) {
  expect_no_gap_through({TW_EVENTS_PER_TICK_MAX, 0, {.delay = 75ms, .loss_pct = 5}, true, false});
}

}  // namespace
}  // namespace tw::sim
