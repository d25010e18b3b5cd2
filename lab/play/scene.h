// Skyline Brawl as web/play draws it. Lengths are in metres, and angles in turns.
#pragma once

#include "api/json.h"
#include "games/skyline_brawl/brawl.h"
#include "tidewater/client.h"

namespace tw::lab {

/// The others come from `screen`, and the person from `predicted`.
api::Json scene_json(const tw_screen& screen, const brawl::View& predicted, const tw_match_info& info);

}  // namespace tw::lab
