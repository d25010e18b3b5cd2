// What the relay alone must do for the client libraries up to 0.4.
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

/// As those do, it takes events only from a frame that is newer than any before.
class ReleasedClient {
 public:
  struct Line {
    Duration delay;   ///< Each way.
    Duration jitter;  ///< Up to this much more, for each datagram.
    Duration loop;    ///< Between two turns of its game.
  };

  ReleasedClient(Story& story, Fixture& match, PlayerIndex player, const Line& line)
      : story_(story), line_(line), link_(story, match, player, match.authority()) {
    link_.greet(1);
    link_.on_message = [this](const down::Message& message) {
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
      story_.run_for(line_.loop);
    }
  }

  up::Inputs acks{.primary = true};
  Tick confirmed;
  std::uint32_t gaps = 0;

 private:
  void carry(std::function<void()> then) {
    const auto share = static_cast<std::int64_t>(jitter_() % 1000);
    story_.timeline.after(line_.delay + line_.jitter * share / 1000, std::move(then));
  }

  void take(const down::Message& message) {
    if (const auto* const piece = std::get_if<Piece>(&message)) {
      if (const std::optional<ByteView> whole = pieces_.add(*piece))
        take(decode<down::Message>(*whole).value());
    }
    const auto* const frame = std::get_if<down::Frame>(&message);
    if (frame == nullptr ||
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
  Random jitter_{Secret{}};
  Assembler pieces_;
  Instant frame_at_ = kLongAgo;
};

void expect_to_keep_up(const ReleasedClient::Line& line) {
  constexpr std::uint32_t kPerTick = 12;
  const QuirkyGame game({.events_per_tick = kPerTick, .event_bytes = TW_EVENT_BYTES_MAX});
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].joins_after = 1h;
  ReleasedClient client(story, story.play(plan), 1, line);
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

}  // namespace
}  // namespace tw::sim
