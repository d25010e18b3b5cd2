// An authority sends any parcels and steps to a client that predicts the whole world. The game's state never
// changes, so that the right hashes are known.
#include "client/prediction.h"
#include "fuzz/fuzz.h"
#include "state/state_hash.h"

namespace tw {
namespace {

using client::LocalGame;

constexpr std::uint8_t kPlayers = 3;
constexpr std::uint16_t kViewBytes = 64;

std::uint32_t step(void* /*state*/, const tw_tick* tick, tw_game_event* /*events*/) {
  for (const tw_input& input : std::span(tick->inputs, tick->input_count)) TW_CHECK(input.player < kPlayers);
  return tick->command_count > 1 ? TW_EVENTS_PER_TICK_MAX + 1 : 0;
}

LocalGame still_game(bool marks_writes, const Ticket& ticket) {
  tw_game table{.struct_bytes = sizeof table,
                .tick_rate = ticket.tick_rate,
                .state_bytes = 700,
                .view_bytes = kViewBytes,
                .init = [](void* /*state*/, const tw_setup* /*setup*/) -> const char* { return nullptr; },
                .step = step,
                .view = [](const void* state, tw_audience /*audience*/,
                           void* view) { std::memcpy(view, state, kViewBytes); },
                .shares_world = 1};
  if (marks_writes) {
    table.marking_step = [](void* state, const tw_tick* tick, tw_game_event* events,
                            std::uint8_t* /*written*/) { return step(state, tick, events); };
  }
  return std::get<LocalGame>(LocalGame::of(&table, ticket));
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  const Ticket ticket{.player_count = kPlayers, .tick_rate = 60, .view_bytes = kViewBytes};
  const LocalGame game = still_game(input.ConsumeBool(), ticket);
  const Bytes zeros(game.table().state_bytes);
  const ByteView view = ByteView{zeros}.first(kViewBytes);
  const std::uint32_t hash = StateHash::of_whole(game, zeros);
  client::Prediction prediction(game, ticket);
  client::WorldCopy& copy = prediction.copy();

  Tick last{input.PickValueInArray({0U, 0xffffff00U})};
  const auto take_tick = [&] { return last = last + input.ConsumeIntegral<std::int8_t>(); };
  for (FrameNumber number{1}; input.remaining_bytes() > 0; ++number) {
    const Bytes bytes = take_bytes(input, 255);
    const int act = input.ConsumeIntegralInRange(0, 4);
    if (act == 0) {
      down::WorldPart part{
          {input.ConsumeBool() ? std::optional(copy.confirmed()) : std::nullopt, take_tick(), hash},
          input.ConsumeIntegralInRange(0U, 2U),
          bytes};
      part.parcel.bytes =
          input.ConsumeBool() ? static_cast<std::uint32_t>(bytes.size()) : 2 * WorldParcel::kUnitBytes + 1;
      if (decode<down::WorldPart>(encode(part))) copy.take_part(part);
    } else if (act == 1) {
      const Bytes steps =
          encode(down::Steps{input.ConsumeIntegral<std::uint8_t>(), hash_of_frame(hash, view, view), bytes});
      down::FrameBody body{.number = number, .head = take_tick(), .head_delta = steps};
      body.confirmed = body.head - input.ConsumeIntegral<std::uint8_t>();
      if (copy.take_steps(body)) TW_CHECK(copy.head() == body.head && copy.confirmed() == body.confirmed);
    } else if (act == 2) {
      copy.take_views({.number = number, .head = take_tick()});
    } else if (act == 3) {
      prediction.take_input({number.value}, {take_tick()});
    } else {
      const tw_world world = prediction.show({{take_tick()}}, {.to_view = view.data()});
      TW_CHECK(world.screen.from_tick <= world.screen.to_tick && world.predicted_ticks <= kOpenInputsMax);
    }
    if (const std::optional<up::World> report = copy.report())
      TW_CHECK(decode<up::World>(encode(*report)).has_value());
  }
}

}  // namespace tw
