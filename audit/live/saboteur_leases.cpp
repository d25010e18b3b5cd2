// The faults that are aimed at leases.
#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>
#include <numeric>

#include "audit/live/saboteur.h"

namespace audit {

Episode Saboteur::ambush() {
  const uint32_t site = dice_.below(shape_.sites);
  const uint32_t relay = draw_relay(site);
  backend_.begin_matches(3, site);
  std::this_thread::sleep_for(500ms + shape_.trunk_delay_max * 10);
  Episode episode = begin(site);
  episode.what = fmt::format("deafen and pause {}, then let it hear, then wake it", relay_name(relay));
  episode.faults = 1;
  episode.loses_datagrams = true;

  network_.blinker(relay);
  begin_outage(Outage::Kind::kCut, {relay}, episode);
  for (uint32_t end = 0; end <= kAllPlayers; ++end) network_.cut(end, relay);
  std::this_thread::sleep_for(dice_.between(0ms, 30ms));
  mesh_.signal(relay, SIGSTOP);
  std::this_thread::sleep_for(600ms + shape_.trunk_delay_max * 5);
  network_.mend(kAllPlayers, relay);
  std::this_thread::sleep_for(250ms);
  // It wakes before any relay can tell it that it is deposed, so only its clock can.
  mesh_.signal(relay, SIGCONT);
  std::this_thread::sleep_for(250ms);
  for (uint32_t end = 0; end < kAllPlayers; ++end) network_.mend(end, relay);
  end_outage({relay}, episode);
  network_.blinker(std::nullopt);
  return conclude(episode);
}

Episode Saboteur::starve() {
  const uint32_t first = dice_.below(shape_.sites);
  std::vector<uint32_t> relays(dice_.one_in(2) ? 1 : shape_.relays());
  std::iota(relays.begin(), relays.end(), relays.size() == 1 ? draw_relay(first) : 0);
  const bool by_signals = dice_.one_in(2);
  const Time half = dice_.between(700ms, 2s);
  Episode episode = begin(first);
  episode.what =
      fmt::format("starve {} for {} ms, {}", relays.size() == 1 ? relay_name(relays.front()) : "every relay",
                  2 * half / 1ms, by_signals ? "by stops and starts" : "on a crowded core");
  episode.faults = 1;
  episode.starves = episode.loses_datagrams = true;

  const auto go_on = [&] { by_signals ? stutter(relays, now() + half) : crowd(relays, now() + half); };
  go_on();
  std::function<void()> undo = [] {};
  if (dice_.one_in(3)) {
    episode.what += "; halfway, ";
    ++episode.faults;
    undo = kill(draw_target(dice_.below(shape_.sites)), episode).undo;
  }
  go_on();
  undo();
  return conclude(episode);
}

void Saboteur::stutter(const std::vector<uint32_t>& relays, Time until) {
  Dice dice(dice_.bits());
  const Time stop_max = dice.between(60ms, 400ms);
  std::multimap<Time, std::pair<uint32_t, int>> signals;
  for (const uint32_t relay : relays) signals.insert({now(), {relay, SIGSTOP}});
  while (now() < until) {
    std::this_thread::sleep_for(signals.begin()->first - now());
    const auto [relay, number] = signals.extract(signals.begin()).mapped();
    mesh_.signal(relay, number);
    const bool stopped = number == SIGSTOP;
    signals.insert(
        {now() + dice.between(2ms, stopped ? stop_max : 20ms), {relay, stopped ? SIGCONT : SIGSTOP}});
  }
  for (const uint32_t relay : relays) mesh_.signal(relay, SIGCONT);
}

void Saboteur::crowd(const std::vector<uint32_t>& relays, Time until) {
  cpu_set_t all;
  sched_getaffinity(0, sizeof all, &all);
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(sched_getcpu(), &one);
  std::vector<std::jthread> hogs(4 + dice_.below(12));
  for (std::jthread& hog : hogs) {
    hog = std::jthread([&] {
      setpriority(PRIO_PROCESS, gettid(), -10);  // As high as a shard, wherever a shard may be.
      sched_setaffinity(0, sizeof one, &one);
      while (now() < until) {
      }
    });
  }
  for (const uint32_t relay : relays) mesh_.confine(relay, one);
  hogs.clear();
  for (const uint32_t relay : relays) mesh_.confine(relay, all);
}

}  // namespace audit
