// The single faults that episodes are made of, each with its undoing.
#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "audit/live/saboteur.h"

namespace audit {

void Saboteur::begin_outage(Outage::Kind kind, const Target& target, Episode& episode) {
  for (const uint32_t relay : target) episode.outages.push_back({kind, relay, {now(), kNever}});
}

void Saboteur::note_silence(const Target& target, Episode& episode) {
  for (Outage& outage : episode.outages) {
    if (std::ranges::count(target, outage.relay) > 0) outage.silent.began = now();
  }
}

void Saboteur::end_outage(const Target& target, Episode& episode) {
  for (Outage& outage : episode.outages) {
    if (std::ranges::count(target, outage.relay) == 0) continue;
    outage.span.ended = now();
    outage.silent.ended = std::min(outage.silent.ended, now());
  }
}

Saboteur::Kind Saboteur::draw_kind() {
  if (deck_.empty()) {
    deck_ = {Kind::kKill,  Kind::kKill,   Kind::kPause,  Kind::kPause,
             Kind::kDrain, Kind::kCutOff, Kind::kCutOff, Kind::kFillDisk};
  }
  std::swap(deck_[dice_.below(deck_.size())], deck_.back());
  const Kind kind = deck_.back();
  deck_.pop_back();
  return kind;
}

Saboteur::Fault Saboteur::inflict(const Target& target, Episode& episode) {
  ++episode.faults;
  switch (draw_kind()) {
    case Kind::kKill:
      return kill(target, episode);
    case Kind::kPause:
      return pause(target, draw_pause(), episode);
    case Kind::kDrain:
      return drain(target, episode);
    case Kind::kFillDisk:
      return fill_disk(target, episode);
    default:
      return cut_off(target, episode);
  }
}

Saboteur::Fault Saboteur::kill(const Target& target, Episode& episode) {
  // Two sites hold a saved result, so only one at a time may lose its disk.
  const uint32_t disk = episode.kills++ == 0 ? dice_.below(kDiskNames.size()) : 0;
  const Time down = dice_.one_in(3) ? dice_.between(0ms, 150ms) : dice_.between(150ms, 2s);
  const Death death = death_dice_.one_in(2) ? Death::kCrash : Death::kSilent;
  episode.what += fmt::format("{} {} for {} ms, disk {}", death == Death::kCrash ? "crash" : "kill",
                              name_of(target), down / 1ms, kDiskNames[disk]);
  episode.loses_disk |= disk != 0;
  begin_outage(Outage::Kind::kKill, target, episode);
  mesh_.kill(target, death);
  note_silence(target, episode);
  return {now() + down, false, [this, target, disk, dice = Dice(dice_.bits())]() mutable {
            for (const uint32_t relay : target) mesh_.spoil(relay, static_cast<Disk>(disk), dice);
            for (const uint32_t relay : target) mesh_.start(relay);
          }};
}

Time Saboteur::draw_pause() {
  const Time lease = std::max<Time>(150ms, shape_.trunk_delay_max * 2 + 100ms);
  const std::array lengths = {dice_.between(20ms, 100ms), dice_.between(lease - 50ms, lease + 80ms),
                              dice_.between(500ms, 3s)};
  return lengths[dice_.below(lengths.size())];
}

Saboteur::Fault Saboteur::pause(const Target& target, Time length, Episode& episode) {
  episode.what += fmt::format("pause {} for {} ms", name_of(target), length / 1ms);
  episode.loses_datagrams |= shape_.throng && shape_.xdp;  // Nothing outside sees a ring overflow.
  begin_outage(Outage::Kind::kPause, target, episode);
  signal(target, SIGSTOP);
  const Time undo_at = now() + length;
  for (const uint32_t relay : target) mesh_.pause(relay);
  note_silence(target, episode);
  for (const uint32_t relay : target) mesh_.back_up(relay);
  return {undo_at, false, [this, target, &episode] {
            end_outage(target, episode);
            signal(target, SIGCONT);
          }};
}

Saboteur::Fault Saboteur::drain(const Target& target, Episode& episode) {
  const bool by_signal = dice_.one_in(2);
  episode.what += fmt::format("drain {} by {}", name_of(target), by_signal ? "SIGTERM" : "the API");
  if (target.size() == shape_.relays_per_site) ++episode.drains;
  begin_outage(Outage::Kind::kDrain, target, episode);
  for (const uint32_t relay : target) {
    by_signal ? mesh_.signal(relay, SIGTERM) : static_cast<void>(api_.post(relay, "/v1/drain"));
    watch_.note_away(relay);
  }
  return {.undo_at = now() + 1s, .undo_blocks = true, .undo = [this, target] {
            for (const uint32_t relay : target) watch_.await_exit(relay);
            for (const uint32_t relay : target) {
              mesh_.back_up(relay);
              mesh_.start(relay);
              watch_.note_back(relay);
            }
          }};
}

Saboteur::Fault Saboteur::fill_disk(const Target& target, Episode& episode) {
  const Time length = dice_.between(1s, 2500ms);
  episode.what += fmt::format("fill the disk of {} for {} ms", name_of(target), length / 1ms);
  const auto set_full = [this, target](bool full) {
    for (const uint32_t relay : target) mesh_.set_disk_full(relay, full);
  };
  set_full(true);
  return {now() + length, false, [set_full] { set_full(false); }};
}

Saboteur::Fault Saboteur::cut_off(const Target& target, Episode& episode) {
  constexpr std::array kFrom = {"relays", "players", "all", "one site"};
  constexpr std::array kWays = {"both ways", "what it sends", "what it hears"};
  const std::string_view from = kFrom[dice_.below(kFrom.size())];
  const uint32_t way = dice_.below(kWays.size());
  const uint32_t peer = (target.front() + 1 + dice_.below(shape_.sites - 1)) % shape_.sites;
  const Time length = dice_.one_in(3) ? dice_.between(80ms, 400ms) : dice_.between(1200ms, 3s);
  episode.what += fmt::format("cut {} off from {} for {} ms, {}", name_of(target),
                              from == "one site" ? site_name(peer) : from, length / 1ms, kWays[way]);

  std::vector<std::pair<uint32_t, uint32_t>> links;
  for (uint32_t end = 0; end <= kAllPlayers; ++end) {
    const bool hit = from == "one site" ? end != kAllPlayers && shape_.site_of(end) == peer
                                        : from != (end == kAllPlayers ? "relays" : "players");
    if (!hit || std::ranges::count(target, end) > 0) continue;
    for (const uint32_t relay : target) {
      if (way != 2) links.emplace_back(relay, end);
      if (way != 1) links.emplace_back(end, relay);
    }
  }
  // Cut off from players or from one site alone, it can still lead.
  if (from == "relays" || from == "all") begin_outage(Outage::Kind::kCut, target, episode);
  for (const auto& link : links) network_.cut(link.first, link.second);
  if (way != 2) note_silence(target, episode);
  return {now() + length, false, [this, links, target, &episode] {
            end_outage(target, episode);
            for (const auto& link : links) network_.mend(link.first, link.second);
          }};
}

}  // namespace audit
