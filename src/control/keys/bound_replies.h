// The reply to a creation whose key is bound, under whatever mesh file is in force by then.
#pragma once

#include "control/context.h"

namespace tw::control {

/// Whether a seat of its birth, or all trace of its game's name, has left the mesh.
[[nodiscard]] bool needs_look_up(const Binding& binding, const MeshView& view, const Context& context);

/// `found` is the reply to that look-up, or null if it needs none.
Reply reply_for(const Binding& binding, const request::Create& request, const Reply* found,
                const MeshView& view, const Context& context);

}  // namespace tw::control
