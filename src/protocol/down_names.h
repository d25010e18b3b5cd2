// The names of what a relay sends, for headers that need no more. So an edit of protocol/down.h rebuilds
// little.
#pragma once

#include <array>
#include <variant>

#include "protocol/link.h"
#include "protocol/pieces.h"
#include "protocol/world.h"

namespace tw::down {

struct Challenge;
struct Closed;
struct Echo;
struct EventRun;
struct Events;
struct Filler;
struct Frame;
struct FrameBody;
struct Hold;
struct Programme;
struct Reckoning;
struct Route;
struct Scene;
struct Standing;

inline constexpr std::uint8_t kStrideMax = 7;

/// Enough zeros to pad any datagram.
inline constexpr std::array<std::uint8_t, kDatagramBytesMax> kPadding{};

/// One that is too large for a datagram is sent as Pieces.
using Message = std::variant<Frame, Standing, Route, Echo, Challenge, Closed, Piece, Programme, Scene, Filler,
                             Hold, Reckoning, Events, WorldPart, EventRun>;

}  // namespace tw::down
