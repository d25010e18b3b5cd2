#include "lab/fleet/feeds.h"

#include <sys/socket.h>

#include "net/clock.h"
#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::lab::fleet {

bool is_local(const Address& address) {
  const net::Descriptor fd(
      net::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const auto any_port = net::SocketAddress::of({address.ip, 0});
  return bind(fd.get(), &any_port.any, any_port.size()) == 0;
}

Feeds::Feeds(const Scenario& scenario, const MeshFile& mesh, const PartShare& share) : mesh_(mesh) {
  for (const RelayNumber relay : share.metered(mesh.relays.size())) {
    if (scenario.relays[relay].entry) continue;
    watchers_.emplace_back(scenario, mesh, relay, mail_, Watcher::Reads::kFeedOnly);
    if (is_local(mesh.relays[relay].address)) local_.insert(relay);
  }
  if (!local_.empty() || share.own_relays) stall_meter_.emplace();
}

Intervals Feeds::long_host_stalls() const {
  constexpr Duration kLong = 16ms;
  Intervals found;
  for (const Interval& stall : stall_meter_ ? stall_meter_->stalls() : Intervals{}) {
    if (stall.length() >= kLong) found.push_back({stall.from + unix_offset_, stall.until + unix_offset_});
  }
  return found;
}

void Feeds::poll(const Interval& timed, Tally& tally) {
  mail_.throw_any_error();
  for (const RelayStatus& status : mail_.statuses.take()) {
    const std::string mishap = "the lab fell behind the activity feed of " + mesh_.relays[status.relay].name;
    if (timed.contains(status.at) && std::ranges::count(tally.totals.mishaps, mishap) == 0)
      tally.totals.mishaps.push_back(mishap);
  }
  const std::vector<Activity> events = mail_.activity.take();
  if (events.empty()) return;
  const Instant now = net::now();
  for (const Activity& event : events) {
    Duration& lag = lags_.try_emplace(event.relay, now - event.at).first->second;
    lag = local_.contains(event.relay) ? Duration{} : std::min(lag, now - event.at);
  }
  const Intervals stalls = stall_meter_ ? stall_meter_->shadows() : Intervals{};
  for (const Activity& event : events) {
    const Instant at = event.at + lags_.at(event.relay);
    if (!timed.contains(at)) continue;
    tally.course.add(event, at + unix_offset_,
                     local_.contains(event.relay) ? own_late_ticks(event, stalls, tally.totals.tick_rate)
                                                  : event.late_ticks);
  }
}

}  // namespace tw::lab::fleet
