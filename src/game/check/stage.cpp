#include "game/check/stage.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "crypto/keys.h"
#include "protocol/delta.h"

namespace tw::rehearsal {
namespace {

constexpr std::size_t kShownBytesMax = 16;

/// Leaves something new where the next call's locals will lie, so that reading one unset shows.
[[gnu::noinline]] void litter_stack() {
  thread_local std::uint8_t litter = 0;
  std::array<std::uint8_t, 16384> locals;
  locals.fill(++litter);
  asm volatile("" : : "r"(locals.data()) : "memory");
}

std::string name_of(tw_audience audience) {
  if (audience.scope == TW_SCOPE_EVERYONE) return "the view";
  return fmt::format("the view of {} {}", audience.scope == TW_SCOPE_TEAM ? "team" : "player",
                     audience.index);
}

}  // namespace

Audiences::Audiences(const tw_game& table, const GameSetup& setup) {
  for (std::size_t player = 0; player < setup.players.size(); ++player) {
    tw_audience audience{static_cast<std::uint8_t>(table.view_scope), 0};
    if (audience.scope == TW_SCOPE_TEAM) audience.index = setup.players[player].team;
    if (audience.scope == TW_SCOPE_PLAYER) audience.index = static_cast<std::uint8_t>(player);
    of_player.push_back(std::ranges::find(all, audience.index, &tw_audience::index) - all.begin());
    if (of_player.back() == all.size()) all.push_back(audience);
  }
}

Stage::Stage(const Game& game, const GameSetup& setup)
    : game_(game),
      setup_(setup),
      audiences_(game.table(), setup),
      state_(game.table().state_bytes),
      view_(game.table().view_bytes) {
  const auto add = [&](std::string name, std::size_t size) {
    parts_.push_back({std::move(name), scene_.size(), size});
    scene_.resize(padded_view_bytes(scene_.size() + size));
  };
  add("the state", state_.bytes().size());
  add("the events", TW_EVENTS_PER_TICK_MAX * sizeof(tw_game_event));
  add("the outcome", TW_OUTCOME_BYTES_MAX);
  add("the answer of result", 1);
  for (const tw_audience audience : audiences_.all) add(name_of(audience), view_.bytes().size());
  if (game.table().public_view != nullptr) add("the public view", view_.bytes().size());
}

void Stage::open() {
  litter_stack();
  if (const std::optional<std::string> complaint = game_.init(setup_, first_state_)) {
    require(*complaint != Game::last_failure());
    throw std::invalid_argument("the game refused the setup: " + *complaint);
  }
  restore(first_state_);
  observe();
}

void Stage::restore(ByteView scene) {
  std::memcpy(state_.bytes().data(), scene.data(), state_.bytes().size());
  if (game_.marks_writes()) store(kState, state_.bytes());
}

void Stage::play(const Turn& turn) {
  turn_ = turn;
  litter_stack();
  marks_.assign(game_.marks_writes() ? game_.block_count() : 0, 0);
  require(game_.step(state_.bytes(), turn.plain(), events_, marks_));
  if (state_.was_overrun()) fail("step wrote past state_bytes");
  require_marks();
  observe();
}

/// The scene still has the state as it was.
void Stage::require_marks() const {
  for (std::size_t block = 0; block < marks_.size(); ++block) {
    if (marks_[block] != 0) continue;
    const std::size_t first = block * TW_BLOCK_BYTES;
    const ByteView now =
        state_.bytes().subspan(first, std::min<std::size_t>(TW_BLOCK_BYTES, state_.bytes().size() - first));
    if (std::memcmp(now.data(), &scene_[first], now.size()) == 0) continue;
    const auto at = std::mismatch(now.begin(), now.end(), &scene_[first]).first - now.begin();
    fail(fmt::format("marking_step changed the byte at offset {}, and did not mark block {}", first + at,
                     block));
  }
}

void Stage::observe() {
  const ByteView state = state_.bytes();
  store(kState, state);
  for (tw_game_event& event : events_) std::ranges::fill(std::span(event.bytes).subspan(event.size), 0);
  store(kEvents, {reinterpret_cast<const std::uint8_t*>(events_.data()), std::span(events_).size_bytes()});

  litter_stack();
  const std::optional<bool> over = game_.is_over(state);
  std::optional<std::string> outcome = over.has_value() ? game_.outcome(state) : std::nullopt;
  require(outcome.has_value());
  over_ = *over;
  outcome_ = std::move(*outcome);
  store(kOutcome, bytes_of(outcome_));
  scene_[parts_[kIsOver].offset] = over_ ? 1 : 0;

  for (std::size_t index = 0; index < audiences_.all.size(); ++index) {
    litter_stack();
    require(game_.view(state, audiences_.all[index], view_.bytes()));
    if (view_.was_overrun()) fail("view wrote past view_bytes");
    store(kFirstView + index, view_.bytes());
  }
  if (game_.table().public_view != nullptr) {
    litter_stack();
    require(game_.public_view(state, view_.bytes()));
    if (view_.was_overrun()) fail("public_view wrote past view_bytes");
    store(kFirstView + audiences_.all.size(), view_.bytes());
  }
  if (std::memcmp(state.data(), scene_.data(), state.size()) != 0) fail("view or result changed the state");
}

void Stage::store(std::size_t part, ByteView bytes) {
  const ByteSpan room = ByteSpan(scene_).subspan(parts_[part].offset, parts_[part].size);
  std::fill(std::copy(bytes.begin(), bytes.end(), room.begin()), room.end(), std::uint8_t{0});
}

std::vector<ByteView> Stage::players_views() const {
  std::vector<ByteView> views;
  for (const std::size_t index : audiences_.of_player) {
    const Part& part = parts_[kFirstView + index];
    views.push_back(ByteView(scene_).subspan(part.offset, part.size));
  }
  return views;
}

void Stage::expect(ByteView expected, std::string_view circumstance) const {
  for (const Part& part : parts_) {
    const ByteView before = expected.subspan(part.offset, part.size);
    const ByteView now = ByteView(scene_).subspan(part.offset, part.size);
    if (std::memcmp(before.data(), now.data(), part.size) == 0) continue;
    std::vector<std::size_t> offsets;
    for (std::size_t at = 0; at < part.size; ++at) {
      if (before[at] != now[at]) offsets.push_back(at);
    }
    const std::size_t first = offsets.front();
    const std::size_t shown = std::min(offsets.back() - first + 1, kShownBytesMax);
    fail(
        fmt::format("{} came out differently {}\n  bytes that differ: {}, at offsets {} to {}\n  from offset "
                    "{}: {} became {}",
                    part.name, circumstance, offsets.size(), first, offsets.back(), first,
                    to_hex(before.subspan(first, shown)), to_hex(now.subspan(first, shown))));
  }
}

void Stage::require(bool succeeded) const {
  if (!succeeded) fail(Game::last_failure());
}

void Stage::fail(std::string_view flaw) const {
  throw Flaw(fmt::format("tick {}: {}\n  in that tick: {}", turn_.number, flaw, describe(turn_)));
}

}  // namespace tw::rehearsal
