// What may be said of a match that has lost its majority.
#pragma once

#include "tests/stories/stage.h"

namespace tw::sim {

/// No relay denies it, calls it live or gives it a result.
inline void expect_only_true_answers_of_lost(Stage& stage, const MatchId& match) {
  for (const auto& machine : stage.machines) {
    for (const Request& request : {Request(request::LookUp{match}), Request(request::ReadResult{match})}) {
      const Reply reply = stage.ask(machine->node(), request);
      EXPECT_TRUE(std::holds_alternative<reply::Unavailable>(reply) ||
                  std::holds_alternative<reply::PresumedLost>(reply))
          << machine->relay().name << " gave reply " << reply.index() << " to request " << request.index();
    }
  }
}

}  // namespace tw::sim
