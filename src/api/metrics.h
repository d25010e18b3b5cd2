// A relay's status in Prometheus's text format.
#pragma once

#include "api/context.h"
#include "control/requests.h"

namespace tw::api {

inline constexpr std::string_view kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";

/// Labels name only the relay's own threads and games, and sites. Peers are summed by site, since a
/// series for each pair of 1,000 relays would be a million.
std::string metrics_text(const reply::Status& status, const Context& context);

}  // namespace tw::api
