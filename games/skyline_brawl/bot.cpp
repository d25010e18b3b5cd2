// A bot makes a plan a few times a second, and in between only steers and aims.
#include "games/skyline_brawl/motion.h"
#include "games/skyline_brawl/state.h"

namespace brawl {
namespace {

constexpr Vec kMiddle = Vec{kColumns, kRows} * (kMetre / 2);
constexpr int kPlanTicksMin = 15;
constexpr int kDuelRange = 12 * kMetre;
constexpr int kErrandRange = 10 * kMetre;
constexpr int kLookAhead = 2 * kMetre;
constexpr int kTurnPerTickMax = 2400;  // 13 degrees
constexpr int kTremor = 700;

struct Mind {
  std::uint64_t dice;
  Angle aim;
  Angle veer;  ///< From the bearing of the goal: nothing to charge it, a quarter turn to circle it.
  std::uint8_t plan_ticks;
  std::int8_t target;  ///< A player, or -1.
  std::int8_t errand;  ///< A pickup, or -1.
  bool sees_target;
};
static_assert(sizeof(Mind) <= TW_BOT_MEMORY_BYTES);

class Bot {
 public:
  explicit Bot(const tw_bot_turn& turn)
      : turn_(turn),
        view_(*static_cast<const View*>(turn.view)),
        mind_(*static_cast<Mind*>(turn.memory)),
        at_(*view_.bodies[turn.player].position) {}

  Controls play() {
    if (mind_.dice == 0) mind_.dice = turn_.seed;
    Controls controls;
    if (mind_.plan_ticks == 0) {
      plan();
      if (mind_.sees_target && roll(6) == 0) controls.buttons |= kDash;
    }
    --mind_.plan_ticks;
    controls.push(polar(static_cast<Angle>(angle_of(goal() - at_) + mind_.veer), Controls::kStickMax));

    const bool rail_ready =
        mind_.sees_target && turn_.input_tick >= view_.statuses[turn_.player].rail_ready_tick;
    const bool on_target = turn_toward(rail_ready ? target_position() : target_ahead());
    controls.aim = mind_.aim;
    controls.buttons |= kBlaster;
    if (rail_ready && on_target) {
      controls.buttons |= kRail;
      const std::uint32_t lag = std::max(turn_.input_tick, turn_.screen_tick) - turn_.screen_tick;
      controls.screen_lag_ticks =
          std::min<std::uint32_t>(lag, Controls::kScreenLagMax) & Controls::kScreenLagMax;
    }
    return controls;
  }

 private:
  int roll(int sides) { return static_cast<int>(std::uint64_t{draw(mind_.dice)} * sides >> 32); }

  [[nodiscard]] Vec target_position() const {
    return mind_.target < 0 ? kMiddle : *view_.bodies[mind_.target].position;
  }

  /// About where a bolt would meet it.
  [[nodiscard]] Vec target_ahead() const {
    if (mind_.target < 0) return kMiddle;
    const Vec offset = target_position() - at_;
    const int flight_ticks = std::max(std::abs(offset.x), std::abs(offset.y)) / kBoltSpeed;
    return target_position() + *view_.bodies[mind_.target].velocity * flight_ticks;
  }

  [[nodiscard]] Vec goal() const { return mind_.errand < 0 ? target_position() : kPickups[mind_.errand]; }

  /// Returns whether it got there.
  bool turn_toward(Vec point) {
    const int gap = static_cast<std::int16_t>(angle_of(point - at_) - mind_.aim);
    const int turn = std::clamp(gap / 2, -kTurnPerTickMax, kTurnPerTickMax);
    mind_.aim = static_cast<Angle>(mind_.aim + turn + roll(kTremor) - kTremor / 2);
    return std::abs(gap) < kTremor;
  }

  void plan() {
    mind_.plan_ticks = static_cast<std::uint8_t>(kPlanTicksMin + roll(2 * kPlanTicksMin));
    choose_target();
    choose_errand();
    const int side = roll(2) == 0 ? -1 : 1;
    const bool duelling = mind_.sees_target && is_within(target_position() - at_, kDuelRange);
    int veer = 0;
    if (mind_.errand < 0) veer = side * (duelling ? kQuarterTurn : roll(kQuarterTurn / 2));
    const Angle bearing = angle_of(goal() - at_);
    for (int tried = 0; tried < 8 && is_blocked(static_cast<Angle>(bearing + veer)); ++tried) {
      veer += side * kQuarterTurn / 2;
    }
    mind_.veer = static_cast<Angle>(veer);
  }

  [[nodiscard]] bool is_blocked(Angle heading) const {
    const Vec ahead = polar(heading, kLookAhead);
    return touches_wall(at_ + ahead / 2, kBodyReach) || touches_wall(at_ + ahead, kBodyReach);
  }

  void choose_target() {
    mind_.target = -1;
    int nearest = INT32_MAX;
    for_each_bit(view_.living_enemies(turn_.player), [&](int enemy) {
      const Vec offset = *view_.bodies[enemy].position - at_;
      if (dot(offset, offset) >= nearest) return;
      nearest = dot(offset, offset);
      mind_.target = static_cast<std::int8_t>(enemy);
    });
    const Vec offset = target_position() - at_;
    mind_.sees_target =
        mind_.target >= 0 && is_within(offset, clear_distance(at_, angle_of(offset), kRailRange));
  }

  void choose_errand() {
    mind_.errand = -1;
    const bool hurt = view_.health[turn_.player] <= kFullHealth / 2;
    for (std::size_t pickup = hurt ? 0 : kHealthPacks; pickup < kPickups.size(); ++pickup) {
      if (view_.tick >= view_.pickup_ready_ticks[pickup] && is_within(kPickups[pickup] - at_, kErrandRange)) {
        mind_.errand = static_cast<std::int8_t>(pickup);
        return;
      }
    }
  }

  const tw_bot_turn& turn_;
  const View& view_;
  Mind& mind_;
  const Vec at_;
};

}  // namespace

std::uint32_t play_bot(const tw_bot_turn& turn, std::uint8_t* input) {
  return turn.player < kPlayersMax ? Bot(turn).play().write(input) : 0;
}

}  // namespace brawl
