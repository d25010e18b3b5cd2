// One tick of a match.
#include <cstring>

#include "games/skyline_brawl/motion.h"
#include "games/skyline_brawl/state.h"

namespace brawl {
namespace {

constexpr int kHoldTicks = 6;
constexpr int kRespawnTicks = 2 * kTickRate;
constexpr int kShieldTicks = 2 * kTickRate;
constexpr int kHitRadius = 140;

constexpr int kBlasterCooldownTicks = 12;
constexpr int kBoltLifeTicks = 48;
constexpr int kBoltDamage = 12;
constexpr int kBoltKnockbackDivisor = 6;
static_assert(kPlayersMax * (kBoltLifeTicks / kBlasterCooldownTicks + 1) <= View{}.bolts.size(),
              "A bolt is gone before its slot comes round again");

constexpr int kRailCooldownTicks = 3 * kTickRate / 2;
constexpr int kRailDamage = 45;
// A shot that was held back could have been aimed with hindsight. Ordinary jitter is let off.
constexpr int kLateGraceTicks = 3;
constexpr int kDamageLostPerLateTick = 3;
constexpr int kRailDamageMin = 20;

constexpr int kPickupRadius = 200;
constexpr int kHealthPackGain = 50;
constexpr int kHealthPackTicks = 12 * kTickRate;
constexpr int kOverdriveTicks = 8 * kTickRate;
constexpr int kOverdriveReturnTicks = 30 * kTickRate;

static_assert(kPlayersMax + kPickups.size() <= TW_EVENTS_PER_TICK_MAX);

/// Finds who may be within a metre of a point in two loads, by the rows and columns that they are near.
class Neighbours {
 public:
  void add(int player, Vec at) {
    columns_[tile(at.x, kSpan)] |= only(player);
    rows_[tile(at.y, kSpan)] |= only(player);
  }

  [[nodiscard]] PlayerSet near(Vec at) const { return around(columns_, at.x) & around(rows_, at.y); }

 private:
  static constexpr unsigned kSpan = 64;
  using Lanes = std::array<PlayerSet, kSpan>;

  static PlayerSet around(const Lanes& lanes, int coordinate) {
    return lanes[tile(coordinate - kMetre, kSpan)] | lanes[tile(coordinate, kSpan)] |
           lanes[tile(coordinate + kMetre, kSpan)];
  }

  Lanes columns_{};
  Lanes rows_{};
};

/// Damage takes effect only when the tick ends, so a player's place in the roster wins no duel.
class Referee {
 public:
  Referee(State& state, tw_game_event* events)
      : state_(state), view_(state.view), now_(state.view.tick), events_(events) {}

  /// Returns the number of events.
  std::uint32_t play(const tw_tick& tick) {
    for (std::uint32_t index = 0; index < tick.presence_count; ++index) admit(tick.presence[index]);
    for_each_bit<PlayerSet>(view_.present & ~view_.alive, [&](int player) { spawn_if_due(player); });
    for_each_bit(view_.shielded, [&](int player) {
      if (now_ >= view_.statuses[player].spawn_tick + kShieldTicks) drop_shield(player);
    });
    for (std::uint32_t index = 0; index < tick.input_count; ++index) take(tick.inputs[index]);
    for_each_bit(view_.alive, [&](int player) { act(player); });
    for_each_bit(view_.flying, [&](int slot) { fly(slot); });
    for_each_bit(slain_, [&](int player) { bury(player); });
    for (std::size_t pickup = 0; pickup < kPickups.size(); ++pickup) offer(pickup);

    const int lead = std::max(view_.scores[0], view_.scores[1]);
    if (now_ == view_.end_tick || (view_.score_limit != 0 && lead >= view_.score_limit)) {
      view_.over_tick = now_;
    }
    return event_count_;
  }

 private:
  void admit(tw_presence presence) {
    const int player = presence.player;
    if (presence.player >= state_.player_count) return;
    if (presence.kind == TW_JOINED) {
      view_.present |= only(player);
      return;
    }
    view_.present &= static_cast<PlayerSet>(~only(player));
    // Leaving and coming back is no quicker way to heal than dying.
    if (view_.is_alive(player)) remove(player);
  }

