#pragma once

#include "lab/fleet/gray.h"

namespace tw::lab::fleet {

/// Every change of authority in the timed part, by its cause and by the soundness of both ends. `needless`
/// counts those between two sound machines that took no match home, and `restless` the matches that moved
/// more than twice for one fault or gray spell.
api::Json moves_json(const Circumstances& around, const Course& course, const Grayness& gray);

}  // namespace tw::lab::fleet
