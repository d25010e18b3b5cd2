#include "audit/live/saboteur.h"

#include <fmt/format.h>

#include <csignal>

namespace audit {
namespace {

constexpr uint32_t kBurstMatches = 3;
constexpr std::array kDiskNames = {"kept", "empty", "old", "corrupt"};

void sleep_until(Time time) {
  std::this_thread::sleep_for(time - now());
}

}  // namespace

Saboteur::Saboteur(const Shape& shape, Network& network, Mesh& mesh, const Api& api, Backend& backend,
                   uint64_t seed)
    : shape_(shape), network_(network), mesh_(mesh), api_(api), backend_(backend), dice_(seed) {}

Episode Saboteur::begin(uint32_t near) {
  const bool while_mending = api_.is_mending();
  backend_.begin_matches(kBurstMatches, near);
  backend_.end_matches(kBurstMatches);
  std::this_thread::sleep_for(dice_.between(0ms, shape_.trunk_delay_max * 10));
  return {.began = now(), .while_mending = while_mending};
}

Episode Saboteur::conclude(Episode episode) {
  mesh_.revive_the_dead();
  api_.await_ready();
  episode.ended = now();
  return episode;
}

Episode Saboteur::strike() {
  const uint32_t first = dice_.below(shape_.sites);
  Episode episode = begin(first);
  dice_.one_in(10) ? replace_site(first, episode) : overlap_faults(first, episode);
  return conclude(episode);
}

Episode Saboteur::upgrade(uint32_t relay) {
  Episode episode = begin(relay);
  episode.faults = 1;
  mesh_.upgrade(relay);
  drain(relay, episode).undo();
  episode.what += ", and upgrade it";
  return conclude(episode);
}

void Saboteur::back_up(uint32_t relay) const {
  mesh_.signal(relay, SIGSTOP);
  mesh_.back_up(relay);
  mesh_.signal(relay, SIGCONT);
}

Episode Saboteur::swap_disk(uint32_t relay, Disk disk) {
  const Episode episode{
      .what = fmt::format("restart {}, disk {}", site_name(relay), kDiskNames.at(static_cast<size_t>(disk))),
      .began = now(),
      .faults = 1,
      .kills = 1,
      .loses_datagrams = true,
      .loses_disk = true,
      .while_mending = api_.is_mending()};
  mesh_.kill(relay);
  mesh_.spoil(relay, disk, dice_);
  mesh_.start(relay);
  return conclude(episode);
}

void Saboteur::replace_site(uint32_t relay, Episode& episode) {
  episode.faults = 1;
  episode.loses_disk = true;
  drain(relay, episode);
  mesh_.await_exit(relay);
  mesh_.remove(relay);
  const Time absence = dice_.between(50ms, 2s);
  episode.what += fmt::format(", and drop it from the mesh file for {} ms, disk empty", absence / 1ms);
  std::this_thread::sleep_for(absence);
  mesh_.spoil(relay, Disk::kEmpty, dice_);
  mesh_.add(relay);
  mesh_.start(relay);
}

void Saboteur::overlap_faults(uint32_t first, Episode& episode) {
  Fault sooner = inflict(first, episode);
  if (dice_.one_in(2)) {
    // From the same instant, through the election, to the replacement of the lost seat.
    const Time second_at = episode.began + dice_.between(0ms, 500ms + shape_.trunk_delay_max * 10);
    if (sooner.undo_at < second_at && !sooner.undo_blocks) {
      sleep_until(sooner.undo_at);
      std::exchange(sooner.undo, [] {})();
    }
    sleep_until(second_at);
    episode.what += fmt::format("; {} ms later, ", (now() - episode.began) / 1ms);
    Fault later = inflict((first + 1 + dice_.below(shape_.sites - 1)) % shape_.sites, episode);
    if (std::tie(later.undo_blocks, later.undo_at) < std::tie(sooner.undo_blocks, sooner.undo_at))
      std::swap(sooner, later);
    sleep_until(sooner.undo_at);
    sooner.undo();
    sooner = later;
  }
  sleep_until(sooner.undo_at);
  sooner.undo();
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

Saboteur::Fault Saboteur::inflict(uint32_t relay, Episode& episode) {
  ++episode.faults;
  switch (draw_kind()) {
    case Kind::kKill:
      return kill(relay, episode);
    case Kind::kPause:
      return pause(relay, episode);
    case Kind::kDrain:
      return drain(relay, episode);
    case Kind::kFillDisk:
      return fill_disk(relay, episode);
    default:
      return cut_off(relay, episode);
  }
}

Saboteur::Fault Saboteur::kill(uint32_t relay, Episode& episode) {
  // Two sites hold a saved result, so only one at a time may lose its disk.
  const uint32_t disk = episode.kills++ == 0 ? dice_.below(kDiskNames.size()) : 0;
  const Time down = dice_.one_in(3) ? dice_.between(0ms, 150ms) : dice_.between(150ms, 2s);
  episode.what += fmt::format("kill {} for {} ms, disk {}", site_name(relay), down / 1ms, kDiskNames[disk]);
  episode.loses_datagrams = true;
  episode.loses_disk |= disk != 0;
  mesh_.kill(relay);
  return {now() + down, false, [this, relay, disk, dice = Dice(dice_.bits())]() mutable {
            mesh_.spoil(relay, static_cast<Disk>(disk), dice);
            mesh_.start(relay);
          }};
}

Saboteur::Fault Saboteur::pause(uint32_t relay, Episode& episode) {
  const Time lease = std::max<Time>(150ms, shape_.trunk_delay_max * 2 + 100ms);
  const std::array lengths = {dice_.between(20ms, 100ms), dice_.between(lease - 50ms, lease + 80ms),
                              dice_.between(500ms, 3s)};
  const Time length = lengths[dice_.below(lengths.size())];
  episode.what += fmt::format("pause {} for {} ms", site_name(relay), length / 1ms);
  episode.loses_datagrams |= shape_.throng && shape_.xdp;  // Nothing outside sees a ring overflow.
  mesh_.signal(relay, SIGSTOP);
  const Time undo_at = now() + length;
  mesh_.back_up(relay);
  return {undo_at, false, [this, relay] { mesh_.signal(relay, SIGCONT); }};
}

Saboteur::Fault Saboteur::drain(uint32_t relay, Episode& episode) {
  const bool by_signal = dice_.one_in(2);
  episode.what += fmt::format("drain {} by {}", site_name(relay), by_signal ? "SIGTERM" : "the API");
  episode.loses_datagrams = true;
  ++episode.drains;
  by_signal ? mesh_.signal(relay, SIGTERM) : static_cast<void>(api_.post(relay, "/v1/drain"));
  return {.undo_at = now() + 1s, .undo_blocks = true, .undo = [this, relay] {
            mesh_.await_exit(relay);
            mesh_.back_up(relay);
            mesh_.start(relay);
          }};
}

Saboteur::Fault Saboteur::fill_disk(uint32_t relay, Episode& episode) {
  const Time length = dice_.between(1s, 2500ms);
  episode.what += fmt::format("fill the disk of {} for {} ms", site_name(relay), length / 1ms);
  mesh_.set_disk_full(relay, true);
  return {now() + length, false, [this, relay] { mesh_.set_disk_full(relay, false); }};
}

Saboteur::Fault Saboteur::cut_off(uint32_t relay, Episode& episode) {
  constexpr std::array kFrom = {"relays", "players", "all", "one site"};
  constexpr std::array kWays = {"both ways", "what it sends", "what it hears"};
  const std::string_view from = kFrom[dice_.below(kFrom.size())];
  const uint32_t way = dice_.below(kWays.size());
  const uint32_t peer = (relay + 1 + dice_.below(shape_.sites - 1)) % shape_.sites;
  const Time length = dice_.one_in(3) ? dice_.between(80ms, 400ms) : dice_.between(1200ms, 3s);
  episode.what += fmt::format("cut {} off from {} for {} ms, {}", site_name(relay),
                              from == "one site" ? site_name(peer) : from, length / 1ms, kWays[way]);
  episode.loses_datagrams = true;

  std::vector<std::pair<uint32_t, uint32_t>> links;
  for (uint32_t end = 0; end <= kAllPlayers; ++end) {
    const bool hit = from == "one site" ? end == peer : from != (end == kAllPlayers ? "relays" : "players");
    if (!hit || end == relay) continue;
    if (way != 2) links.emplace_back(relay, end);
    if (way != 1) links.emplace_back(end, relay);
  }
  for (const auto& link : links) network_.cut(link.first, link.second);
  return {now() + length, false, [this, links] {
            for (const auto& link : links) network_.mend(link.first, link.second);
          }};
}

Episode Saboteur::black_out() {
  constexpr uint32_t kMatches = 8;
  const uint32_t emptied = dice_.below(shape_.sites);
  const bool while_mending = api_.is_mending();
  backend_.begin_matches(kMatches, std::nullopt);
  std::this_thread::sleep_for(700ms + shape_.trunk_delay_max * 10);
  const bool others_full = dice_.one_in(2);
  for (uint32_t relay = 0; relay < shape_.sites; ++relay)
    mesh_.set_disk_full(relay, others_full && relay != emptied);
  backend_.end_matches(kMatches);
  backend_.await_a_saved_result(others_full ? 600ms : 3s);

  const Episode episode{.what = fmt::format("kill every relay, and empty the disk of {}{}",
                                            site_name(emptied), others_full ? "; the others were full" : ""),
                        .began = now(),
                        .faults = shape_.sites,
                        .kills = shape_.sites,
                        .loses_datagrams = true,
                        .loses_disk = true,
                        .while_mending = while_mending};
  for (uint32_t relay = 0; relay < shape_.sites; ++relay) mesh_.signal(relay, SIGKILL);
  for (uint32_t relay = 0; relay < shape_.sites; ++relay) mesh_.kill(relay);
  mesh_.spoil(emptied, Disk::kEmpty, dice_);
  for (uint32_t relay = 0; relay < shape_.sites; ++relay) mesh_.start(relay);
  return conclude(episode);
}

}  // namespace audit
