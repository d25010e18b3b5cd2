#include "game/game.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "game/fence.h"
#include "game/frees.h"
#include "game/guard.h"

namespace tw {
namespace {

constexpr std::size_t kComplaintBytesMax = 256;

/// With room to spare, so that a game which emits too many is told how many.
constexpr std::size_t kEventsRoom = 8 * TW_EVENTS_PER_TICK_MAX;

/// All that a call may write to. The caller's own memory lies among that of other matches.
struct Workshop {
  Fenced state{TW_STATE_BYTES_MAX};
  Fenced marks{TW_STATE_BYTES_MAX / TW_BLOCK_BYTES};
  Fenced events{kEventsRoom * sizeof(tw_game_event)};
  Fenced view{TW_VIEW_BYTES_MAX};
  Fenced outcome{TW_OUTCOME_BYTES_MAX};
};

Workshop& own_workshop() {
  thread_local Workshop workshop;
  return workshop;
}

bool call_game(const char* name, ByteView state, const auto& call) {
  const CheckedFrees frees(state);
  return guarded(name, call);
}

bool blame_overrun(const char* name, const char* what) {
  guarded_call_failure() = fmt::format("{} wrote past the end of the {}", name, what);
  return false;
}

/// Makes `call` on a fenced copy of `own`, and copies that back. It is given the address.
bool on_copy(const char* name, const char* what, Fenced& room, ByteSpan own, const auto& call) {
  const ByteSpan copy = room.resize(own.size());
  std::ranges::copy(own, copy.begin());
  if (!call(copy.data())) return false;
  if (room.was_overrun()) return blame_overrun(name, what);
  std::ranges::copy(copy, own.begin());
  return true;
}

/// The same on a large state itself. The rest of its last block lies before the fence, and is kept zero.
bool within_fence(ByteSpan state, const auto& call) {
  const ByteSpan slack{state.data() + state.size(),
                       (TW_BLOCK_BYTES - state.size() % TW_BLOCK_BYTES) % TW_BLOCK_BYTES};
  const bool returned = call(state.data());
  if (std::ranges::count(slack, 0) == std::ssize(slack)) return returned;
  std::ranges::fill(slack, 0);
  return returned && blame_overrun("step", "state");
}

bool make_view(const char* name, const tw_game& table, ByteView state, ByteSpan view, const auto& write) {
  std::memset(view.data(), 0, view.size());
  const auto call = [&](std::uint8_t* out) { return call_game(name, state, [&] { write(out); }); };
  if (InPlace::is_wanted()) return call(view.data());
  return on_copy(name, "view", own_workshop().view, view.first(table.view_bytes), call);
}

tw_bytes plain(const Bytes& bytes) {
  return {bytes.data(), static_cast<std::uint32_t>(bytes.size())};
}

bool within_limit(std::uint32_t value, std::uint32_t most, const char* what) {
  if (value <= most) return true;
  guarded_call_failure() = fmt::format("{} {}, and the limit is {}", what, value, most);
  return false;
}

bool is_well_formed(const tw_game_event& event) {
  return within_limit(event.size, TW_EVENT_BYTES_MAX, "step gave an event the size") &&
         within_limit(event.audience.scope, TW_SCOPE_PLAYER, "step gave an event the scope");
}

}  // namespace

std::optional<std::string> Game::init(const GameSetup& setup, Bytes& state) const {
  std::vector<tw_player_setup> players;
  players.reserve(setup.players.size());
  for (const GameSetup::Player& player : setup.players) players.push_back({player.team, plain(player.blob)});
  const tw_setup given{setup.seed, plain(setup.blob), players.data(),
                       static_cast<std::uint32_t>(players.size())};
  state.assign(table_.state_bytes, 0);
  std::string_view complaint;
  const bool returned = on_copy("init", "state", own_workshop().state, state, [&](std::uint8_t* memory) {
    return call_game("init", {memory, state.size()}, [&] {
      // Measured in here, in case it points nowhere.
      if (const char* const text = table_.init(memory, &given)) {
        complaint = {text, strnlen(text, kComplaintBytesMax)};
      }
    });
  });
  if (!returned) return last_failure();
  return complaint.data() != nullptr ? std::optional<std::string>(complaint) : std::nullopt;
}

std::optional<std::string> Game::init(const GameSetup& setup, StateBytes& state) const {
  Bytes first;
  std::optional<std::string> complaint = init(setup, first);
  state = std::move(first);
  return complaint;
}

bool Game::step(ByteSpan state, const tw_tick& tick, std::vector<tw_game_event>& events,
                ByteSpan marks) const {
  return step(state, false, tick, events, marks);
}

bool Game::step(ByteSpan state, bool is_fenced, const tw_tick& tick, std::vector<tw_game_event>& events,
                ByteSpan marks) const {
  Workshop& workshop = own_workshop();
  auto* const emitted = reinterpret_cast<tw_game_event*>(workshop.events.bytes().data());
  std::uint32_t count = 0;
  events.clear();
  const auto call = [&](std::uint8_t* memory) {
    const ByteView given{memory, state.size()};
    if (!marks_writes())
      return call_game("step", given, [&] { count = table_.step(memory, &tick, emitted); });
    const auto mark = [&](std::uint8_t* written) {
      return call_game("step", given, [&] { count = table_.marking_step(memory, &tick, emitted, written); });
    };
    if (marks.empty()) return mark(workshop.marks.resize(block_count()).data());
    return on_copy("step", "marks", workshop.marks, marks, mark);
  };
  const bool returned = InPlace::is_wanted() ? call(state.data())
                        : is_fenced          ? within_fence(state, call)
                                             : on_copy("step", "state", workshop.state, state, call);
  const bool stepped =
      returned && within_limit(count, TW_EVENTS_PER_TICK_MAX, "step returned the event count");
  if (stepped && count == 0) return true;
  if (stepped) events.assign(emitted, emitted + count);
  // A field that a game leaves unset must not carry over from another match.
  std::fill_n(emitted, stepped ? count : kEventsRoom, tw_game_event{});
  return stepped && std::ranges::all_of(events, is_well_formed);
}

bool Game::view(ByteView state, tw_audience audience, ByteSpan view) const {
  return make_view("view", table_, state, view, [&](void* out) { table_.view(state.data(), audience, out); });
}

bool Game::public_view(ByteView state, ByteSpan view) const {
  return make_view("public_view", table_, state, view,
                   [&](void* out) { table_.public_view(state.data(), out); });
}

std::optional<bool> Game::is_over(ByteView state) const {
  bool over = false;
  if (!call_game("result", state, [&] { over = table_.result(state.data(), nullptr, nullptr) != 0; }))
    return std::nullopt;
  return over;
}

std::optional<std::string> Game::outcome(ByteView state) const {
  const ByteSpan room = own_workshop().outcome.bytes();
  std::ranges::fill(room, 0);
  char* const text = reinterpret_cast<char*>(room.data());
  std::uint32_t size = 0;
  if (!call_game("result", state, [&] { table_.result(state.data(), text, &size); }) ||
      !within_limit(size, TW_OUTCOME_BYTES_MAX, "result gave its outcome the size")) {
    return std::nullopt;
  }
  return std::string(text, size);
}

std::string Game::last_failure() {
  return guarded_call_failure();
}

}  // namespace tw
