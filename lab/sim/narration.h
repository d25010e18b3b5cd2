// The lines of a trace that tell what relays report and what crosses players' links.
#pragma once

#include "lab/sim/timeline.h"
#include "protocol/up.h"
#include "shard/exchange.h"

namespace tw::sim {

void narrate(const Timeline& timeline, std::string_view relay, const Report& report);
/// These lines start with a bar, so that they are easy to filter out.
void narrate(const Timeline& timeline, std::string_view relay, const Hello& link,
             const down::Message& message);
void narrate(const Timeline& timeline, std::string_view relay, const Hello& link, const up::Message& message);

}  // namespace tw::sim
