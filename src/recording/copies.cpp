#include "recording/copies.h"

#include <limits>
#include <map>

namespace tw::recording {
namespace {

/// With this much, thousands of matches in play leave many seconds to pass a recording on.
constexpr std::uint64_t kAmpleBytes = 256U << 20;
/// Two answers to a sweep can be given so far apart.
constexpr std::uint64_t kAnswersApartUs = 10'000'000;

}  // namespace

std::vector<Span> short_of(const Holdings& ours, const std::vector<const Holdings*>& copies,
                           std::size_t wanted) {
  struct Step {
    std::int64_t ours = 0;
    std::int64_t theirs = 0;
  };
  std::map<Position, Step> steps;
  const auto count = [&](Span span, std::int64_t Step::*whose) {
    ++(steps[span.first].*whose);
    --(steps[span.end].*whose);
  };
  for (const Span& span : ours.spans) count(span, &Step::ours);
  std::size_t lengths = 0;
  for (const Holdings* const copy : copies) {
    // Seats stop at different records after the conclusion. None of those is needed, and no disk takes one.
    const Position end = copy->length.value_or(std::numeric_limits<Position>::max());
    for (const Span& span : copy->spans)
      count({std::min(span.first, end), std::min(span.end, end)}, &Step::theirs);
    count({end, std::numeric_limits<Position>::max()}, &Step::theirs);
    // A later end than ours is of no use without the items up to it, which perhaps nobody has.
    if (end <= ours.length || reach(copy->spans, 0) >= end || ours.length <= copy->unconcluded) ++lengths;
  }
  std::vector<Span> parts;
  Step level;
  Position from = 0;
  for (const auto& [position, step] : steps) {
    if (level.ours > 0 && std::cmp_less(level.theirs, wanted)) parts.push_back({from, position});
    level = {level.ours + step.ours, level.theirs + step.theirs};
    from = position;
  }
  if (ours.length && lengths < wanted) parts.push_back({*ours.length, *ours.length});
  return parts;
}

bool would_keep(const Holdings& theirs, std::uint64_t age_us) {
  return theirs.room.has_spare() ||
         (!theirs.room.is_shrinking() && std::max(age_us, theirs.age_us) < theirs.kept_age_us);
}

/// The eviction alone does not say so: a full disk takes the newest too, and the room may have come back.
bool is_too_old_for(const Holdings& theirs, const Holdings& ours) {
  return theirs.evicted && theirs.spans.empty() && ours.age_us >= theirs.kept_age_us;
}

bool is_full_on_a_like_budget(const Holdings& theirs, const Holdings& ours) {
  return !theirs.room.has_spare() && theirs.room.allowed_bytes >= ours.room.size() / 4 * 3;
}

bool shows_age(const Holdings& theirs, const Holdings& ours) {
  return is_too_old_for(theirs, ours) && is_full_on_a_like_budget(theirs, ours);
}

bool is_dated_later(const Holdings& theirs, const Holdings& ours) {
  return theirs.dated && theirs.length && ours.length &&
         ours.age_us > theirs.age_us + theirs.age_us / 8 + kAnswersApartUs;
}

std::uint64_t as_good_as(std::uint64_t budget_bytes) {
  return std::min(budget_bytes / 4 * 3, kAmpleBytes);
}

}  // namespace tw::recording
