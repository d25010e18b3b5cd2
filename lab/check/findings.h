// What a check found: broken promises, and how much it could and could not compare.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/ids.h"

template <class Tag>
struct fmt::formatter<tw::Ordinal<Tag>> : fmt::formatter<std::uint32_t> {
  auto format(tw::Ordinal<Tag> ordinal, auto& context) const {
    return fmt::formatter<std::uint32_t>::format(ordinal.value, context);
  }
};

namespace tw::check {

/// The five, and the rule that a late player sees no tick before playing it.
enum class Promise : std::uint8_t { kOnce, kWindow, kOneHistory, kOrder, kSavedAndResumed, kFairness };

std::string_view name_of(Promise promise);

struct Violation {
  Promise promise = Promise::kOnce;
  MatchId match;
  std::string evidence;
};

struct Counts {
  std::uint64_t inputs = 0;              ///< Whose verdicts agree with the confirmed states.
  std::uint64_t confirmed_ticks = 0;     ///< Per match, however many players saw each.
  std::uint64_t results = 0;             ///< Equal to the replay's.
  std::uint64_t provisional_states = 0;  ///< Distinct ones, whose inputs were worked out.
  std::uint64_t deliveries = 0;          ///< Inputs held to the window by their time of delivery.
  std::uint64_t resumptions = 0;
  std::uint64_t spectator_states = 0;  ///< Counted for each spectator.
  std::uint64_t commands = 0;          ///< As for inputs.
  /// Only ever unchecked: untimed frames that lack an input, and came long after a later epoch acknowledged
  /// it. Nothing shows whether they were queued or stale.
  std::uint64_t trailing_frames = 0;
  std::uint64_t inherited_inputs = 0;  ///< Open at a change of authority, and held to the window there.
  std::uint64_t window_losses = 0;     ///< Those of them that wrongly lost their tick. Each is a violation.

  Counts& operator+=(const Counts& other);
};

struct Findings {
  /// One fault tends to show in every frame after it.
  static constexpr std::size_t kViolationsPerPromiseAndMatchMax = 3;

  std::vector<Violation> violations;
  std::uint64_t matches = 0;
  Counts checked;
  Counts unchecked;  ///< The history says too little about these. They are not taken to be right.

  Findings& operator+=(const Findings& other);
};

void to_json(nlohmann::json& json, const Findings& findings);

/// The findings of one match, as its checks add to them.
class Notebook {
 public:
  explicit Notebook(const MatchId& match) : match_(match) { findings.matches = 1; }

  template <class... Args>
  void broken(Promise promise, fmt::format_string<Args...> evidence, Args&&... args) {
    if (noted_[static_cast<std::size_t>(promise)]++ >= Findings::kViolationsPerPromiseAndMatchMax) return;
    findings.violations.push_back({promise, match_, fmt::format(evidence, std::forward<Args>(args)...)});
  }

  Counts& counts(bool checked) { return checked ? findings.checked : findings.unchecked; }

  Findings findings;

 private:
  MatchId match_;
  std::array<std::size_t, 6> noted_{};
};

}  // namespace tw::check
