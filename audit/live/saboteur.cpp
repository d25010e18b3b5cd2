#include "audit/live/saboteur.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

namespace audit {
namespace {

constexpr uint32_t kBurstMatches = 3;

void sleep_until(Time time) {
  std::this_thread::sleep_for(time - now());
}

}  // namespace

Saboteur::Saboteur(const Shape& shape, Network& network, Mesh& mesh, const Api& api, Backend& backend,
                   uint64_t seed)
    : shape_(shape),
      network_(network),
      mesh_(mesh),
      api_(api),
      backend_(backend),
      watch_(shape, mesh, api, backend),
      dice_(seed),
      death_dice_(~seed) {}

uint32_t Saboteur::draw_relay(uint32_t site) {
  return shape_.relays_per_site == 1 ? site : shape_.relays_at(site)[dice_.below(shape_.relays_per_site)];
}

Saboteur::Target Saboteur::draw_target(uint32_t site) {
  return shape_.relays_per_site == 1 || dice_.one_in(2) ? shape_.relays_at(site) : Target{draw_relay(site)};
}

// A match that is over has none, and then any relay will do.
Saboteur::Target Saboteur::authority_of(const std::string& match) const {
  const Answer answer = api_.get(0, "/v1/matches/" + match);
  if (answer.status != 200) return {0};
  return {
      relay_number(nlohmann::json::parse(answer.body).value("/seats/0/relay"_json_pointer, relay_name(0)))};
}

std::string Saboteur::name_of(const Target& target) const {
  return target.size() == 1 ? relay_name(target.front())
                            : "all of " + site_name(shape_.site_of(target.front()));
}

void Saboteur::signal(const Target& target, int number) const {
  for (const uint32_t relay : target) mesh_.signal(relay, number);
}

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

Episode Saboteur::strike(const std::function<void()>& meanwhile) {
  const uint32_t first = dice_.below(shape_.sites);
  Episode episode = begin(first);
  dice_.one_in(10) ? replace(draw_target(first), episode, meanwhile)
                   : overlap_faults(first, episode, meanwhile);
  return conclude(episode);
}

Episode Saboteur::pincer(Time hold) {
  const uint32_t first = dice_.below(shape_.sites);
  const std::vector<uint32_t> sites = {first, (first + 1) % shape_.sites, (first + 2) % shape_.sites};
  const std::string reference = backend_.begin_empty_match(Attendance::kNobodyJoins, sites);
  Episode episode = begin(first);
  episode.faults = 2;
  const Fault one = drain(shape_.relays_at(sites[0]), episode);
  std::this_thread::sleep_for(dice_.between(0ms, 200ms));
  episode.what += fmt::format("; {} ms later, ", (now() - episode.began) / 1ms);
  const Fault other = drain(shape_.relays_at(sites[1]), episode);
  episode.what +=
      fmt::format("; {} is empty, and limited to their sites and {}", reference, site_name(sites[2]));
  const std::jthread ender([&](const std::stop_token& stop) {
    if (!await(hold, [&] { return stop.stop_requested(); })) backend_.end_match(reference);
  });
  one.undo();
  other.undo();
  return conclude(episode);
}

Episode Saboteur::degrade(Line::Damage damage) {
  constexpr Time kLength = 3s;
  const uint32_t site = dice_.below(shape_.sites);
  const uint32_t relay = draw_relay(site);
  Episode episode = begin(site);
  episode.what = fmt::format("make the line of {} lose {}% and add {} ms, for {} ms", relay_name(relay),
                             damage.loss_percent, damage.delay / 1ms, kLength / 1ms);
  episode.faults = 1;
  network_.line(relay).degrade(damage, dice_.bits());
  std::this_thread::sleep_for(kLength);
  network_.line(relay).restore();
  return conclude(episode);
}

Episode Saboteur::stun_authority(const std::string& match) {
  const Target target = authority_of(match);
  Episode episode{.began = now(), .faults = 1};
  const Fault fault = pause(target, 2s, episode);
  episode.what += ", which leads a game that diverges";
  sleep_until(fault.undo_at);
  fault.undo();
  return conclude(episode);
}

Episode Saboteur::remove_authority(const std::string& match, bool by_drain) {
  const Target target = authority_of(match);
  Episode episode{.faults = 1, .while_mending = api_.is_mending()};
  episode.began = now();
  const Fault fault = by_drain ? drain(target, episode) : kill(target, episode);
  episode.what += "; it leads a game that diverges";
  sleep_until(fault.undo_at);
  fault.undo();
  return conclude(episode);
}

Episode Saboteur::roll(uint32_t relay, Release release) {
  Episode episode = begin(shape_.site_of(relay));
  episode.faults = 1;
  mesh_.install(relay, release);
  drain({relay}, episode).undo();
  episode.what += release == Release::kNewer ? ", and upgrade it" : ", and take it back";
  return conclude(episode);
}

Episode Saboteur::raise_version(uint32_t version) {
  Episode episode{.what = fmt::format("raise the mesh file's version to {}", version)};
  episode.began = now();
  mesh_.set_version(version);
  std::this_thread::sleep_for(1s);
  for (uint32_t relay = 0; relay < api_.relays(); ++relay) {
    const Answer answer = api_.get(relay, "/v1/status");
    const auto status = nlohmann::json::parse(answer.body, nullptr, false);
    if (!status.is_object() || status.value("/mesh_version/writes"_json_pointer, 0U) != version)
      throw std::runtime_error(fmt::format("{} does not write version {}", relay_name(relay), version));
  }
  return conclude(episode);
}

void Saboteur::back_up(uint32_t relay) const {
  mesh_.pause(relay);
  mesh_.back_up(relay);
  mesh_.signal(relay, SIGCONT);
}

Episode Saboteur::swap_disk(uint32_t relay, Disk disk) {
  const Episode episode{
      .what = fmt::format("restart {}, disk {}", relay_name(relay), kDiskNames.at(static_cast<size_t>(disk))),
      .began = now(),
      .faults = 1,
      .kills = 1,
      .loses_disk = true,
      .while_mending = api_.is_mending()};
  mesh_.kill({relay});
  mesh_.spoil(relay, disk, dice_);
  mesh_.start(relay);
  return conclude(episode);
}

void Saboteur::replace(const Target& target, Episode& episode, const std::function<void()>& meanwhile) {
  episode.faults = 1;
  episode.loses_disk = true;
  drain(target, episode);
  meanwhile();
  for (const uint32_t relay : target) watch_.await_exit(relay);
  mesh_.remove(target);
  const Time absence = dice_.between(50ms, 2s);
  episode.what += fmt::format(", and drop it from the mesh file for {} ms, disk empty", absence / 1ms);
  std::this_thread::sleep_for(absence);
  mesh_.add(target);
  for (const uint32_t relay : target) {
    mesh_.spoil(relay, Disk::kEmpty, dice_);
    mesh_.start(relay);
    watch_.note_back(relay);
  }
}

void Saboteur::overlap_faults(uint32_t site, Episode& episode, const std::function<void()>& meanwhile) {
  Fault sooner = inflict(draw_target(site), episode);
  meanwhile();
  if (dice_.one_in(2)) {
    // From the same instant, through the election, to the replacement of the lost seat.
    const Time second_at = episode.began + dice_.between(0ms, 500ms + shape_.trunk_delay_max * 10);
    if (sooner.undo_at < second_at && !sooner.undo_blocks) {
      sleep_until(sooner.undo_at);
      std::exchange(sooner.undo, [] {})();
    }
    sleep_until(second_at);
    episode.what += fmt::format("; {} ms later, ", (now() - episode.began) / 1ms);
    Fault later = inflict(draw_target((site + 1 + dice_.below(shape_.sites - 1)) % shape_.sites), episode);
    if (std::tie(later.undo_blocks, later.undo_at) < std::tie(sooner.undo_blocks, sooner.undo_at))
      std::swap(sooner, later);
    sleep_until(sooner.undo_at);
    sooner.undo();
    sooner = later;
  }
  sleep_until(sooner.undo_at);
  sooner.undo();
}

Episode Saboteur::black_out() {
  constexpr uint32_t kMatches = 8;
  const uint32_t emptied = dice_.below(shape_.sites);
  const bool while_mending = api_.is_mending();
  backend_.begin_matches(kMatches, std::nullopt);
  std::this_thread::sleep_for(700ms + shape_.trunk_delay_max * 10);
  const bool others_full = dice_.one_in(2);
  for (uint32_t relay = 0; relay < shape_.relays(); ++relay)
    mesh_.set_disk_full(relay, others_full && shape_.site_of(relay) != emptied);
  backend_.end_matches(kMatches);
  backend_.await_a_saved_result(others_full ? 600ms : 3s);

  const Episode episode{.what = fmt::format("kill every relay, and empty the disks of {}{}",
                                            site_name(emptied), others_full ? "; the others were full" : ""),
                        .began = now(),
                        .faults = shape_.sites,
                        .kills = shape_.sites,
                        .loses_disk = true,
                        .while_mending = while_mending};
  mesh_.kill(shape_.all_relays());
  for (const uint32_t relay : shape_.relays_at(emptied)) mesh_.spoil(relay, Disk::kEmpty, dice_);
  for (uint32_t relay = 0; relay < shape_.relays(); ++relay) mesh_.start(relay);
  return conclude(episode);
}

}  // namespace audit
