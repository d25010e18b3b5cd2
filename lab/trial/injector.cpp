#include "lab/trial/injector.h"

#include <fmt/format.h>

#include <numeric>

namespace tw::lab {
namespace {

using Kind = Fault::Kind;

}  // namespace

Injector::Injector(Circumstances& circumstances, Rig& rig, Matchmaker& matchmaker, std::ostream& log)
    : around_(circumstances),
      scenario_(circumstances.scenario),
      rig_(rig),
      matchmaker_(matchmaker),
      log_(log),
      dice_(scenario_.seed + 2) {
  if (std::ranges::count(scenario_.faults, Kind::kSlow, &Fault::kind) > 0)
    throw std::runtime_error("only a fleet has machines for a slow fault: try `fleet rehearse`");
}

void Injector::poll(Instant now) {
  listen();
  bool changed = std::exchange(timed_, around_.timed.contains(now)) != around_.timed.contains(now);
  for (Strike& strike : around_.strikes) {
    const Fault& fault = *strike.fault;
    if (strike.until != kNever || !fault.length || now < around_.timed.from + fault.at + *fault.length)
      continue;
    undo(strike, now);
    changed = true;
  }
  for (; next_ < scenario_.faults.size() && now >= around_.timed.from + scenario_.faults[next_].at; ++next_) {
    start(scenario_.faults[next_], now);
    changed = true;
  }
  watch_closely(now);
  if (!changed) return;
  std::vector<Strike> in_force = around_.strikes;
  std::erase_if(in_force, [](const Strike& strike) { return strike.until != kNever; });
  rig_.weather.set(std::move(in_force), timed_);
}

void Injector::relent(Instant now) {
  std::vector<Strike> for_good;
  for (Strike& strike : around_.strikes) {
    if (strike.until == kNever && strike.fault->length) undo(strike, now);
    if (strike.until == kNever) for_good.push_back(strike);
  }
  rig_.weather.set(std::move(for_good), false);
}

void Injector::start(const Fault& fault, Instant now) {
  Strike strike{.fault = &fault, .targets = choose(fault.target, {}), .from = now};
  if (fault.kind == Kind::kCut || fault.kind == Kind::kDegrade)
    strike.peers = choose(fault.peer, strike.targets);
  around_.strikes.push_back(strike);
  if (fault.stops_process()) rig_.mesh.apply(strike);
  if (fault.kind == Kind::kGrow) rig_.mesh.grow(strike);
  expect_silence(strike);
  announce(strike, now, "");
  if (fault.kind == Kind::kSurge) matchmaker_.surge(strike);
  if (fault.kind == Kind::kReconnect) matchmaker_.reconnect(strike, dice_);
}

void Injector::undo(Strike& strike, Instant now) {
  strike.until = now;
  listen();
  std::erase_if(silences_, [&](const Silence& silence) { return silence.fault == strike.fault; });
  if (strike.fault->stops_process()) rig_.mesh.undo(strike);
  if (strike.fault->kind == Kind::kSurge) matchmaker_.end_surge(strike);
  announce(strike, now, "end of ");
}

void Injector::expect_silence(const Strike& strike) {
  for (RelayNumber sender = 0; sender < scenario_.relays.size(); ++sender) {
    for (RelayNumber receiver = 0; receiver < scenario_.relays.size(); ++receiver) {
      if (!strike.stops(sender) && !strike.blocks_trunk(sender, receiver)) continue;
      silences_.push_back({strike.fault, sender, receiver});
      around_.last_heard[{strike.fault, sender}] = strike.from;
    }
  }
}

void Injector::listen() {
  for (const Silence& silence : silences_) {
    Instant& heard = around_.last_heard[{silence.fault, silence.sender}];
    heard = std::max(heard, rig_.proxy.last_passed(silence.sender, silence.receiver));
  }
}

std::vector<RelayNumber> Injector::choose(const Target& target, const std::vector<RelayNumber>& avoid) {
  if (!target.relays.empty()) return target.relays;
  if (target.kind == Target::Kind::kSite) return scenario_.relays_at(target.site);
  std::vector<RelayNumber> all(scenario_.relays.size());
  std::iota(all.begin(), all.end(), 0);
  if (target.kind == Target::Kind::kEveryRelay) return all;

  std::vector<RelayNumber> fit = all;
  std::erase_if(fit, [&](RelayNumber relay) {
    return !rig_.mesh.is_running(relay) || std::ranges::count(avoid, relay) > 0;
  });
  if (fit.empty()) fit = all;
  if (target.kind == Target::Kind::kRandom) return {fit[dice_.below(fit.size())]};
  const std::vector<std::size_t> led = matchmaker_.led_by_relay();
  return {std::ranges::max(fit, {}, [&](RelayNumber relay) { return led[relay]; })};
}

/// A relay's feed dies with it, so feeds are read just before each fault, and all through a drain.
void Injector::watch_closely(Instant now) {
  constexpr Duration kPeriod = 15ms;
  constexpr Duration kDrainWatched = 5s;
  if (now < next_close_look_) return;
  next_close_look_ = now + kPeriod;
  const bool imminent =
      next_ < scenario_.faults.size() && now + 2 * kPeriod >= around_.timed.from + scenario_.faults[next_].at;
  for (RelayNumber relay = 0; relay < scenario_.relays.size(); ++relay) {
    const auto drains = [&](const Strike& strike) {
      return strike.fault->kind == Kind::kDrain && strike.aims_at(relay) &&
             now < strike.from + kDrainWatched && !rig_.mesh.is_running(relay);
    };
    if (imminent || std::ranges::any_of(around_.strikes, drains)) rig_.hurry_watcher(relay);
  }
}

void Injector::announce(const Strike& strike, Instant now, std::string_view what) {
  std::string line = fmt::format("{:6.1f} s  ** {}{}", to_seconds(now - around_.timed.from), what,
                                 name_of(strike.fault->kind));
  if (strike.fault->target.kind != Target::Kind::kEveryRelay) {
    for (const RelayNumber relay : strike.targets) line += " " + scenario_.relays[relay].name;
  }
  if (!strike.peers.empty()) line += " to";
  for (const RelayNumber relay : strike.peers) line += " " + scenario_.relays[relay].name;
  log_ << line << '\n' << std::flush;
}

}  // namespace tw::lab
