#include "relay/relay_log.h"

#include <spdlog/spdlog.h>

namespace tw {
namespace {

using Kind = report::Activity::Kind;

struct Line {
  spdlog::level::level_enum level;
  const char* event;
};

Line line_for(Kind kind) {
  switch (kind) {
    case Kind::kTookOver:
      return {spdlog::level::warn, "took_over"};
    case Kind::kInherited:
      return {spdlog::level::info, "inherited"};
    case Kind::kHandingOff:
      return {spdlog::level::info, "handing_off"};
    case Kind::kSteppedDown:
      return {spdlog::level::warn, "stepped_down"};
    case Kind::kSeatLost:
      return {spdlog::level::warn, "seat_lost"};
    case Kind::kNondeterminism:
      return {spdlog::level::err, "nondeterminism"};
    case Kind::kGameFault:
      return {spdlog::level::err, "game_fault"};
    default:
      return {spdlog::level::off, nullptr};
  }
}

}  // namespace

void RelayLog::note(const report::Activity& activity) {
  if (line_for(activity.kind).event == nullptr) return;
  Gathered& gathered = gathered_[{activity.kind, activity.other}];
  if (gathered.count == 0) gathered = {.first = activity.match, .epoch = activity.epoch};
  ++gathered.count;
}

void RelayLog::write(const std::vector<net::PortCounters>& ports) {
  for (const auto& [key, gathered] : gathered_) {
    const auto [kind, other] = key;
    const Line line = line_for(kind);
    spdlog::log(line.level, "{} matches={} first_match={} epoch={}{}", line.event, gathered.count,
                to_string(gathered.first), gathered.epoch.value,
                other == kNoRelay ? "" : fmt::format(" other_relay={}", static_cast<unsigned>(other)));
  }
  gathered_.clear();

  net::PortCounters total;
  for (const net::PortCounters& port : ports) total += port;
  if (total.overflowed != written_.overflowed || total.unsent != written_.unsent) {
    spdlog::warn("datagrams_dropped receive_queue_full={} refused_by_kernel={}",
                 total.overflowed - written_.overflowed, total.unsent - written_.unsent);
  }
  if (total.trusted_paths > written_.trusted_paths)
    spdlog::info("xdp_proved threads_on_xdp={} threads_on_sockets={}", total.trusted_paths,
                 total.untrusted_paths);
  if (total.unreached && (!written_.unreached || total.trusted_paths < written_.trusted_paths)) {
    spdlog::error("xdp_failed threads_on_xdp={} threads_on_sockets={} peer={}", total.trusted_paths,
                  total.untrusted_paths, total.unreached->to_string());
  }
  written_ = total;
}

}  // namespace tw