  void spawn_if_due(int player) {
    Status& status = view_.statuses[player];
    if (now_ < status.spawn_tick) return;
    const auto& spawns = kSpawns[view_.team(player)];
    Body& body = view_.bodies[player];
    body.position = spawns[draw(state_.dice) % spawns.size()];
    for (auto& trail : state_.trails) trail[player] = body.position;
    status.spawn_tick = now_;
    view_.health[player] = kFullHealth;
    view_.alive |= only(player);
    view_.shielded |= only(player);
  }

  void remove(int player) {
    view_.alive &= static_cast<PlayerSet>(~only(player));
    drop_shield(player);
    view_.health[player] = 0;
    view_.bodies[player].velocity = Vec{};
    view_.statuses[player].spawn_tick = now_ + kRespawnTicks;
    view_.statuses[player].overdrive_end_tick = 0;
  }

  void drop_shield(int player) { view_.shielded &= static_cast<PlayerSet>(~only(player)); }

  /// Of several inputs in one tick the last steers, and no press is lost. Nobody moves twice.
  void take(const tw_input& input) {
    if (input.player >= state_.player_count || input.size != Controls::kBytes) return;
    Fighter& fighter = state_.fighters[input.player];
    Controls controls = Controls::read(input.bytes);
    if ((controls.buttons & kRail) != 0) fire_rail(input.player, controls, input.late_ticks);
    if (fighter.held_until_tick == now_ + kHoldTicks) controls.buttons |= fighter.held.buttons;
    fighter.held = controls;
    fighter.held_until_tick = now_ + kHoldTicks;
  }

  void act(int player) {
    Fighter& fighter = state_.fighters[player];
    Body& body = view_.bodies[player];
    if (now_ > fighter.held_until_tick) fighter.held = {.aim = body.aim};
    move(body, view_.statuses[player], fighter.held, now_);
    state_.trails[now_ % kRewindTicksMax][player] = body.position;
    neighbours_.add(player, *body.position);
    if (now_ >= fighter.blaster_ready_tick && (fighter.held.buttons & kBlaster) != 0) fire_blaster(player);
  }

  void fire_blaster(int player) {
    const std::size_t slot = state_.bolts_fired++ % view_.bolts.size();
    Bolt& bolt = view_.bolts[slot];
    bolt.origin = view_.bodies[player].position;
    bolt.velocity = polar(view_.bodies[player].aim, kBoltSpeed);
    bolt.born_tick = static_cast<std::uint8_t>(now_);
    bolt.owner = static_cast<std::uint8_t>(player);
    view_.flying |= std::uint64_t{1} << slot;
    state_.fighters[player].blaster_ready_tick = now_ + kBlasterCooldownTicks;
    ++state_.fighters[player].shots;
    drop_shield(player);
  }

  /// Tests the shot against the enemies where the shooter saw them. A late shot has already reached
  /// into the past by being rolled back, so that much less is left for it to rewind.
  void fire_rail(int player, Controls controls, int late_ticks) {
    Status& status = view_.statuses[player];
    if (!view_.is_alive(player) || now_ < status.rail_ready_tick) return;
    const int rewind = std::max(1, std::min<int>(controls.screen_lag_ticks, kRewindTicksMax - late_ticks));
    const auto& seen = state_.trails[(now_ - rewind) % kRewindTicksMax];

    const Vec from = *view_.bodies[player].position;
    const Vec direction = polar(controls.aim, kUnit);
    int reach = clear_distance(from, controls.aim, kRailRange);
    int victim = -1;
    for_each_bit(view_.living_enemies(player), [&](int enemy) {
      const Vec offset = *seen[enemy] - from;
      const int along = dot(offset, direction) / kUnit;
      if (along < 0 || along >= reach || std::abs(cross(offset, direction)) > kHitRadius * kUnit) return;
      reach = along;
      victim = enemy;
    });

    status.rail_ready_tick = now_ + kRailCooldownTicks;
    status.rail_end = from + polar(controls.aim, reach);
    ++state_.fighters[player].shots;
    drop_shield(player);
    const int discount = std::max(0, late_ticks - kLateGraceTicks) * kDamageLostPerLateTick;
    if (victim >= 0) hurt(victim, player, std::max(kRailDamageMin, kRailDamage - discount), Event::kRailKill);
  }

