#include "recording/replay.h"

#include <fmt/format.h>

#include "crypto/keys.h"
#include "match/fault_report.h"
#include "match/replica.h"

namespace tw::recording {
namespace {

using Kind = ReplayError::Kind;

Replica first_state(const Opening& opening, const Game& game) {
  if (opening.game != game.version()) {
    throw ReplayError(Kind::kWrongGame, fmt::format("it was played with version {} of its game, not {}",
                                                    to_hex(opening.game), to_hex(game.version())));
  }
  const std::size_t players = opening.setup.players.size();
  const auto is_allowed = [](const GameSetup::Player& player) {
    return player.team < TW_PLAYERS_MAX && player.blob.size() <= TW_PLAYER_SETUP_BYTES_MAX;
  };
  if (opening.tick_rate != game.table().tick_rate || players > game.table().players_max ||
      opening.setup.blob.size() > TW_MATCH_SETUP_BYTES_MAX ||
      !std::ranges::all_of(opening.setup.players, is_allowed)) {
    throw ReplayError(Kind::kDamaged, "it is damaged: its game could not have hosted the match it describes");
  }
  Bytes state;
  if (const std::optional<std::string> complaint = game.init(opening.setup, state))
    throw ReplayError(Kind::kDiffers,
                      fmt::format("tick 0 differs: the game refused its setup: {}", *complaint));
  return {Ledger(players, opening.tick_rate, opening.open_places), std::move(state)};
}

/// `stepped` is the last tick that the game stepped without failing.
[[noreturn]] void fail_between(Tick agreed, Tick stepped, const Replica& replica) {
  const Tick sealed = replica.ledger.sealed();
  if (stepped < sealed) {
    throw ReplayError(Kind::kDiffers, fmt::format("tick {} is the first that differs: {}", stepped.value + 1,
                                                  replica.state.take_failure().cause));
  }
  // The authority logs one hash for each record, and a record may seal several ticks.
  const std::string where =
      sealed - agreed == 1
          ? fmt::format("tick {} is the first that differs", sealed.value)
          : fmt::format("the first tick that differs is one of {} to {}", agreed.value + 1, sealed.value);
  throw ReplayError(Kind::kDiffers, where +
                                        ": the state does not have the hash that the authority logged; "
                                        "`tidewater game check` looks for nondeterminism");
}

void check_result(const MatchResult& result, const MatchResult& saved, const Replica& replica,
                  const Game& game) {
  const auto require = [](bool same, std::string_view what) {
    if (!same) throw ReplayError(Kind::kDiffers, fmt::format("every state matches, but {}", what));
  };
  // No seat may have had the states of a broken game's last ticks: those whose windows were still open.
  const std::int64_t unsealed = saved.final_tick - replica.ledger.sealed();
  const std::int64_t unsealed_max = game_broke(result.reason) ? window_ticks(game.table().tick_rate) + 1 : 0;
  require(result.final_tick == saved.final_tick && unsealed >= 0 && unsealed <= unsealed_max,
          fmt::format("the match ends at tick {}, and the saved result says {}",
                      replica.ledger.sealed().value, saved.final_tick.value));
  // If the game failed, the outcome is the relay's report of that.
  if (!game_broke(result.reason)) {
    require(replica.state.outcome() == saved.outcome, "the game's outcome is not the saved result's");
  }
  require(encode(result) == encode(saved), "the log does not add up to the saved result");
}

void catch_up(LastCalls& last, const Replica& replica) {
  while (last.ledger.sealed() < replica.ledger.sealed()) last.ledger.seal_next({});
}

void take_state(LastCalls& last, const Replica& replica) {
  const ByteView state = replica.state.state().value_or(ByteView{});
  last.state.assign(state.begin(), state.end());
}

/// `replica` has yet to read that record, and will say if it is malformed.
void read_ahead(LastCalls& last, ByteView payload, const Replica& replica) {
  catch_up(last, replica);
  if (read_record(last.ledger, payload) && last.ledger.cut_short()) take_state(last, replica);
}

}  // namespace

Replayed replay(FileReader& file, const Game& game) {
  Replica replica = first_state(file.opening(), game);
  Replayed replayed;
  replayed.last_calls.ledger = replica.ledger;
  replayed.last_calls.ledger.ignore_withdrawals();
  Tick stepped;
  const std::function<void()> count_step = [&] { ++stepped; };
  while (const std::optional<ByteView> payload = file.next()) {
    if (!replica.ledger.outcome()) ++replayed.length;
    if (payload->empty()) continue;
    if (!replica.ledger.outcome()) read_ahead(replayed.last_calls, *payload, replica);
    const Tick agreed = replica.ledger.sealed();
    const std::optional<std::int64_t> steps = replica.replay(game, *payload, count_step);
    if (!steps) {
      throw ReplayError(Kind::kDamaged,
                        fmt::format("it is damaged: the record after tick {} is malformed", agreed.value));
    }
    if (!replica.fit) fail_between(agreed, stepped, replica);
    replayed.hashes += *steps > 0 ? 1 : 0;
  }
  if (!replica.ledger.outcome())
    throw ReplayError(Kind::kDamaged, "it is damaged: its log stops before the match's end");
  replayed.result = result_of(file.match(), file.opening().spec(), game, replica.ledger);
  // Results of 0.6.0 count none.
  if (file.saved_result().refusals.count == 0) replayed.result.refusals = {};
  check_result(replayed.result, file.saved_result(), replica, game);
  // Then the authority had stepped no late input that the end withdrew.
  if (replica.ledger.cut_short() &&
      failed_step_of(replayed.result.outcome) == replica.ledger.sealed().value + 1) {
    catch_up(replayed.last_calls, replica);
    take_state(replayed.last_calls, replica);
  }
  return replayed;
}

}  // namespace tw::recording
