#include "client/understanding.h"

#include "crypto/keys.h"

namespace tw::client {
namespace {

std::string objection_to(const MatchBuild& build, const char* game, std::uint32_t oldest,
                         std::uint32_t newest) {
  if (game != nullptr && !build.game.empty() && build.game != game)
    return "the match is of the game \"" + build.game + "\", and this client is for \"" + game + '"';
  if (oldest <= build.dialect && build.dialect <= newest) return "";
  const std::string understood = oldest == newest
                                     ? "dialect " + std::to_string(oldest)
                                     : "dialects " + std::to_string(oldest) + " to " + std::to_string(newest);
  const std::string which =
      build.game.empty() ? "" : " of " + build.game + " (version " + to_hex(build.version) + ")";
  const char* const cause = oldest > newest          ? "tw_client_understand takes the oldest first"
                            : build.dialect > newest ? "the client needs an update"
                                                     : "the match's build is too old for it";
  return "the match runs dialect " + std::to_string(build.dialect) + which +
         ", and this client understands " + understood + ": " + cause;
}

}  // namespace

bool Understanding::state(const char* game, std::uint32_t oldest, std::uint32_t newest) {
  if (!is_given_) objection_ = objection_to(build_, game, oldest, newest);
  return !refuses();
}

tw_build Understanding::build() const {
  tw_build plain{.dialect = build_.dialect};
  build_.game.copy(plain.game, sizeof plain.game - 1);
  if (!build_.game.empty()) to_hex(build_.version).copy(plain.version, sizeof plain.version - 1);
  return plain;
}

tw_closed Understanding::give_refusal() {
  is_given_ = true;
  return {.cause = TW_CLOSE_WRONG_BUILD, .message = objection_.c_str(), .outcome = ""};
}

}  // namespace tw::client
