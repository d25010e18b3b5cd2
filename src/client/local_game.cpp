#include "client/local_game.h"

#include <cfenv>

#include "protocol/delta.h"
#include "state/state_hash.h"

namespace tw::client {
namespace {

/// Relays call a game in the default mode, and engines often flush denormals.
class DefaultFloats {
 public:
  DefaultFloats() {
    std::fegetenv(&callers_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultFloats() { std::fesetenv(&callers_); }
  DefaultFloats(const DefaultFloats&) = delete;
  DefaultFloats& operator=(const DefaultFloats&) = delete;

 private:
  std::fenv_t callers_{};
};

}  // namespace

std::variant<LocalGame, std::string> LocalGame::of(const tw_game* table, const Ticket& ticket) {
  if (!can_hash_states()) return "this client library was built without xxHash";
  if (table == nullptr) return "game is NULL";
  if (table->struct_bytes <= offsetof(tw_game, shares_world) || table->shares_world == 0)
    return "the game does not set shares_world";
  if (table->step == nullptr && table->marking_step == nullptr) return "the game's step is NULL";
  if (table->init == nullptr) return "the game's init is NULL";
  if (table->view == nullptr) return "the game's view is NULL";
  if (table->state_bytes == 0 || table->state_bytes > TW_STATE_BYTES_MAX)
    return "the game's state_bytes must be from 1 to " + std::to_string(TW_STATE_BYTES_MAX);
  const auto differs = [](const std::string& field, std::uint32_t own, std::uint32_t matchs) {
    return "the game's " + field + " is " + std::to_string(own) + ", and the match's is " +
           std::to_string(matchs);
  };
  if (dialect_of(*table) != ticket.build.dialect)
    return differs("dialect", dialect_of(*table), ticket.build.dialect);
  if (table->tick_rate != ticket.tick_rate) return differs("tick_rate", table->tick_rate, ticket.tick_rate);
  if (table->view_bytes != ticket.view_bytes)
    return differs("view_bytes", table->view_bytes, ticket.view_bytes);
  return LocalGame(*table);
}

bool LocalGame::init(const GameSetup& setup, ByteSpan state) const {
  const auto plain = [](const Bytes& blob) {
    return tw_bytes{blob.empty() ? bytes_of("").data() : blob.data(),
                    static_cast<std::uint32_t>(blob.size())};
  };
  std::vector<tw_player_setup> players(setup.players.size());
  for (std::size_t index = 0; index < players.size(); ++index)
    players[index] = {setup.players[index].team, plain(setup.players[index].blob)};
  const tw_setup given{setup.seed, plain(setup.blob), players.data(),
                       static_cast<std::uint32_t>(players.size())};
  const DefaultFloats mode;
  return table_.init(state.data(), &given) == nullptr;
}

bool LocalGame::step_at(void* state, const tw_tick& tick, std::vector<tw_game_event>& events,
                        ByteSpan marks) const {
  const DefaultFloats mode;
  events.assign(TW_EVENTS_PER_TICK_MAX, {});
  const std::uint32_t count = marks_writes() ? table_.marking_step(state, &tick, events.data(), marks.data())
                                             : table_.step(state, &tick, events.data());
  return count <= TW_EVENTS_PER_TICK_MAX;
}

void LocalGame::view(ByteView state, Bytes& view) const {
  const DefaultFloats mode;
  view.assign(padded_view_bytes(table_.view_bytes), 0);
  table_.view(state.data(), {TW_SCOPE_EVERYONE, 0}, view.data());
}

}  // namespace tw::client
