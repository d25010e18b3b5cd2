#include "tests/stories/over_seeds.h"

#include <iostream>
#include <map>
#include <string>

namespace tw::sim {
namespace {

constexpr int kHitsWanted = 3;
constexpr int kSeedsSearchedMax = 48;
/// Apart from the seeds that stories name, and from those that SEED_SHIFT reaches.
constexpr std::uint64_t kSeedStride = 10'000;

/// To count the seeds on which a figure is missed, a story is told once and every miss fails it.
bool is_counting() {
  return std::getenv("EVERY_MISS") != nullptr;
}

struct MarkTally {
  int misses_max = 0;
  const char* bug = nullptr;
  int hits = 0;
  int misses = 0;
  std::optional<bool> missed_this_run;
  std::string last_miss;

  bool has_passed() const { return bug != nullptr ? misses > 0 : hits >= kHitsWanted; }
  bool has_failed() const { return bug == nullptr && misses > misses_max; }
};

/// The marks of the story that is being told, by file and line.
struct Telling {
  Telling() { current = this; }
  Telling(const Telling&) = delete;
  Telling& operator=(const Telling&) = delete;
  ~Telling() {
    current = nullptr;
    shift_of_this_run = 0;
  }

  static inline Telling* current = nullptr;
  std::map<std::pair<std::string, int>, MarkTally> marks;
};

}  // namespace

Mark::~Mark() {
  interceptor_.reset();
  if (Telling::current == nullptr) {
    ADD_FAILURE_AT(file_, line_) << "This mark needs TEST_OVER_SEEDS";
    return;
  }
  MarkTally& tally = Telling::current->marks[{file_, line_}];
  tally.misses_max = misses_max_;
  tally.bug = bug_;
  tally.missed_this_run = tally.missed_this_run.value_or(false);
  for (int index = 0; index < results_.size(); ++index) {
    const testing::TestPartResult& result = results_.GetTestPartResult(index);
    if (!result.failed()) continue;
    const bool breaks_a_promise =
        std::string_view(result.message()).find("failures.lines()") != std::string::npos;
    if (breaks_a_promise || (is_counting() && bug_ == nullptr))
      ADD_FAILURE_AT(result.file_name(), result.line_number()) << result.message();
    tally.missed_this_run = true;
    tally.last_miss = result.message();
  }
}

void over_seeds(const std::function<void()>& story) {
  Telling telling;
  auto& marks = telling.marks;
  bool is_open = true;
  for (int run = 0; is_open && run < kSeedsSearchedMax; ++run) {
    shift_of_this_run = run * kSeedStride;
    const testing::ScopedTrace trace(__FILE__, __LINE__, "SEED_SHIFT=" + std::to_string(shifted(0)));
    story();
    is_open = false;
    for (auto& [place, tally] : marks) {
      if (tally.missed_this_run && !tally.has_passed() && !tally.has_failed())
        ++(*tally.missed_this_run ? tally.misses : tally.hits);
      tally.missed_this_run.reset();
      is_open = is_open || (!tally.has_passed() && !tally.has_failed());
    }
    if (testing::Test::HasFailure() || is_counting()) return;
  }
  EXPECT_FALSE(marks.empty()) << "No mark was reached";
  for (const auto& [place, tally] : marks) {
    const auto& [file, line] = place;
    if (tally.has_passed()) {
      if (tally.bug != nullptr) std::cout << "Known bug " << tally.bug << ": " << tally.last_miss << '\n';
    } else if (tally.bug != nullptr) {
      ADD_FAILURE_AT(file.c_str(), line)
          << tally.bug << " shows on none of " << tally.hits << " seeds. If it is "
          << "fixed, remove this mark, and the bug from the known issues.";
    } else {
      ADD_FAILURE_AT(file.c_str(), line)
          << "Missed on " << tally.misses << " seeds of " << tally.misses + tally.hits << ", last with:\n"
          << tally.last_miss;
    }
  }
}

void tell_story(const std::function<void()>& story) {
#ifdef TW_SANITIZED
  Telling telling;
  story();
#else
  over_seeds(story);
#endif
}

}  // namespace tw::sim
