// What the relay alone must do for released clients, chiefly the libraries up to 0.4.
#include "protocol/down.h"
#include "tests/base/known_bug.h"
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

/// As those do, it takes events only from a frame that is newer than any before, knows no Reckoning, and
/// keeps to its ticket's addresses if that names entry relays.
class ReleasedClient {
 public:
  struct Line {
    Duration delay;   ///< Each way.
    Duration jitter;  ///< Up to this much more, for each datagram.
    Duration loop;    ///< Between two turns of its game.
  };

  /// It has one link, to its entry relay or else to the authority.
  ReleasedClient(Story& story, Fixture& match, PlayerIndex player, const Line& line,
                 std::optional<Node> entry = {})
      : story_(story),
        line_(line),
        link_(story, match, player, entry.value_or(match.authority())),
        relay_(story.machines[entry.value_or(match.authority())]->relay()),
        behind_entry_(entry.has_value()) {
    way_in = relay_.address;
    link_.greet(1);
    link_.on_message = [this](const down::Message& message) {
      if (loses_one_in != 0 && jitter_() % loses_one_in == 0) return;
      carry([this, bytes = encode(message)] { take(decode<down::Message>(bytes).value()); });
    };
    link_.say(encode(up::Message{up::Join{}}));
    story_.run_for(50ms);
  }

  void play(Duration span) {
    for (const Instant end = story_.timeline.now() + span; story_.timeline.now() < end;) {
      const Duration held = std::min<Duration>(story_.timeline.now() - frame_at_, 255ms);
      acks.held_ms = static_cast<std::uint8_t>(to_ms(held));
      carry([this, bytes = encode(up::Message{acks})] { link_.say(bytes); });
      if (story_.timeline.now() >= asked_at_ + 1s) {
        asked_at_ = story_.timeline.now();
        carry([this] { link_.say(encode(up::Message{up::Where{route_.epoch, route_.authority}})); });
        if (frame_at_ == kLongAgo) carry([this] { link_.say(encode(up::Message{up::Join{}})); });
      }
      story_.run_for(line_.loop);
    }
  }

  up::Inputs acks{.primary = true};
  Tick confirmed;
  std::uint32_t gaps = 0;
  std::optional<down::Closed> closed;
  Address way_in;  ///< Where it believes its relay to be.
  bool deaf = false;
  bool loses_frames = false;
  std::uint32_t loses_one_in = 0;                  ///< Of the datagrams that come down, if not 0.
  std::size_t pieces_buffered = Piece::kCountMax;  ///< The rest of a message are lost.

 private:
  void carry(std::function<void()> then) {
    const auto share = static_cast<std::int64_t>(jitter_() % 1000);
    story_.timeline.after(line_.delay + line_.jitter * share / 1000, std::move(then));
  }

  void take(const down::Route& route) {
    if (route.authority == kNoRelay || behind_entry_ ||
        std::tie(route.epoch, route.revision) <= std::tie(route_.epoch, route_.revision))
      return;
    route_ = route;
    for (const down::SeatAddress& seat : route.seats) {
      if (seat.relay == relay_.id) way_in = seat.address;
    }
  }

  void take(const down::Message& message) {
    if (deaf) return;
    if (const auto* const route = std::get_if<down::Route>(&message)) take(*route);
    if (const auto* const closing = std::get_if<down::Closed>(&message)) closed = *closing;
    if (const auto* const piece = std::get_if<Piece>(&message)) {
      if (piece->index >= pieces_buffered) return;
      if (const std::optional<ByteView> whole = pieces_.add(*piece))
        take(decode<down::Message>(*whole).value());
    }
    const auto* const frame = std::get_if<down::Frame>(&message);
    if (frame == nullptr || loses_frames ||
        std::tie(frame->body.epoch, frame->body.number) <= std::tie(acks.epoch, acks.frame))
      return;
    acks.epoch = frame->body.epoch;
    acks.frame = frame->body.number;
    frame_at_ = story_.timeline.now();
    confirmed = frame->body.confirmed;
    if (!frame->tail.events) return;
    gaps += frame->tail.events->begin > acks.next_event ? 1 : 0;
    acks.next_event = std::max(acks.next_event, frame->tail.events->end);
  }

  Story& story_;
  Line line_;
  Handmade link_;
  Relay relay_;
  bool behind_entry_;
  down::Route route_;
  Instant asked_at_ = kLongAgo;
  Random jitter_{Secret{}};
  Assembler pieces_;
  Instant frame_at_ = kLongAgo;
};

/// The second place is left to a released client.
MatchPlan with_a_free_place() {
  MatchPlan plan = wired(2);
  plan.entrants[1].joins_after = 1h;
  return plan;
}

void expect_to_keep_up(const ReleasedClient::Line& line) {
  constexpr std::uint32_t kPerTick = 12;
  const QuirkyGame game({.events_per_tick = kPerTick, .event_bytes = TW_EVENT_BYTES_MAX});
  Story story;
  ReleasedClient client(story, story.play(with_a_free_place()), 1, line);
  client.play(25s);
  EXPECT_EQ(client.gaps, 0U);
  EXPECT_GT(client.confirmed.value, 25U * 60);
  EXPECT_GT(client.acks.next_event.value, kPerTick * (client.confirmed.value - 2 * 60));
}

TEST(ReleasedClients, KeepUpWithManyEventsOnAJitteryLine) {
  expect_to_keep_up({.delay = 60ms, .jitter = 60ms, .loop = 16ms});
}

TEST(ReleasedClients, KeepUpWithManyEventsAtTenTurnsASecond) {
  expect_to_keep_up({.delay = 150ms, .jitter = {}, .loop = 100ms});
}

constexpr ReleasedClient::Line kCleanLine{.delay = 2ms, .jitter = {}, .loop = 16ms};

TEST(ReleasedClients, GetFramesOverALineThatCannotBufferOneBatchOfEvents) {
  const QuirkyGame game({.events_per_tick = 1, .event_bytes = TW_EVENT_BYTES_MAX});
  Story story;
  ReleasedClient client(story, story.play(with_a_free_place()), 1, kCleanLine);
  client.pieces_buffered = 1;
  client.play(5s);
  EXPECT_GT(client.confirmed.value, 5U * 60);
}

/// Whether it is told that the match is saved, which must be only once it has all of the end.
bool closes_after(bool ReleasedClient::*fault, Duration lasting, std::uint32_t events_per_tick = 1) {
  const QuirkyGame game({.events_per_tick = events_per_tick});
  Story story;
  Fixture& match = story.play(with_a_free_place());
  ReleasedClient client(story, match, 1, kCleanLine);
  client.play(1s);
  client.*fault = true;
  client.play(300ms);
  match.end();
  client.play(lasting);
  EXPECT_FALSE(client.closed);
  client.*fault = false;
  client.play(3s);
  if (!client.closed) return false;
  EXPECT_EQ(client.closed->why, down::Closed::Why::kSaved);
  EXPECT_EQ(client.confirmed, match.result().value().final_tick);
  EXPECT_EQ(client.acks.next_event, match.result().value().settlement.event_count);
  return true;
}

TEST(ReleasedClients, AreToldOfTheSaveOnlyWithAllOfTheEnd) {
  EXPECT_TRUE(closes_after(&ReleasedClient::deaf, 4s));
  EXPECT_TRUE(closes_after(&ReleasedClient::loses_frames, 4s));
  EXPECT_FALSE(closes_after(&ReleasedClient::deaf, 40s));
}

TEST(ReleasedClients, AreNotToldOfTheSaveIfTheyLackOnlyTheFinalState) {
  EXPECT_FALSE(closes_after(&ReleasedClient::loses_frames, 40s, 0));
}

