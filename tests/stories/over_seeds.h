// Judges a story on several seeds, where one would pass or fail by luck. See docs/verification.md#stories.
#pragma once

#include <gtest/gtest-spi.h>

#include <cstdint>
#include <cstdlib>
#include <functional>
#include <optional>
#include <string>

namespace tw::sim {

/// What over_seeds() adds to seeds just now.
inline std::uint64_t shift_of_this_run = 0;

/// A story's seed for this run. SEED_SHIFT in the environment is added, to show whether it passes by luck.
inline std::uint64_t shifted(std::uint64_t seed) {
  const char* const shift = std::getenv("SEED_SHIFT");
  return seed + (shift != nullptr ? std::stoull(shift) : 0) + shift_of_this_run;
}

/// Tells the story on one seed after another, until each of its marks is decided. Whatever is not marked must
/// hold on all of them.
void over_seeds(const std::function<void()>& story);
/// The same. But a sanitizer needs only one telling, and would take minutes over more, so it judges no mark.
void tell_story(const std::function<void()>& story);

/// While it lives, this thread's failures are counted against the mark at its line. A broken promise never
/// is.
class Mark {
 public:
  /// It must hold on three seeds before it has missed on more than `misses_max`.
  Mark(int misses_max, const char* file, int line) : misses_max_(misses_max), file_(file), line_(line) {}
  /// It must miss on some seed.
  Mark(const char* bug, const char* file, int line) : bug_(bug), file_(file), line_(line) {}
  Mark(const Mark&) = delete;
  Mark& operator=(const Mark&) = delete;
  ~Mark();

 private:
  int misses_max_ = 0;
  const char* bug_ = nullptr;
  const char* file_;
  int line_;
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> interceptor_{std::in_place, &results_};
};

}  // namespace tw::sim

/// Like TEST_F. Each seed gets a fixture of its own.
#define TEST_F_OVER_SEEDS_AS(suite, name, fixture)     \
  struct suite##name##Run : fixture {                  \
    void TestBody() override;                          \
  };                                                   \
  TEST(suite, name) {                                  \
    tell_story([] { suite##name##Run().TestBody(); }); \
  }                                                    \
  void suite##name##Run::TestBody()
#define TEST_F_OVER_SEEDS(fixture, name) TEST_F_OVER_SEEDS_AS(fixture##OverSeeds, name, fixture)
#define TEST_OVER_SEEDS(suite, name) TEST_F_OVER_SEEDS_AS(suite, name, testing::Test)

/// Goes before expectations of a figure that is no promise. Bound its worst with one that has no mark.
#define MISSES_AT_MOST(count)                                       \
  switch (const ::tw::sim::Mark mark(count, __FILE__, __LINE__); 0) \
  default:

/// Like KNOWN_BUG, for one that only some seeds show.
#define KNOWN_BUG_ON_SOME_SEED(id)                               \
  switch (const ::tw::sim::Mark mark(id, __FILE__, __LINE__); 0) \
  default:
