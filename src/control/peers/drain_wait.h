#pragma once

#include "control/requests.h"

namespace tw {

/// What holds a relay's drain up, in words that follow "it waits for". Empty if nothing does.
std::string drain_waits_for(const reply::Status& status);

}  // namespace tw
