#include "net/progress.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/time.h"

namespace tw::net {
namespace {

TEST(Progress, AThreadThatTakesNoTurnsIsStuckUntilItDoes) {
  std::jthread(note_progress).join();
  std::jthread([] {
    note_progress();
    EXPECT_FALSE(is_any_thread_stuck());
    std::this_thread::sleep_for(5100ms);
    EXPECT_TRUE(is_any_thread_stuck());
    note_progress();
    EXPECT_FALSE(is_any_thread_stuck());
  }).join();
}

}  // namespace
}  // namespace tw::net
