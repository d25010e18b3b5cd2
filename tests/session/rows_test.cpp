#include <gtest/gtest.h>

#include <random>

#include "session/frame_streams.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

TEST(Leads, AreNeverThoseOfALaterInput) {
  Leads leads;
  EXPECT_EQ(leads.of(InputSeq{0}, InputSeq{1}), std::nullopt);
  for (InputSeq next{1}; next.value < 100; ++next) {
    leads.note(next - 1, (next - 1).value * down::kLeadUnit);
    for (InputSeq seq{}; seq < next; ++seq) {
      const std::optional<std::int16_t> lead = leads.of(seq, next);
      ASSERT_TRUE(lead ? *lead == std::int64_t{seq.value} : next - seq > 16)
          << seq.value << " " << next.value;
    }
  }
}

TEST(Leads, SaturateAndStayTimed) {
  Leads leads;
  leads.note(InputSeq{0}, -1h);
  leads.note(InputSeq{1}, 1h);
  EXPECT_EQ(leads.of(InputSeq{0}, InputSeq{2}), -32767);
  EXPECT_EQ(leads.of(InputSeq{1}, InputSeq{2}), 32767);
}

/// Two players acknowledge alike. One seems to have had a large frame, so each of its frames is planned by
/// all the rules.
TEST(Rows, ThoseWhoKeepStepGetTheFrameThatTheRulesWouldPlanForThem) {
  const MatchClock clock{Instant{1h}, 60};
  Referee referee{summing::game(), Replica{Ledger(2, 60), Bytes(sizeof(summing::State))},
                  Referee::Succession::kOrderly, clock, clock.origin};
  // It sends nothing, so the confirmed tick trails the head.
  referee.join(0, ConnectionId{1});
  FrameBodies::Scratch scratch;
  FrameBodies bodies{referee, {.players = {{}, {}}}, Epoch{1}, scratch};
  std::array<Row, 2> rows;
  FrameStreams streams{bodies, rows, 60};
  std::minstd_rand random(1);
  int leaning = 0;
  for (std::uint32_t tick = 1; tick < 600; ++tick) {
    const Instant now = clock.due(Tick{tick});
    referee.advance(now);
    referee.written(LogIndex{tick});
    referee.commit_through(LogIndex{tick});
    const FrameNumber held =
        bodies.number() - std::min<std::int64_t>(bodies.number().value, 1 + random() % 4);
    for (const PlayerIndex player : {PlayerIndex{0}, PlayerIndex{1}})
      streams.acknowledge(player, held, {}, now);

    const FrameStreams::Terms terms{.head = referee.ledger().head(), .one_path = random() % 2 == 0};
    streams.keep_views();
    bodies.begin(terms.head, random() % 8 == 0 && tick > 3 ? std::optional(terms.head - 3) : std::nullopt);
    streams.begin_frame(terms);
    rows[1].stream.last_was_large = true;
    const std::optional<FrameBodies::Shape> shape = streams.plan(0, terms, now, true);
    ASSERT_TRUE(shape) << tick;
    ASSERT_EQ(streams.plan(1, terms, now, true), shape) << tick;
    for (const PlayerIndex player : {PlayerIndex{0}, PlayerIndex{1}})
      streams.sent(player, *shape, 50, 100, now);
    leaning += shape->reference_age > 0 ? 1 : 0;
  }
  EXPECT_GT(leaning, 500);
}

}  // namespace
}  // namespace tw
