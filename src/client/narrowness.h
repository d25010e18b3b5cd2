// Finds out whether a spectator's path passes only the smallest datagrams.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/spectating.h"

namespace tw::client {

/// Only answers count, so a relay that is silent, or knows no watch::SizeTest, is not taken for a firewall.
class Narrowness {
 public:
  /// Something that was owed has not come: a datagram, or the next state.
  void suspect(Instant now) { suspected_at_ = std::min(suspected_at_, now); }
  [[nodiscard]] bool wants_test(Instant now) const { return suspected_at_ <= now - kTestedAfter; }

  void take_datagram(std::size_t bytes) {
    if (bytes >= watch::SizeTest::kBytes) *this = {};
  }
  void take_small_answer() { lone_answers_ = std::min(lone_answers_ + 1, kLoneAnswersMax); }
  [[nodiscard]] bool is_proven() const { return lone_answers_ == kLoneAnswersMax; }

 private:
  /// So a lossy line with small scenes pays for one test in this time.
  static constexpr Duration kTestedAfter = 2s;
  /// Even a loss of one in two takes so many large answers in a row only once in 65,536 tests.
  static constexpr unsigned kLoneAnswersMax = 16;

  Instant suspected_at_ = kNever;
  unsigned lone_answers_ = 0;
};

}  // namespace tw::client
