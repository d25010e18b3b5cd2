#pragma once

#include <string>
#include <vector>

#include "lab/check/findings.h"
#include "lab/sim/time/timeline.h"

namespace tw::sim {

/// What went wrong in a run, in the order found. Each line starts with the promise or the rule.
class Failures {
 public:
  static constexpr std::size_t kLinesMax = 8;

  explicit Failures(const Timeline& timeline) : timeline_(timeline) {}

  template <class... Args>
  void add(std::string_view rule, fmt::format_string<Args...> evidence, Args&&... args) {
    if (lines_.size() == kLinesMax) return;
    lines_.push_back(fmt::format("{}: {} (at {} s)", rule, fmt::format(evidence, std::forward<Args>(args)...),
                                 timeline_.stamp()));
    timeline_.note("BROKEN {}", lines_.back());
  }
  template <class... Args>
  void add(check::Promise promise, fmt::format_string<Args...> evidence, Args&&... args) {
    add(check::name_of(promise), evidence, std::forward<Args>(args)...);
  }

  /// Rewrites a line, if there was room for it, when more is known.
  void revise(std::size_t index, std::string line) {
    if (index < lines_.size()) lines_[index] = std::move(line);
  }

  [[nodiscard]] const std::vector<std::string>& lines() const { return lines_; }

 private:
  const Timeline& timeline_;
  std::vector<std::string> lines_;
};

}  // namespace tw::sim
