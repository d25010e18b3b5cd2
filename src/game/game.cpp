#include "game/game.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "game/fence.h"
#include "game/guard.h"

namespace tw {
namespace {

constexpr std::size_t kComplaintBytesMax = 256;

/// With room to spare, so that a game which emits too many is told how many.
constexpr std::size_t kEventsRoom = 8 * TW_EVENTS_PER_TICK_MAX;

/// All that a call may write to. The caller's own memory lies among that of other matches.
struct Workshop {
  Fenced state{TW_STATE_BYTES_MAX};
  HiddenVector<std::uint8_t> setup;
  Fenced tick{sizeof(tw_tick), Fenced::Use::kScratch};
  Fenced marks{TW_STATE_BYTES_MAX / TW_BLOCK_BYTES, Fenced::Use::kScratch};
  Fenced events{kEventsRoom * sizeof(tw_game_event), Fenced::Use::kScratch};
  Fenced view{TW_VIEW_BYTES_MAX, Fenced::Use::kScratch};
  Fenced outcome{TW_OUTCOME_BYTES_MAX};
};

Workshop& own_workshop() {
  thread_local Workshop workshop;
  return workshop;
}

bool blame_overrun(const char* name, const char* what) {
  guarded_call_failure() = fmt::format("{} wrote past the end of the {}", name, what);
  return false;
}

/// Makes `call` on a fenced copy of `own`, and copies that back. It is given the address.
bool on_copy(const char* name, const char* what, Fenced& room, ByteSpan own, const auto& call) {
  const ByteSpan copy = room.resize(own.size());
  copy_bytes(own, copy.data());
  if (!call(copy.data())) return false;
  if (room.was_overrun()) return blame_overrun(name, what);
  copy_bytes(copy, own.data());
  return true;
}

/// The same on a state itself, which has kSpareStateBytes after it. They are left as they were.
bool before_canary(ByteSpan state, const auto& call) {
  using Spare = std::array<std::uint64_t, 2>;
  constexpr Spare kPattern{0xc5c5'c5c5'c5c5'c5c5, 0xc5c5'c5c5'c5c5'c5c5};
  std::uint8_t* const end = state.data() + state.size();
  Spare kept;
  std::memcpy(&kept, end, sizeof kept);
  std::memcpy(end, &kPattern, sizeof kPattern);
  const bool returned = call(state.data());
  const bool overran = std::memcmp(end, &kPattern, sizeof kPattern) != 0;
  std::memcpy(end, &kept, sizeof kept);
  return returned && (!overran || blame_overrun("step", "state"));
}

bool write_view(const tw_game& table, ByteView state, std::optional<tw_audience> audience, ByteSpan view) {
  std::memset(view.data(), 0, view.size());
  return audience ? guarded("view", [&] { table.view(state.data(), *audience, view.data()); })
                  : guarded("public_view", [&] { table.public_view(state.data(), view.data()); });
}

bool copy_view(const Game& game, ByteView state, std::optional<tw_audience> audience, ByteSpan view) {
  if (InPlace::is_wanted()) return write_view(game.table(), state, audience, view);
  const std::optional<ByteView> made = game.view(state, audience);
  std::fill(copy_bytes(made.value_or(ByteView{}), view.data()), std::to_address(view.end()), 0);
  return made.has_value();
}

/// Good until the next call.
const tw_setup& plain(const GameSetup& setup) {
  struct Head {
    tw_setup whole;
    std::array<tw_player_setup, TW_PLAYERS_MAX> players;
  };
  std::size_t bytes = sizeof(Head) + setup.blob.size();
  for (const GameSetup::Player& player : setup.players) bytes += player.blob.size();
  HiddenVector<std::uint8_t>& room = own_workshop().setup;
  room.resize(bytes);
  std::uint8_t* end = room.data() + sizeof(Head);
  const auto add = [&](const Bytes& blob) {
    return tw_bytes{std::exchange(end, copy_bytes(blob, end)), static_cast<std::uint32_t>(blob.size())};
  };
  Head& head = *new (room.data()) Head;
  head.whole = {setup.seed, add(setup.blob), head.players.data(), 0};
  for (const GameSetup::Player& player : setup.players)
    head.players.at(head.whole.player_count++) = {player.team, add(player.blob)};
  return head.whole;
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
  const tw_setup& given = plain(setup);
  state.assign(table_.state_bytes, 0);
  std::string_view complaint;
  const bool returned = on_copy("init", "state", own_workshop().state, state, [&](std::uint8_t* memory) {
    return guarded("init", [&] {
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

bool Game::step(ByteSpan state, bool has_spare, const tw_tick& tick, std::vector<tw_game_event>& events,
                ByteSpan marks) const {
  Workshop& workshop = own_workshop();
  auto* const emitted = reinterpret_cast<tw_game_event*>(workshop.events.bytes().data());
  const tw_tick* const shown = new (workshop.tick.bytes().data()) tw_tick(tick);
  std::uint32_t count = 0;
  events.clear();
  // A field that a game leaves unset must not carry over from another match.
  std::memset(emitted, 0, TW_EVENTS_PER_TICK_MAX * sizeof *emitted);
  const auto call = [&](std::uint8_t* memory) {
    if (!marks_writes()) return guarded("step", [&] { count = table_.step(memory, shown, emitted); });
    const auto mark = [&](std::uint8_t* written) {
      return guarded("step", [&] { count = table_.marking_step(memory, shown, emitted, written); });
    };
    if (marks.empty()) return mark(workshop.marks.resize(block_count()).data());
    return on_copy("step", "marks", workshop.marks, marks, mark);
  };
  const bool stays = has_spare && (is_hidden_state(state.size()) || !is_every_state_fenced());
  const bool returned = InPlace::is_wanted() ? call(state.data())
                        : stays              ? before_canary(state, call)
                                             : on_copy("step", "state", workshop.state, state, call);
  const bool stepped =
      returned && within_limit(count, TW_EVENTS_PER_TICK_MAX, "step returned the event count");
  if (stepped) events.assign(emitted, emitted + count);
  return stepped && std::ranges::all_of(events, is_well_formed);
}

bool Game::view(ByteView state, tw_audience audience, ByteSpan view) const {
  return copy_view(*this, state, audience, view);
}

bool Game::public_view(ByteView state, ByteSpan view) const {
  return copy_view(*this, state, std::nullopt, view);
}

std::optional<ByteView> Game::view(ByteView state, std::optional<tw_audience> audience) const {
  Fenced& room = own_workshop().view;
  const ByteSpan view = room.resize(table_.view_bytes);
  const bool made = write_view(table_, state, audience, view) &&
                    (!room.was_overrun() || blame_overrun(audience ? "view" : "public_view", "view"));
  return made ? std::optional<ByteView>(view) : std::nullopt;
}

std::optional<bool> Game::is_over(ByteView state) const {
  bool over = false;
  if (!guarded("result", [&] { over = table_.result(state.data(), nullptr, nullptr) != 0; }))
    return std::nullopt;
  return over;
}

std::optional<std::string> Game::outcome(ByteView state) const {
  const ByteSpan room = own_workshop().outcome.bytes();
  std::ranges::fill(room, 0);
  char* const text = reinterpret_cast<char*>(room.data());
  std::uint32_t size = 0;
  if (!guarded("result", [&] { table_.result(state.data(), text, &size); }) ||
      !within_limit(size, TW_OUTCOME_BYTES_MAX, "result gave its outcome the size")) {
    return std::nullopt;
  }
  return std::string(text, size);
}

void Game::trace(Footprint& footprint) const {
  const Workshop& workshop = own_workshop();
  footprint.add_object(workshop);
  footprint.add_elements(workshop.tick.bytes());
  footprint.add(workshop.events.bytes().data(), 1);
  footprint.add_elements(workshop.view.bytes());
  if (marks_writes()) footprint.add_elements(workshop.marks.bytes());
  footprint.add_object(*this);
}

std::string Game::last_failure() {
  return guarded_call_failure();
}

}  // namespace tw
