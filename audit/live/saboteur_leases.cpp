// The faults that are aimed at leases.
#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>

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
  episode.loses_datagrams = shape_.throng && shape_.xdp;  // As in any pause.

  network_.blinker(relay);
  begin_outage(Outage::Kind::kCut, {relay}, episode);
  for (uint32_t end = 0; end <= kAllPlayers; ++end) network_.cut(end, relay);
  std::this_thread::sleep_for(dice_.between(0ms, 30ms));
  mesh_.pause(relay);
  note_silence({relay}, episode);
  std::this_thread::sleep_for(600ms + shape_.trunk_delay_max * 5);
  network_.mend(kAllPlayers, relay);
  std::this_thread::sleep_for(250ms);
  // It wakes before any relay can tell it that it is deposed, so only its clock can.
  episode.outages.front().silent.ended = now();
  mesh_.signal(relay, SIGCONT);
  std::this_thread::sleep_for(250ms);
  for (uint32_t end = 0; end < kAllPlayers; ++end) network_.mend(end, relay);
  end_outage({relay}, episode);
  network_.blinker(std::nullopt);
  return conclude(episode);
}

std::vector<uint32_t> Saboteur::one_or_all(uint32_t site) {
  return dice_.one_in(2) ? std::vector{draw_relay(site)} : shape_.all_relays();
}

std::string Saboteur::name_of_one_or_all(const std::vector<uint32_t>& relays) {
  return relays.size() == 1 ? relay_name(relays.front()) : "every relay";
}

void Saboteur::in_halves(uint32_t kill_odds, Episode& episode, const std::function<void()>& endure) {
  endure();
  std::function<void()> undo = [] {};
  if (dice_.one_in(kill_odds)) {
    episode.what += "; halfway, ";
    ++episode.faults;
    undo = kill(draw_target(dice_.below(shape_.sites)), episode).undo;
  }
  endure();
  undo();
}

Episode Saboteur::starve() {
  const uint32_t first = dice_.below(shape_.sites);
  const std::vector<uint32_t> relays = one_or_all(first);
  const bool by_signals = dice_.one_in(2);
  const Time half = dice_.between(700ms, 2s);
  Episode episode = begin(first);
  episode.what = fmt::format("starve {} for {} ms, {}", name_of_one_or_all(relays), 2 * half / 1ms,
                             by_signals ? "by stops and starts" : "on a crowded core");
  episode.faults = 1;
  episode.starves = true;
  episode.loses_datagrams = shape_.xdp;  // What a socket drops is seen as an overflow.

  in_halves(3, episode, [&] {
    by_signals ? stutter(relays, now() + half) : crowd(relays, 4 + dice_.below(12), now() + half);
  });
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

void Saboteur::crowd(const std::vector<uint32_t>& relays, uint32_t hog_count, Time until) {
  cpu_set_t all;
  sched_getaffinity(0, sizeof all, &all);
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(sched_getcpu(), &one);
  std::vector<std::jthread> hogs(hog_count);
  for (std::jthread& hog : hogs) {
    hog = std::jthread([&] {
      setpriority(PRIO_PROCESS, gettid(), -10);  // As high as a shard, wherever a shard may be.
      sched_setaffinity(0, sizeof one, &one);
      while (now() < until) {
      }
    });
  }
  for (const uint32_t relay : relays) mesh_.confine(relay, one);
  std::this_thread::sleep_for(until - now());
  hogs.clear();
  for (const uint32_t relay : relays) mesh_.confine(relay, all);
}

}  // namespace audit
