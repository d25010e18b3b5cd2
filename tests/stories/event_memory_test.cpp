// The events that a match may have to keep are booked like the rest of its memory.
#include "match/ledger.h"
#include "spec/seat_memory.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// On a standby, beside seat_bytes().
std::uint64_t booked_for_events(std::uint32_t events_per_tick) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(2, {.events_per_tick = events_per_tick}));
  stage.run_for(12s);
  const auto status = std::get<reply::Status>(stage.ask(stage.seat(match, 1), request::Status{}));
  std::uint64_t booked = 0;
  for (const report::Load& shard : status.shards) booked += shard.memory_booked;
  return booked - seat_bytes(*stage.game, 3);
}

TEST(EventMemory, F1263IsBookedByTheMatchsOwnRate) {
  EXPECT_EQ(booked_for_events(0), 0U);
  const std::uint64_t minute = seat_event_bytes(Ledger::kEventBytesMax * 4 * 60 * 60);
  const std::uint64_t booked = booked_for_events(4);
  EXPECT_GT(booked, minute * 9 / 10);
  EXPECT_LT(booked, minute * 11 / 10);
}

}  // namespace
}  // namespace tw::sim