/// A client that lacks the last events asks Where of a relay that no seat answers. As the protocol page of
/// 0.5.0 has it, it sends Inputs there only once a Route names that relay.
bool hears_of_the_save_by_a_way_back(Duration after, bool takes_events_apart) {
  const QuirkyGame game({.events_per_tick = 1});
  Story story;
  Fixture& match = story.play(with_a_free_place());
  const auto seats = match.roll().newest().seats;
  Node way_back = 0;
  while (std::ranges::count(seats, story.machines[way_back]->relay().id) != 0) ++way_back;
  match.end();
  story.run_for(1s);
  for (const RelayId seat : seats) fault::crash(story, node_of(seat), 1s);
  story.run_for(after);

  Handmade link(story, match, 1, way_back);
  link.greet(1);
  down::Route newest;
  up::Inputs acks{.primary = true};
  bool saved = false;
  link.on_message = [&](const down::Message& message) {
    if (const auto* const route = std::get_if<down::Route>(&message)) {
      if (std::tie(route->epoch, route->revision) > std::tie(newest.epoch, newest.revision)) newest = *route;
    } else if (const auto* const events = std::get_if<down::Events>(&message)) {
      if (takes_events_apart && events->oldest) acks.next_event = events->batch.end;
    } else if (const auto* const closed = std::get_if<down::Closed>(&message)) {
      saved = saved || closed->why == down::Closed::Why::kSaved;
    }
  };
  // The relay trusts the homes' word of the seats for 2 s before it asks them.
  for (int turn = 0; turn < 20; ++turn) {
    link.say(encode(up::Message{up::Where{newest.epoch, newest.authority}}));
    if (newest.authority == story.machines[way_back]->relay().id) link.say(encode(up::Message{acks}));
    story.run_for(250ms);
  }
  return saved;
}

TEST(ReleasedClients, AreLedToTheSaveByAWayBackOnlyIfTheyCanReportAGap) {
  for (const Duration after : {5s, 40s}) {
    SCOPED_TRACE(to_ms(after));
    EXPECT_TRUE(hears_of_the_save_by_a_way_back(after, true));
    EXPECT_FALSE(hears_of_the_save_by_a_way_back(after, false));
  }
}

/// It is 10 s behind when the match ends, and the authority's time does not suffice for the rest.
TEST(ReleasedClients, GetAGapForTheEventsThatTheAuthorityHasNoTimeLeftFor) {
  const QuirkyGame game({.events_per_tick = TW_EVENTS_PER_TICK_MAX, .event_bytes = TW_EVENT_BYTES_MAX});
  Story story;
  Fixture& match = story.play(with_a_free_place());
  ReleasedClient client(story, match, 1, {.delay = 150ms, .jitter = {}, .loop = 16ms});
  client.loses_one_in = 10;
  client.play(12s);
  match.end();
  client.play(20s);
  const EventNumber events = match.result().value().settlement.event_count.value();
  ASSERT_LT(client.acks.next_event, events);
  client.play(12s);
  EXPECT_EQ(client.acks.next_event, events);
}

bool follows_a_renumbering(std::optional<Node> entry) {
  constexpr std::uint8_t kNewHost = 2;
  Layout layout = region();
  layout.sites[0] = {layout.sites[0].place, 2, 1, 1};
  Story story(layout);
  ReleasedClient client(story, story.play(with_a_free_place()), 1, kCleanLine, entry);
  client.play(3s);
  EXPECT_GT(client.confirmed.value, 2U * 60);
  const auto file = std::make_shared<Mesh>(*story.mesh);
  for (Relay& relay : file->relays) relay.address.ip.back() = kNewHost;
  for (const auto& machine : story.machines) machine->reload(file);
  client.play(10s);
  return client.way_in.ip.back() == kNewHost;
}

TEST(ReleasedClients, LearnTheNewAddressOfTheirRelay) {
  EXPECT_TRUE(follows_a_renumbering({}));
  const bool follows_behind_an_entry_relay = follows_a_renumbering(Node{1});
  KNOWN_BUG("F21") EXPECT_TRUE(follows_behind_an_entry_relay);
}

TEST(ReleasedClients, F1816AreNotTakenToHaveLostNothingEvenByASuccessor) {
  Story story;
  Fixture& match = story.play(with_a_free_place());
  ReleasedClient old(story, match, 1, kCleanLine);
  old.loses_one_in = 30;
  old.play(300ms);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(3s);
  story.conclude();

  ASSERT_TRUE(match.result());
  EXPECT_FALSE(match.result()->players[0].figures.downlink_uncounted);
  EXPECT_TRUE(match.result()->players[1].figures.downlink_uncounted);
}

}  // namespace
}  // namespace tw::sim
