#pragma once

#include <thread>

#include "game_host/build.h"
#include "game_host/process_host.h"
#include "match/first_state.h"
#include "match/hosted_states.h"

namespace tw {

/// Makes each kind of call as a relay would, and returns the first failure, or "".
inline std::string first_failure(const Game& game, std::uint32_t tick = 1, std::string_view setup = "") {
  thread_local ProcessHost host;
  const HostedGame hosted(game, host);
  FirstState first(hosted, {.blob = {setup.begin(), setup.end()}, .players = {{}}});
  while (!first.poll()) std::this_thread::sleep_for(100us);
  if (first.refusal) return first.refusal->why;
  HostedStates states(first.state);
  states.run_in(hosted);
  states.plan({.number = tick});
  if (states.step() && states.view(1, 0) && states.is_over(1).has_value() && states.outcome(1)) return "";
  return states.failure()->kind == HostedStates::Failure::Kind::kFault ? states.failure()->cause
                                                                       : "nobody is blamed";
}

}  // namespace tw
