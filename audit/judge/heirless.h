// A game that diverges leaves one seat with a right state: its authority. So it has no heir.
#pragma once

#include "audit/judge/case.h"

namespace audit {

constexpr Time kHeirlessOutageMax = 3s;  // Then the match ends.

// The kills, pauses and cuts that struck the match's authority once it had published the flawed tick, and in
// which no other relay took over.
std::vector<Outage> heirless_outages(const Case& c);

// When play could stop for good, if the match had cause to end as `nondeterministic`. Otherwise kNever.
Time right_seat_lost_at(const Case& c);

}  // namespace audit
