// A ledger that goes back to a bookmark is as a copy from then would be.
#include <gtest/gtest.h>

#include "match/ledger.h"
#include "tests/base/dice.h"

namespace tw {
namespace {

constexpr PlayerIndex kWriters = 3;

/// One tick's entries, in which some inputs are late and some are refused.
Bytes write_tick(Ledger& ledger, Dice& dice) {
  Bytes entries;
  const Tick tick = ledger.sealed() + 1;
  for (PlayerIndex player = 0; player < kWriters; ++player) {
    const Verdict verdict = dice.chance(90)   ? Verdict{}
                            : dice.chance(50) ? Verdict{Fate::kApplied, 2}
                                              : Verdict{Fate::kTooLate, 12};
    ledger.write(player, verdict, Input{.stamp = tick}, entries);
  }
  return entries;
}

void close_tick(Ledger& ledger, bool emits) {
  const tw_game_event event{.size = 3};
  ledger.reach(ledger.sealed() + 1);
  ledger.seal_next({&event, emits ? 1U : 0U});
}

TEST(Bookmark, TakesBackRulingsAndEventsAsOftenAsItIsAsked) {
  Dice dice(1);
  Ledger writer(kWriters, 60);
  Ledger reader = writer;
  const auto play = [&](Ledger& source, int ticks, bool emits, Ledger::Bookmark* bookmark) {
    for (; ticks > 0; --ticks) {
      const Bytes entries = write_tick(source, dice);
      Reader record(entries);
      ASSERT_TRUE(reader.read(record, bookmark));
      if (emits && bookmark != nullptr) bookmark->keep_events(reader);
      close_tick(source, emits);
      close_tick(reader, emits);
    }
  };
  for (int round = 1; round <= 40; ++round) {
    play(writer, 25, true, nullptr);
    Ledger::Bookmark bookmark(reader);
    for (int attempt = 0; attempt < 2; ++attempt) {
      Ledger abandoned = writer;
      play(abandoned, 3 * round, dice.chance(50), &bookmark);
      ASSERT_EQ(encode(reader), encode(abandoned));
      bookmark.go_back(reader);
      ASSERT_EQ(encode(reader), encode(writer));
    }
  }
}

}  // namespace
}  // namespace tw
