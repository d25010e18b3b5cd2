#include "store/diskless_store.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

TEST(DisklessStore, F972TellsTheDateToTheMillisecond) {
  const auto before = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  const std::vector<store::Outcome> outcomes = DisklessStore().execute({{.task = store::Tidy{}}});
  EXPECT_GE(outcomes.at(0).calendar_ms, before.time_since_epoch().count());
}

}  // namespace
}  // namespace tw
