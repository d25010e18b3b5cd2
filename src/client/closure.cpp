#include "client/closure.h"

namespace tw::client {
namespace {

const char* describe(tw_close_cause cause) {
  switch (cause) {
    case TW_CLOSE_SAVED:
      return "the match is over, and its result is saved";
    case TW_CLOSE_LEFT:
      return "the player left the match";
    case TW_CLOSE_REPLACED:
      return "the same player joined from another client";
    case TW_CLOSE_PRESUMED_LOST:
      return "the match lost most of its relays, and is presumed lost";
    case TW_CLOSE_NO_SUCH_MATCH:
      return "the mesh knows no such match";
    case TW_CLOSE_REVOKED:
      return "the ticket is revoked: the player was kicked or replaced, or has a newer one";
    case TW_CLOSE_NO_VIEW:
      return "the game has no view for this ticket's audience: give it a public_view, or ask for the view of "
             "a team or a player that the match has";
    case TW_CLOSE_DATAGRAMS_TOO_LARGE:
      return "the network path drops datagrams that are too large for it, even at the least size that this "
             "game's frames allow: check the MTU of the VPN or the router";
    case TW_CLOSE_WRONG_BUILD:
      return "this client does not understand the match's build of the game";
    case TW_CLOSE_UNREACHABLE:
      break;
  }
  return "no relay led to the match for two minutes: UDP is blocked, the relays are down, or the ticket is "
         "from another mesh";
}

}  // namespace

tw_close_cause cause_of(const down::Closed& ending) {
  if (ending.why == down::Closed::Why::kSaved) return TW_CLOSE_SAVED;
  return ending.why == down::Closed::Why::kPresumedLost ? TW_CLOSE_PRESUMED_LOST : TW_CLOSE_NO_SUCH_MATCH;
}

tw_closed closure(tw_close_cause cause, const down::Closed* ending, std::optional<Tick> shown) {
  if (cause != TW_CLOSE_SAVED) return {.cause = cause, .message = describe(cause), .outcome = ""};
  const char* const message =
      shown == ending->final_tick
          ? describe(cause)
          : "the match is over, and its result is saved, but its final state did not come";
  return {cause, message, static_cast<std::uint32_t>(ending->reason), ending->final_tick.value,
          ending->outcome.c_str()};
}

}  // namespace tw::client