  void fly(int slot) {
    const Bolt& bolt = view_.bolts[slot];
    const Vec at = bolt.position(now_);
    bool spent = bolt.age(now_) >= kBoltLifeTicks || touches_wall(at);
    for_each_bit<PlayerSet>(neighbours_.near(at) & view_.living_enemies(bolt.owner), [&](int enemy) {
      Body& body = view_.bodies[enemy];
      if (spent || !is_within(*body.position - at, kHitRadius)) return;
      spent = true;
      if (!hurt(enemy, bolt.owner, kBoltDamage, Event::kBlasterKill)) return;
      const Vec knocked = *body.velocity + *bolt.velocity / kBoltKnockbackDivisor;
      body.velocity =
          Vec{std::clamp(knocked.x, -kDashSpeed, kDashSpeed), std::clamp(knocked.y, -kDashSpeed, kDashSpeed)};
    });
    view_.flying ^= std::uint64_t{spent} << slot;
  }

  /// Returns whether it did.
  bool hurt(int victim, int attacker, int damage, Event::Kind weapon) {
    if (((view_.shielded | slain_) & only(victim)) != 0) return false;
    if (now_ < view_.statuses[attacker].overdrive_end_tick) damage *= 2;
    damage = std::min<int>(damage, view_.health[victim]);
    view_.health[victim] = static_cast<std::uint8_t>(view_.health[victim] - damage);
    if (view_.health[victim] == 0) slain_ |= only(victim);
    ++state_.fighters[attacker].hits;
    state_.fighters[attacker].damage_dealt += damage;
    state_.fighters[victim].last_attacker = static_cast<std::uint8_t>(attacker);
    state_.fighters[victim].last_weapon = weapon;
    return true;
  }

  void bury(int victim) {
    const int killer = state_.fighters[victim].last_attacker;
    count(view_.statuses[killer].kills);
    count(view_.statuses[victim].deaths);
    count(view_.scores[view_.team(killer)]);
    remove(victim);
    announce(state_.fighters[victim].last_weapon, killer, victim);
  }

  /// The nearest player who can use it takes it.
  void offer(std::size_t pickup) {
    if (now_ < view_.pickup_ready_ticks[pickup]) return;
    const bool heals = pickup < kHealthPacks;
    int taker = -1;
    int nearest = kPickupRadius * kPickupRadius;
    for_each_bit<PlayerSet>(neighbours_.near(kPickups[pickup]) & view_.alive, [&](int player) {
      const Vec offset = *view_.bodies[player].position - kPickups[pickup];
      if (dot(offset, offset) >= nearest || (heals && view_.health[player] == kFullHealth)) return;
      nearest = dot(offset, offset);
      taker = player;
    });
    if (taker < 0) return;

    if (heals) {
      view_.health[taker] =
          static_cast<std::uint8_t>(std::min(kFullHealth, view_.health[taker] + kHealthPackGain));
    } else {
      view_.statuses[taker].overdrive_end_tick = now_ + kOverdriveTicks;
    }
    view_.pickup_ready_ticks[pickup] = now_ + (heals ? kHealthPackTicks : kOverdriveReturnTicks);
    count(state_.fighters[taker].pickups);
    announce(heals ? Event::kHealthTaken : Event::kOverdriveTaken, taker, static_cast<int>(pickup));
  }

  /// A match without limits may outlast a counter, which then stays at its top.
  static void count(std::uint16_t& counter) {
    if (counter != UINT16_MAX) ++counter;
  }

  void announce(Event::Kind kind, int player, int object) {
    const Event event{kind, static_cast<std::uint8_t>(player), static_cast<std::uint8_t>(object)};
    tw_game_event& out = events_[event_count_++];
    out = {.audience = {TW_SCOPE_EVERYONE, 0}, .size = sizeof event};
    std::memcpy(out.bytes, &event, sizeof event);
  }

  State& state_;
  View& view_;
  const std::uint32_t now_;
  tw_game_event* const events_;
  std::uint32_t event_count_ = 0;
  PlayerSet slain_ = 0;
  Neighbours neighbours_;
};

}  // namespace

std::uint32_t step(State& state, const tw_tick& tick, tw_game_event* events) {
  state.view.tick = tick.number;
  if (state.view.over_tick == 0) return Referee(state, events).play(tick);
  state.view.flying = 0;
  return 0;
}

void predict(View& view, const tw_input& input) {
  const std::uint32_t tick = view.tick + ++view.predicted_ticks;
  if (input.player >= kPlayersMax || input.size != Controls::kBytes) return;
  if (view.over_tick != 0 || !view.is_alive(input.player)) return;
  move(view.bodies[input.player], view.statuses[input.player], Controls::read(input.bytes), tick);
}

}  // namespace brawl
