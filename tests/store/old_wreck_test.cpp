// A wreck that has given up all that it can must not hold up the sound store beside it.
#include <gtest/gtest.h>

#include "store/sqlite_store.h"
#include "store/wrecks.h"
#include "tests/base/scratch.h"
#include "tests/store/faulty_reads.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

TEST(OldWreck, ASectorThatStaysBadIsNotWaitedForAgainAtEachStart) {
  constexpr std::int64_t kPage = 4096;
  const ScratchFolder scratch;
  const fs::path file = scratch.path / "results.db";
  const auto answers_after_a_start = [&](Duration patience) {
    const auto store = std::get<std::unique_ptr<Store>>(open_sqlite_store(
        scratch.path, [](const fs::path& path) { return fs::space(path); }, patience));
    return std::holds_alternative<store::Copies>(
        store->execute({{0, store::Get{{MatchId{}}}, 1'800'000'000}})[0].answer);
  };
  ASSERT_TRUE(answers_after_a_start(1h));
  const FaultyReads faulty(file, [](std::int64_t offset) { return offset / kPage == 1; });
  set_aside(file);
  ASSERT_FALSE(answers_after_a_start(1h)) << "the first wait is due";
  ASSERT_TRUE(answers_after_a_start({})) << "and here it runs out";

  const bool answered = answers_after_a_start(1h);
  EXPECT_TRUE(answered);
}

}  // namespace
}  // namespace tw
