#include "control/endings/endings.h"

#include "control/context.h"

namespace tw {

std::uint64_t chain_after(std::uint64_t chain, ByteView ending) {
  const Secret hash = derive({}, "ending", chain, ending);
  std::memcpy(&chain, hash.data(), sizeof chain);
  return chain;
}

std::optional<MatchEnding> ending_of(ByteView packed_result) {
  std::optional<MatchResult> result = control::unpack_result(packed_result);
  if (!result) return std::nullopt;
  return MatchEnding{result->match,
                     false,
                     result->reason,
                     result->final_tick,
                     std::move(result->reference),
                     std::move(result->game_name)};
}

MatchDate end_date_of(ByteView packed_result) {
  const std::optional<MatchResult> result = control::unpack_result(packed_result);
  return result ? result->ended : MatchDate{};
}

bool lacks_agreed_date(ByteView packed_result) {
  const std::optional<MatchResult> result = control::unpack_result(packed_result);
  return result && !result->ended.agreed;
}

}  // namespace tw
