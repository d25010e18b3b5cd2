// What the commands about matches have in common.
#pragma once

#include <functional>

#include "cli/target.h"

namespace tw::cli {

/// Throws if it is not one.
MatchId match_id(const std::string& text);

/// Makes calls over one connection, and finds another only when that fails.
class Caller {
 public:
  /// With `wait`, a call is repeated while its match has not finished, and through an outage.
  /// Throws if no relay answers, with `wait` only once an outage has lasted.
  Caller(Target target, bool wait);

  api::Answer call(const std::function<api::Answer(api::Client&)>& attempt);

 private:
  [[nodiscard]] bool may_pass(const api::Answer& answer) const;
  void reconnect();

  Target target_;
  bool wait_;
  api::Client client_;
  bool token_may_have_worked_ = false;
};

}  // namespace tw::cli
