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

void Feeds::follow(const Activity& event, Instant now) {
  using enum Activity::Kind;
  if (event.kind == kBorn || event.kind == kTookOver || event.kind == kInherited) led_[event.match] = now;
  if (event.kind == kHandingOff || event.kind == kSteppedDown) led_.erase(event.match);
  if (const auto found = led_.find(event.match); found != led_.end() && event.kind == kTally)
    found->second = now;
}

/// No feed tells of a match's end, but its tallies stop.
void Feeds::count_own(Instant now, std::span<const MatchId> created, Course& course) {
  constexpr Duration kTalliesApartMax = 3s;
  const auto [entry, is_new] = course.own_led.try_emplace((now + unix_offset_).time_since_epoch() / 1s);
  if (!is_new) return;
  entry->second = std::ranges::count_if(created, [&](const MatchId& match) {
    const auto found = led_.find(match);
    return found != led_.end() && now - found->second < kTalliesApartMax;
  });
}

void Feeds::poll(const Interval& timed, std::span<const MatchId> created, Tally& tally) {
  mail_.throw_any_error();
  if (timed.contains(net::now())) count_own(net::now(), created, tally.course);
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
    follow(event, at);
    // A handoff may begin just before the timed part, and end in it.
    const Duration lead = event.kind == Activity::Kind::kHandingOff ? 2s : 0s;
    if (!Interval{timed.from - lead, timed.until}.contains(at)) continue;
    tally.course.add(event, at + unix_offset_,
                     local_.contains(event.relay) ? own_late_ticks(event, stalls, tally.totals.tick_rate)
                                                  : event.late_ticks);
  }
}

}  // namespace tw::lab::fleet
