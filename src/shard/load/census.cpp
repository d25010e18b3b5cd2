#include "shard/load/census.h"

namespace tw {
namespace {

using Role = SeatMeter::Role;

Role role_of(Seat& seat, Instant now) {
  if (seat.authority() != nullptr) return Role::kLeading;
  if (seat.group().log().closed() || (seat.adrift(now) && !seat.holds_up_drain(now))) return Role::kNone;
  return Role::kStandingBy;
}

/// The authority's relay, if this standby is next in line.
std::optional<RelayId> heir_to(const Seat& seat) {
  return seat.group().is_first_heir() ? std::optional(seat.group().last_authority().id.relay) : std::nullopt;
}

double size_of(const Seat& seat, SeatMeter& meter) {
  if (const auto known = meter.players == 0 ? seat.committed() : std::nullopt)
    meter.players = static_cast<std::uint8_t>(known->spec.setup.players.size());
  return meter.players > 0 ? report::GameLoad::size_of(meter.players) : 1;
}

/// For a ten-player match, from the `turns` of its whole life so far. 0 if it has had no tick.
std::uint8_t first_permille(const Seat& seat, const Game& game, Duration turns, Instant now) {
  const auto known = seat.committed();
  const double age_s = to_seconds(now - seat.invited_at());
  if (!known || seat.group().epoch() != Epoch{1} || age_s * game.table().tick_rate < 1) return 0;
  const double share =
      to_seconds(turns) / age_s / report::GameLoad::size_of(known->spec.setup.players.size());
  return static_cast<std::uint8_t>(std::clamp(std::ceil(1000 * share), 1.0, 255.0));
}

/// Every seat is cold. Each step asks for what the one before has shown the way to, a few seats ahead.
void visit_all(std::span<LocalMatch* const> seated, const auto& visit) {
  constexpr std::ptrdiff_t kLead = 2;
  for (std::ptrdiff_t at = -4 * kLead; at < std::ssize(seated); ++at) {
    const auto ahead = [&](std::ptrdiff_t steps) {
      const auto place = static_cast<std::size_t>(at + steps * kLead);
      return place < seated.size() ? seated[place] : nullptr;
    };
    if (const LocalMatch* const local = ahead(4)) prefetch_between(&local->seat, &local->footprint);
    if (const LocalMatch* const local = ahead(3)) local->seat->prefetch_head();
    if (const LocalMatch* const local = ahead(2)) local->seat->prefetch_company();
    if (const LocalMatch* const local = ahead(1))
      prefetch_elements(local->seat->group().log().seating().seats);
    if (LocalMatch* const local = ahead(0)) visit(*local);
  }
}

}  // namespace

void take_census(MatchTable& matches, const ReplayBudget& budget, Duration period, Instant now,
                 ShardCounters& counters, report::Load& load) {
  const auto share = [&](Duration time) { return std::chrono::duration<double>(time) / period; };
  visit_all(matches.seated(), [&](LocalMatch& local) {
    Seat& seat = *local.seat;
    SeatMeter& meter = local.meter;
    const auto known = seat.committed();
    matches.book(meter, known ? known->replica.ledger.event_bytes_foreseen() : 0);
    const Duration turns = std::exchange(meter.turns, {});
    const Duration replay = std::exchange(meter.replay, {});
    const Role role = role_of(seat, now);
    const Role last_role = std::exchange(meter.role, role);
    const bool whole_period = last_role == role && meter.players > 0;
    if (role == Role::kNone) return;

    BuildCounters& build = counters.of(*meter.game);
    build.busy_us += to_us(turns + replay);
    if (role == Role::kLeading && !seat.group().log().closed()) build.led_us += to_us(period);

    seat.name_fellows(load.fellows);
    if (role == Role::kStandingBy && seat.is_stranded(now)) ++load.stranded;
    ++(role == Role::kLeading ? load.leading : load.standing_by);
    if (role == Role::kLeading && seat.authority()->duties().lacks_a_seat()) ++load.lacking_a_seat;
    report::GameLoad& game = load.of(meter.game->version());
    report::GameLoad::Role& sum = role == Role::kLeading ? game.leading : game.standing_by;
    if (last_role == Role::kNone && role == Role::kLeading)
      meter.first_permille = first_permille(seat, *meter.game, turns, now);
    // It stays only to tell absent players of the end, so it is not booked for their return.
    if (seat.group().log().closed()) {
      game.brief = std::max(game.brief, std::exchange(meter.first_permille, 0) / 1000.0);
      return void(++load.over);
    }
    const double size = size_of(seat, meter);
    sum.memory += static_cast<double>(meter.bytes);
    sum.size += size;
    sum.datagrams += report::GameLoad::datagrams_of(meter.players, *meter.game);
    if (const auto authority = role == Role::kStandingBy ? heir_to(seat) : std::nullopt)
      game.heir_to[*authority] += size;
    if (!whole_period) return;
    meter.first_permille = 0;
    sum.timed += size;
    sum.joined += size * seat.playing_share(now);
    const double saved =
        replay > Duration{} ? share(replay) * budget.saving(*meter.game, seat.group().is_first_heir()) : 0;
    sum.time += share(turns + replay) - saved;
    game.replaying += saved;
  });
  load.memory_booked = matches.memory_booked();
  load.processes_booked = matches.processes_booked();
  load.processes_max = matches.processes_max();
}

}  // namespace tw
