#include "relay/deafness.h"

#include <gtest/gtest.h>

#include "tests/base/known_bug.h"

namespace tw {
namespace {

/// A shard in real time that works for 0.8 ms of each millisecond, while datagrams are sent evenly.
class DeafShard : public testing::Test {
 protected:
  /// With `bunched`, they all get their stamps at the end of a turn.
  void run_for(Duration span, bool bunched) {
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      const Instant finished = now_ + 800us;
      for (Instant sent = now_; sent < now_ + 1ms; sent += 40us) deafness_.hear(bunched ? finished : sent);
      deafness_.slept(finished, now_ + 1ms, true);
    }
  }

  Deafness deafness_;
  Instant now_{1h};
};

TEST_F(DeafShard, KnowsItBeforeAStampIsFiveMillisecondsLate) {
  run_for(1s, false);
  ASSERT_LT(deafness_.share(), 0.1);
  run_for(5ms, true);
  const bool knows_in_time = deafness_.is_total();
  run_for(200ms, true);
  ASSERT_TRUE(deafness_.is_total());
  KNOWN_BUG("F343") EXPECT_TRUE(knows_in_time);
}

TEST_F(DeafShard, IsNotOneWhoseSendersKeepToBeats) {
  run_for(1s, true);
  deafness_.note_kernel_work(0);
  EXPECT_FALSE(deafness_.is_total());
  deafness_.note_kernel_work(Deafness::kUnknownWork);  // As in a container.
  KNOWN_BUG("F420") EXPECT_FALSE(deafness_.is_total());
}

}  // namespace
}  // namespace tw
