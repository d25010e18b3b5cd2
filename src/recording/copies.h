// What another relay's copy of a recording is worth, beside our own.
#pragma once

#include "recording/messages.h"

namespace tw::recording {

/// The parts of `ours` that fewer than `wanted` of the copies hold. An empty span stands for the news of
/// where the recording ends.
std::vector<Span> short_of(const Holdings& ours, const std::vector<const Holdings*>& copies,
                           std::size_t wanted);

/// The recording would not be among the next that it evicts, at that age or by the date of its own copy.
bool would_keep(const Holdings& theirs, std::uint64_t age_us);
/// It has evicted the recording, and would again.
bool is_too_old_for(const Holdings& theirs, const Holdings& ours);
bool is_full_on_a_like_budget(const Holdings& theirs, const Holdings& ours);
/// It is full, has about as much room as we have, and evicted the recording for its age.
bool shows_age(const Holdings& theirs, const Holdings& ours);
/// Both have the recording's end, yet ours seems older by more than late pieces and clocks' drift explain.
bool is_dated_later(const Holdings& theirs, const Holdings& ours);

/// The least budget that serves as well as this one to keep a last copy. A relay passes on what it is about
/// to evict, but a burst of matches can outrun that on a small one.
std::uint64_t as_good_as(std::uint64_t budget_bytes);

}  // namespace tw::recording
