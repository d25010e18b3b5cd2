#pragma once

#include <nlohmann/json.hpp>

#include "lab/check/findings.h"

namespace tw::check {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Counts, inputs, confirmed_ticks, results, provisional_states,
                                                deliveries, resumptions, commands, spectator_states,
                                                trailing_frames, inherited_inputs, window_losses)

}  // namespace tw::check
