// Finds out what became of the matches that have fallen silent at this home, without waiting for anyone to
// ask, and logs those that the homes together presume lost.
#pragma once

#include <set>

#include "control/results/home.h"
#include "control/results/inquiries.h"

namespace tw::control {

class SilentMatches {
 public:
  static constexpr std::size_t kOpenMax = 256;

  SilentMatches(Context& context, Home& home, Inquiries& inquiries)
      : context_(context), home_(home), inquiries_(inquiries) {}

  void beat();

 private:
  void conclude(const MatchId& match, const Reply& reply);

  Context& context_;
  Home& home_;
  Inquiries& inquiries_;
  std::vector<MatchId> waiting_;
  std::set<MatchId> open_;
  Instant listed_at_ = kLongAgo;
};

}  // namespace tw::control
