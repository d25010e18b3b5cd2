#include "match/replica.h"

#include "crypto/keys.h"

namespace tw {
namespace {

OrderHistory history_of(const MatchSpec& spec, const Ledger& ledger) {
  const OrderBook& book = ledger.orders();
  const auto last = std::span(book.receipts).last(std::min(book.receipts.size(), OrderHistory::kReceiptsMax));
  OrderHistory history{static_cast<std::uint32_t>(book.receipts.size()), {last.begin(), last.end()}};
  history.earlier.assign(book.receipts.begin(), book.receipts.end() - std::ssize(last));
  for (std::size_t player = 0; player < ledger.players().size(); ++player)
    history.kicked |= ledger.players()[player].pass.kicked ? 1U << player : 0;
  std::vector<std::string> names = spec.player_names;
  for (const OrderBook::Replacement& change : book.replacements) {
    history.former_players.push_back(
        {change.player, change.tick, std::exchange(names[change.player], change.newcomer), change.figures});
  }
  return history;
}

}  // namespace

std::optional<std::int64_t> Replica::replay(const Game& game, ByteView payload,
                                            const std::function<void()>& stepped) {
  Reader reader(payload);
  const auto summary = reader.read<Summary>();
  const std::int64_t steps = summary.sealed - ledger.sealed();
  if (!ledger.read(reader) || steps < 0 || summary.head - ledger.sealed() > Ledger::kOpenTicksMax) {
    return std::nullopt;
  }
  ledger.reach(summary.head);

  std::vector<tw_game_event> emitted;
  entry::Passed passed;
  while (ledger.sealed() < summary.sealed) {
    fit = fit && game.step(state, ledger.tick(ledger.sealed() + 1), emitted, hash.marks(game));
    if (!fit) emitted.clear();
    ledger.seal_next(emitted);
    if (stepped && fit) stepped();
    if (fit && ledger.sealed() < summary.sealed) passed.add(hash.of(game, state));
  }
  if (steps > 0)
    fit = fit && ledger.passed().value_or(passed).hash == passed.hash &&
          hash.of(game, state) == summary.state_hash;
  return steps;
}

std::uint64_t hash_of_outcome(const std::string& outcome) {
  const Secret hash = keyed_hash({}, bytes_of(outcome));
  std::uint64_t start = 0;
  std::memcpy(&start, hash.data(), sizeof start);
  return start;
}

MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger) {
  MatchResult result{.match = match,
                     .reference = spec.reference,
                     .game_name = game.table().name,
                     .game = spec.game,
                     .seed = spec.setup.seed,
                     .reason = ledger.ending()->reason,
                     .final_tick = ledger.ending()->final_tick,
                     .outcome = *ledger.outcome(),
                     .orders = history_of(spec, ledger),
                     .diverged = ledger.diverged(),
                     .settlement = ledger.settlement(),
                     .checked = ledger.is_cleared()};
  for (std::size_t player = 0; player < ledger.players().size(); ++player) {
    result.players.push_back({ledger.orders().name_of(static_cast<PlayerIndex>(player), spec),
                              spec.setup.players[player].team, ledger.players()[player].figures});
  }
  return result;
}

}  // namespace tw
