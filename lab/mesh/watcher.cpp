#include "lab/mesh/watcher.h"

#include <algorithm>
#include <array>

#include "crypto/keys.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr std::array<std::string_view, 10> kKindNames{
    "born",      "took_over", "inherited",      "handing_off", "stepped_down",
    "seat_lost", "whole",     "nondeterminism", "game_fault",  "tally"};

/// A reply with fewer events than this was not cut short by the API's limit.
constexpr std::size_t kFullReplyEvents = 1000;

}  // namespace

Watcher::Watcher(const Scenario& scenario, const MeshFile& file, RelayNumber relay, Mail& mail, Reads reads)
    : scenario_(scenario),
      relay_(relay),
      mail_(mail),
      reads_(reads),
      client_({.url = file.relays[relay].api_url(), .token = file.token}),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Watcher::hurry() {
  const std::lock_guard lock(mutex_);
  hurried_ = true;
  wake_.notify_one();
}

void Watcher::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lab-watcher");
  while (!stop.stop_requested()) {
    try {
      read_activity();
      if (reads_ == Reads::kFeedAndStatus) read_status();
      if (reads_ == Reads::kFeedOnly && missed_ > 0)
        mail_.statuses.post(
            {.relay = relay_, .at = net::now(), .activity_missed = std::exchange(missed_, 0)});
    } catch (const api::Json::exception& error) {
      return mail_.errors.post(std::string("a relay's reply is not as this lab expects: ") + error.what());
    }
    std::unique_lock lock(mutex_);
    wake_.wait_for(lock, stop, kPeriod, [this] { return hurried_; });
    hurried_ = false;
  }
}

bool Watcher::notice_restart(const api::Json& reply) {
  if (reply.at("run") == run_) return false;
  run_ = reply.at("run");
  totals_.clear();
  return std::exchange(cursor_, 0) != 0;
}

std::uint64_t Watcher::increase(const std::string& counter, const api::Json& total) {
  const std::uint64_t now = total;
  return now - std::min(now, std::exchange(totals_[counter], now));
}

void Watcher::read_status() {
  const Instant asked = net::now();
  const api::Answer answer = client_.status();
  if (!answer.ok()) return mail_.statuses.post({.relay = relay_, .at = asked});
  const api::Json& body = answer.body;
  notice_restart(body);

  RelayStatus status{.relay = relay_,
                     .at = asked,
                     .ready = body.at("ready"),
                     .leading = body.at("leading"),
                     .activity_missed = std::exchange(missed_, 0)};
  status.uses_sockets = body.at("io") == "sockets";
  for (const api::Json& peer : body.at("peers")) status.peers_down += peer.at("up") == true ? 0 : 1;
  for (const api::Json& thread : body.at("threads")) {
    status.busy += thread.at("busy").get<double>() / static_cast<double>(body.at("threads").size());
  }
  for (const auto& item : body.at("counters").items()) {
    if (item.value().is_number_unsigned()) status.counters[item.key()] = increase(item.key(), item.value());
  }
  for (const api::Json& total : body.at("counters").at("ticks_by_steps")) {
    status.ticks_by_steps.push_back(increase(std::to_string(status.ticks_by_steps.size()), total));
  }
  mail_.statuses.post(std::move(status));
}

void Watcher::read_activity() {
  for (bool more = true; more;) {
    const api::Answer answer = client_.activity(cursor_);
    if (!answer.ok()) return;
    if (notice_restart(answer.body)) continue;
    cursor_ = answer.body.at("next_cursor");
    missed_ += answer.body.at("missed").get<std::uint64_t>();
    const api::Json& events = answer.body.at("events");
    more = events.size() >= kFullReplyEvents;
    for (const api::Json& event : events) {
      const auto* const kind = std::ranges::find(kKindNames, event.value("kind", ""));
      const std::optional<MatchId> match = parse_match_id(event.value("match", ""));
      if (kind == kKindNames.end() || !match) continue;
      mail_.activity.post({.relay = relay_,
                           .kind = static_cast<Activity::Kind>(kind - kKindNames.begin()),
                           .at = Instant{std::chrono::microseconds{event.at("at_us").get<std::int64_t>()}},
                           .match = *match,
                           .epoch = {event.value("epoch", 0U)},
                           .other = scenario_.find_relay(event.value("other", "")),
                           .ticks = event.value("ticks", 0U),
                           .late_ticks = event.value("late_ticks", 0U),
                           .gated_ticks = event.value("gated_ticks", 0U),
                           .deep_ticks = event.value("deep_ticks", 0U),
                           .why = event.value("why", "")});
    }
  }
}

}  // namespace tw::lab
