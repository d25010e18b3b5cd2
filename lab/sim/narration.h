// The lines of a trace that tell what relays report and what crosses links and trunks.
#pragma once

#include "exchange/exchange.h"
#include "lab/sim/time/timeline.h"
#include "protocol/down_names.h"
#include "protocol/up.h"
#include "shard/peers/messages.h"

namespace tw::sim {

void narrate(const Timeline& timeline, std::string_view relay, const Report& report);
/// These lines start with a bar, so that they are easy to filter out.
void narrate(const Timeline& timeline, std::string_view relay, const Hello& new_link);
void narrate(const Timeline& timeline, std::string_view relay, const Hello& link,
             const down::Message& message);
void narrate(const Timeline& timeline, std::string_view relay, const Hello& link, const up::Message& message);

/// These start with an equals sign.
void narrate(const Timeline& timeline, std::string_view from, std::string_view to,
             const between::Message& message);

}  // namespace tw::sim
