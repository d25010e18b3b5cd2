#include "game/game.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "game/guard.h"

namespace tw {
namespace {

constexpr std::size_t kComplaintBytesMax = 256;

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
  const bool returned = guarded("init", [&] {
    // Measured in here, in case it points nowhere.
    if (const char* const text = table_.init(state.data(), &given)) {
      complaint = {text, strnlen(text, kComplaintBytesMax)};
    }
  });
  if (!returned) return last_failure();
  return complaint.data() != nullptr ? std::optional<std::string>(complaint) : std::nullopt;
}

bool Game::step(ByteSpan state, const tw_tick& tick, std::vector<tw_game_event>& events,
                ByteSpan marks) const {
  // Outside the stack, and with room to spare, so that a game which emits too many does no harm.
  thread_local std::array<tw_game_event, 8 * TW_EVENTS_PER_TICK_MAX> emitted;
  std::uint32_t count = 0;
  events.clear();
  const auto call = [&] {
    thread_local std::array<std::uint8_t, TW_STATE_BYTES_MAX / TW_BLOCK_BYTES> unread;
    count = marks_writes() ? table_.marking_step(state.data(), &tick, emitted.data(),
                                                 marks.empty() ? unread.data() : marks.data())
                           : table_.step(state.data(), &tick, emitted.data());
  };
  const bool stepped =
      guarded("step", call) && within_limit(count, TW_EVENTS_PER_TICK_MAX, "step returned the event count");
  if (stepped && count == 0) return true;
  if (stepped) events.assign(emitted.begin(), emitted.begin() + count);
  // A field that a game leaves unset must not carry over from another match.
  std::fill_n(emitted.begin(), stepped ? count : emitted.size(), tw_game_event{});
  return stepped && std::ranges::all_of(events, is_well_formed);
}

bool Game::view(ByteView state, tw_audience audience, ByteSpan view) const {
  std::memset(view.data(), 0, view.size());
  return guarded("view", [&] { table_.view(state.data(), audience, view.data()); });
}

bool Game::public_view(ByteView state, ByteSpan view) const {
  std::memset(view.data(), 0, view.size());
  return guarded("public_view", [&] { table_.public_view(state.data(), view.data()); });
}

std::optional<bool> Game::is_over(ByteView state) const {
  bool over = false;
  if (!guarded("result", [&] { over = table_.result(state.data(), nullptr, nullptr) != 0; }))
    return std::nullopt;
  return over;
}

std::optional<std::string> Game::outcome(ByteView state) const {
  std::string text(TW_OUTCOME_BYTES_MAX, '\0');
  std::uint32_t size = 0;
  if (!guarded("result", [&] { table_.result(state.data(), text.data(), &size); }) ||
      !within_limit(size, TW_OUTCOME_BYTES_MAX, "result gave its outcome the size")) {
    return std::nullopt;
  }
  text.resize(size);
  return text;
}

std::string Game::last_failure() {
  return guarded_call_failure();
}

}  // namespace tw
