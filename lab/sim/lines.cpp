#include "lab/sim/lines.h"

#include <numeric>

#include "lab/sim/fixture.h"

namespace tw::sim {
namespace {

/// A slower line takes so long over one full datagram that no relay has one.
constexpr double kRelayBitsPerSecondMin = 2e6;
/// For recruits.
constexpr double kStatesPerSecond = 4;

constexpr Duration kRecoveryMax = 8s;
constexpr Duration kWindow = 500ms;
/// For which play must be back to how it was.
constexpr Duration kSpell = 2s;
/// Both allow for chance in so short a spell.
constexpr double kFramesRegained = 0.75;
constexpr double kTrafficRegained = 1.5;
/// A relay aims at 95% of its budget, of which a little is not frames. It thins no further than this.
constexpr double kBudgetSpent = 0.85;
constexpr double kThinnedFramesMin = 10;
/// Frames overtake each other on a rough line, and a far standby holds some back.
constexpr double kTicksWithFrames = 0.6;

constexpr std::array kFields{&Service::bytes_per_s, &Service::frames_per_s, &Service::down_bytes_per_s,
                             &Service::amending_bytes_per_s};

double between(lab::Dice& dice, double least, double most) {
  return least * std::pow(most / least, dice.unit());
}

/// If each were a whole view.
double frames_bit_s(const Layout& layout) {
  return 8.0 * layout.rules.tick_rate * (layout.rules.view_bytes() + 200.0);
}

std::vector<const Player*> players_of(const World& world) {
  std::vector<const Player*> players;
  for (const auto& fixture : world.fixtures) {
    for (const auto& player : fixture->players) players.push_back(player.get());
  }
  return players;
}

/// Frames cost more from another authority, and as a game's state fills. Then a budget buys fewer of them,
/// and each player is due its share of those.
double frames_affordable(const World& world, const Fixture& match, std::span<const double> frames_per_s,
                         const Service& now) {
  const auto budget = static_cast<double>(world.layout.egress_bytes_per_s);
  if (budget == 0 || now.down_bytes_per_s[match.authority()] < kBudgetSpent * budget) return HUGE_VAL;
  const double share =
      std::reduce(frames_per_s.begin(), frames_per_s.end()) / static_cast<double>(frames_per_s.size());
  return std::max(share, std::min(kThinnedFramesMin, world.layout.rules.tick_rate / 3.0));
}

/// By the shortest way that is open to the player, whichever it has chosen.
Duration round_trip_of(const World& world, const Fixture& match, std::size_t player) {
  const Entrant& entrant = match.plan().entrants[player];
  const Place authority = world.place_of(match.authority());
  if (match.plan().entries.empty())
    return entrant.access.base_round_trip() + entrant.place.round_trip_to(authority);
  Duration least = 1h;
  for (const auto& machine : world.machines) {
    const Place entry = world.place_of(machine->node());
    if (machine->is_running() && (match.ways_in(player) >> machine->node() & 1) != 0)
      least = std::min(least, entrant.place.round_trip_to(entry) + entry.round_trip_to(authority));
  }
  return entrant.access.base_round_trip() + least;
}

/// A long round trip gets every second or third frame, as docs/client.md says.
double frames_due(std::uint32_t tick_rate, Duration round_trip) {
  const double ticks = to_seconds(round_trip) * tick_rate;
  const int stride = round_trip > 560ms || ticks > 39 ? 3 : round_trip > 280ms || ticks > 24 ? 2 : 1;
  return static_cast<double>(tick_rate) / stride;
}

Service mean_of(std::span<const Service> windows) {
  Service mean = windows.front();
  for (const auto field : kFields) {
    for (const Service& window : windows.subspan(1))
      std::ranges::transform(mean.*field, window.*field, (mean.*field).begin(), std::plus{});
    for (double& sum : mean.*field) sum /= static_cast<double>(windows.size());
  }
  return mean;
}

/// A budget thins a young match until its relay has learnt which frames go to other relays and cost it
/// nothing. What goes down to players may grow as the frames come back, and no other traffic may.
double bytes_per_s_unthinned(const Service& before, const Service& now) {
  const double had = std::reduce(before.frames_per_s.begin(), before.frames_per_s.end());
  const double has = std::reduce(now.frames_per_s.begin(), now.frames_per_s.end());
  const double down = std::reduce(before.down_bytes_per_s.begin(), before.down_bytes_per_s.end());
  return before.all_bytes_per_s() + (has > had && had > 0 ? down * (has / had - 1) : 0);
}

/// How many ticks are rewound, or held back by the gate, depends on where the authority is and on a
/// millisecond of a late player's lead. Each changes a head, and later a confirmed view by as much.
double bytes_per_s_of_more_corrections(const Service& before, const Service& now) {
  const auto sum = [](const Service& service) {
    return std::reduce(service.amending_bytes_per_s.begin(), service.amending_bytes_per_s.end());
  };
  return std::clamp(2 * (sum(now) - sum(before)), 0.0, before.all_bytes_per_s());
}

/// A frame is lost with any of its datagrams. This is the share of whole views that the further ones leave.
double share_left_whole(const World& world, const Fixture& match, std::size_t player) {
  const double loss_pct = match.plan().entrants[player].access.loss_pct +
                          (match.plan().entries.empty() ? 0 : world.layout.backbone.loss_pct);
  const std::size_t further_datagrams = world.layout.rules.view_bytes() / Piece::kBytesMax;
  return std::pow(1 - loss_pct / 100, further_datagrams);
}

/// What is not back to how it was, if anything.
std::optional<std::string> shortfall(const World& world, const std::optional<Service>& before,
                                     const Service& now) {
  const std::uint32_t tick_rate = world.layout.rules.tick_rate;
  std::size_t index = 0;
  for (const auto& fixture : world.fixtures) {
    // A match that is over or lost has its players and its homes asking after it.
    if (!fixture->is_created() || !fixture->watchdog().expects_play()) return std::nullopt;
    const double affordable = frames_affordable(
        world, *fixture, std::span(now.frames_per_s).subspan(index, fixture->players.size()), now);
    for (std::size_t place = 0; const auto& player : fixture->players) {
      const double had = before ? before->frames_per_s[index] : kTicksWithFrames * tick_rate;
      const double has = now.frames_per_s[index++];
      const double whole = before ? 1 : share_left_whole(world, *fixture, place);
      const double due = frames_due(tick_rate, round_trip_of(world, *fixture, place++));
      if (player->is_playing() && has < kFramesRegained * whole * std::min({had, affordable, due}))
        return fmt::format("player node {} gets {:.0f} frames a second, and had {:.0f}", player->node(), has,
                           had);
    }
  }
  if (!before || now.all_bytes_per_s() <= kTrafficRegained * bytes_per_s_unthinned(*before, now) +
                                              bytes_per_s_of_more_corrections(*before, now))
    return std::nullopt;
  return fmt::format("{:.0f} bytes a second are sent, where {:.0f} were", now.all_bytes_per_s(),
                     before->all_bytes_per_s());
}

}  // namespace

void draw_player_lines(lab::Dice& dice, const Layout& layout, MatchPlan& plan) {
  for (Entrant& entrant : plan.entrants) {
    if (!dice.chance(0.3)) continue;
    entrant.access.down_kbit_s = between(dice, 1, 8) * frames_bit_s(layout) / 1000;
    // A window of its longest inputs, on every tick.
    entrant.access.up_kbit_s =
        between(dice, 1, 8) * 8e-3 * layout.rules.tick_rate * (12.0 * entrant.habits.input_bytes_max + 300);
    entrant.access.buffer_kb = between(dice, 8, 128);
    entrant.access.mtu = dice.chance(0.5) ? 1280 : 0;
  }
}

Service Service::during(World& world, Duration span) {
  const auto totals = [&] {
    Service all;
    for (std::size_t node = 0; node < world.network.node_count(); ++node)
      all.bytes_per_s.push_back(static_cast<double>(world.network.bytes_sent(static_cast<Node>(node))));
    for (const auto& machine : world.machines) {
      all.down_bytes_per_s.push_back(static_cast<double>(world.down_bytes[machine->node()]));
      all.amending_bytes_per_s.push_back(static_cast<double>(world.amending_bytes[machine->node()]));
    }
    for (const Player* player : players_of(world)) all.frames_per_s.push_back(player->experience().frames);
    return all;
  };
  const Service first = totals();
  world.run_for(span);
  Service service = totals();
  const auto rate = [&](double last, double before) {
    return (last - before) / std::chrono::duration<double>(span).count();
  };
  for (const auto field : kFields)
    std::ranges::transform(service.*field, first.*field, (service.*field).begin(), rate);
  return service;
}

std::optional<Service> Service::usual(World& world, std::uint64_t harmless_faults) {
  if (world.tally.faults == harmless_faults && world.has_passing_faults())
    world.run_until([&] { return !world.has_passing_faults(); }, kForGood);
  const bool settled = world.tally.faults == harmless_faults &&
                       std::ranges::all_of(players_of(world), &Player::has_found_match);
  // A relay that has yet to join would add to the traffic.
  return settled && std::ranges::all_of(world.machines, &Machine::is_running)
             ? std::optional(during(world, 2 * kWindow))
             : std::nullopt;
}

double Service::all_bytes_per_s() const {
  return std::reduce(bytes_per_s.begin(), bytes_per_s.end());
}

void draw_relay_lines(World& world) {
  const double needed = kRelayBitsPerSecondMin + kStatesPerSecond * 8 * world.layout.rules.hidden_bytes +
                        frames_bit_s(world.layout) * static_cast<double>(players_of(world).size());
  for (const auto& machine : world.machines) {
    const lab::Bottleneck line{needed * between(world.dice, 1, 10), world.dice.between(20ms, 300ms)};
    world.network.set_line(machine->node(), line);
    world.timeline.note("{} has a line of {:.0f} kbit/s", machine->relay().name, line.bit_s / 1000);
  }
}

void check_recovery(World& world, const std::optional<Service>& before) {
  world.heal();
  for (const auto& fixture : world.fixtures) {
    for (const auto& player : fixture->players) player->stop_going_astray();
  }
  std::vector<Service> windows;
  std::optional<std::string> lack;
  for (Duration waited{}; waited < kRecoveryMax + kSpell; waited += kWindow) {
    windows.push_back(Service::during(world, kWindow));
    if (std::ssize(windows) < kSpell / kWindow) continue;
    lack = shortfall(world, before, mean_of(std::span(windows).last(kSpell / kWindow)));
    if (!lack) return;
  }
  world.failures.add("recovery", "{} ms after the last fault, {}", to_ms(kRecoveryMax), lack.value_or(""));
}

void fault::throttle(World& world, Node relay, const lab::Bottleneck& line, Duration span) {
  world.network.throttle(relay, line, true);
  world.begin_fault(fmt::format("{} has its line cut to {:.0f} kbit/s, with {} ms of buffer",
                                world.mesh->relays[relay].name, line.bit_s / 1000, to_ms(line.buffer)),
                    span, [&world, relay] { world.network.throttle(relay, {}, false); });
  world.excuse_fault();
}

}  // namespace tw::sim
