// A relay that is full looks at its oldest recordings before their turn comes, and copies them to the homes
// that would keep them for longer. So a small budget does not decide how long the mesh keeps a recording.
#pragma once

#include "recording/sweep.h"

namespace tw::recording {

class EvictionCheck {
 public:
  EvictionCheck(Host& host, Outbox& outbox, Figures& figures)
      : host_(host), outbox_(outbox), figures_(figures) {}

  void beat();
  /// Until Usage::evictions passes this, they take only recordings that were looked at.
  [[nodiscard]] std::uint64_t evictions_covered() const { return covered_; }

  std::optional<Sweep> sweep;

 private:
  Host& host_;
  Outbox& outbox_;
  Figures& figures_;
  std::uint64_t covered_ = 0;
  std::uint64_t covering_ = 0;  ///< By the sweep under way.
  std::uint64_t due_at_evictions_ = 0;
  Instant due_at_ = kNever;  ///< After a sweep that left work.
};

}  // namespace tw::recording
