// How a player moves. The rules and the client's prediction both run this.
#pragma once

#include "games/skyline_brawl/brawl.h"

namespace brawl {

inline constexpr int kBodyReach = 100;
inline constexpr int kRunSpeed = 34;  // 8 m/s
inline constexpr int kDashSpeed = 120;
inline constexpr int kDashCooldownTicks = 2 * kTickRate;

/// The velocity that each position of the stick asks for. A corner is no faster than an edge.
inline constexpr std::array<Velocity, 256> kStickVelocities = [] {
  std::array<Velocity, 256> velocities{};
  for (int stick = 0; stick < 256; ++stick) {
    const Vec lean{((stick & 15) ^ 8) - 8, ((stick >> 4) ^ 8) - 8};
    int sixteenths = 16 * Controls::kStickMax;
    while (!is_within(lean * 16, sixteenths)) ++sixteenths;
    velocities[stick] = lean * (16 * kRunSpeed) / sixteenths;
  }
  return velocities;
}();

/// Inertia: closes an eighth of the gap, rounded up so that it does close.
constexpr int ease(int speed, int wanted) {
  const int gap = wanted - speed;
  return speed + ((gap + (gap > 0 ? 7 : 0)) >> 3);
}

/// Where a body rests against the wall that stops its move from `at`, along one axis.
constexpr int flush_with_wall(int at, int speed) {
  return speed > 0 ? ((at + kBodyReach) | (kMetre - 1)) - kBodyReach
                   : ((at - kBodyReach) & -kMetre) + kBodyReach;
}

/// Takes the axes in turn, so a body slides along a wall.
constexpr void slide(Vec& at, Vec& velocity) {
  if (touches_wall({at.x + velocity.x, at.y}, kBodyReach)) {
    at.x = flush_with_wall(at.x, velocity.x);
    velocity.x = 0;
  }
  at.x += velocity.x;
  if (touches_wall({at.x, at.y + velocity.y}, kBodyReach)) {
    at.y = flush_with_wall(at.y, velocity.y);
    velocity.y = 0;
  }
  at.y += velocity.y;
}

constexpr void move(Body& body, Status& status, Controls controls, std::uint32_t tick) {
  const Vec wanted = *kStickVelocities[controls.stick];
  Vec velocity{ease(body.velocity.x, wanted.x), ease(body.velocity.y, wanted.y)};
  if ((controls.buttons & kDash) != 0 && tick >= status.dash_ready_tick) {
    velocity = controls.stick != 0 ? wanted * kDashSpeed / kRunSpeed : polar(controls.aim, kDashSpeed);
    status.dash_ready_tick = tick + kDashCooldownTicks;
  }
  Vec at = *body.position;
  slide(at, velocity);
  body.position = at;
  body.velocity = velocity;
  body.aim = controls.aim;
}

}  // namespace brawl
