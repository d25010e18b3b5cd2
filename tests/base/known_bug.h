// Marks the check of a promise that a known bug breaks. See docs/verification.md#known-bugs.
#pragma once

#include <gtest/gtest-spi.h>

#include <iostream>
#include <optional>

namespace tw {

/// While it lives, this thread's failures are expected. It is a failure if there is none.
class KnownBug {
 public:
  KnownBug(const char* id, const char* file, int line) : id_(id), file_(file), line_(line) {}
  KnownBug(const KnownBug&) = delete;
  KnownBug& operator=(const KnownBug&) = delete;
  ~KnownBug() {
    interceptor_.reset();
    bool shown = false;
    for (int index = 0; index < results_.size(); ++index) {
      const ::testing::TestPartResult& result = results_.GetTestPartResult(index);
      if (!result.failed()) continue;
      shown = true;
      std::cout << "Known bug " << id_ << ": " << result.message() << '\n';
    }
    if (shown) return;
    ADD_FAILURE_AT(file_, line_) << id_ << " no longer shows. If it is fixed, remove this KNOWN_BUG, and "
                                 << "the bug from the README's known issues.";
  }

 private:
  const char* id_;
  const char* file_;
  int line_;
  ::testing::TestPartResultArray results_;
  std::optional<::testing::ScopedFakeTestPartResultReporter> interceptor_{std::in_place, &results_};
};

}  // namespace tw

/// Goes before one expectation, which must fail. Keep the work that it judges out of that expectation, so
/// that no failure of the set-up is taken for the bug.
#define KNOWN_BUG(id)                                                \
  switch (const ::tw::KnownBug known_bug(id, __FILE__, __LINE__); 0) \
  default:
