#include "lab/sim/witness/witness.h"

#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

#include "base/check.h"
#include "base/wire.h"
#include "game/module.h"

namespace tw::sim {
namespace {

constexpr std::uint32_t kTicksPerBallastChange = 8;

struct Glitch {
  std::uint32_t tick = 0;
  unsigned right_steps = 0;
};
thread_local Glitch glitch;
/// If it is not 0, every step adds it to the state and raises it.
thread_local std::uint32_t noise = 0;
thread_local bool is_astray = false;
thread_local std::int64_t step_count = 0;
thread_local Quirks quirks_now;
thread_local bool* has_table = nullptr;

class WitnessGlobals final : public Executor::Globals {
  void enter() override { has_table = &has_table_; }
  std::uint32_t count_first_changes() override {
    hides_more |= quirks_now.hides_table;
    return std::exchange(had_table_, has_table_) != has_table_ && !quirks_now.hides_table ? 1 : 0;
  }

  bool has_table_ = false;
  bool had_table_ = false;
};

std::uint32_t mix(std::uint32_t hash, std::uint32_t word) {
  return static_cast<std::uint32_t>(((std::uint64_t{hash} << 32 | word) + 1) * 0x9e3779b97f4a7c15 >> 29) ^
         hash;
}

std::uint32_t mix(std::uint32_t hash, const tw_input& input) {
  hash = mix(mix(mix(hash, input.seq), input.late_ticks), input.player << 8 | input.size);
  for (std::uint8_t i = 0; i < input.size; ++i) hash = mix(hash, input.bytes[i]);
  return hash;
}

std::size_t pages_bytes(const Witness& witness) {
  return sizeof witness * (1 + witness.further_pages);
}

const char* init(void* state, const tw_setup* setup) {
  auto& witness = *static_cast<Witness*>(state);
  Reader reader({setup->blob.data, setup->blob.size});
  reader(witness.may_end_at, witness.fails_at);
  witness.ballast_bytes = reader.read<std::uint32_t>() & 0xffffff;
  witness.chains[0] = static_cast<std::uint32_t>(setup->seed);
  if (!reader.empty()) {
    witness.further_pages = reader.read<std::uint8_t>();
    auto* const hidden = static_cast<std::uint8_t*>(state) + pages_bytes(witness) + witness.ballast_bytes;
    std::generate_n(hidden, reader.read<std::uint32_t>(), [word = setup->seed]() mutable {
      return static_cast<std::uint8_t>((word = word * 6364136223846793005 + 1) >> 56);
    });
  }
  return reader.ok() ? nullptr : "the setup is not a witness's";
}

std::uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  auto& witness = *static_cast<Witness*>(state);
  ++step_count;
  if (tick->number == witness.fails_at) return TW_EVENTS_PER_TICK_MAX + 1;
  if (quirks_now.fills_table_at != 0 && tick->number >= quirks_now.fills_table_at) {
    *has_table |= tick->number == quirks_now.fills_table_at;
    if (!*has_table) return TW_EVENTS_PER_TICK_MAX + 1;
  }
  if (tick->number == glitch.tick && glitch.right_steps-- == 0) {
    glitch = {};
    ++witness.audience;
  }
  if (noise != 0) witness.audience += static_cast<decltype(witness.audience)>(mix(0, noise++));
  std::uint32_t chain = mix(witness.chain_at(witness.tick), tick->number) + (is_astray ? 1 : 0);
  for (const tw_presence& presence : std::span(tick->presence, tick->presence_count)) {
    chain = mix(chain, presence.player << 8 | presence.kind);
    if (presence.kind == TW_JOINED)
      witness.page_of(presence.player).joined_at[Witness::slot_of(presence.player)] = tick->number;
  }
  for (const tw_input& input : std::span(tick->inputs, tick->input_count)) {
    if (quirks_now.poison == std::pair{input.player, input.seq}) return TW_EVENTS_PER_TICK_MAX + 1;
    chain = mix(chain, input);
    Witness::Receipt& receipt =
        witness.page_of(input.player)
            .receipts[Witness::slot_of(input.player)][input.seq % Witness::kInputsKept];
    const auto seq = static_cast<std::uint16_t>(input.seq);
    if (receipt.seq < seq) receipt = {seq};
    if (receipt.seq == seq) receipt.marks += mark_of(tick->number, input);
  }
  for (const tw_command& command : std::span(tick->commands, tick->command_count)) {
    std::uint32_t& hash = witness.page_of(command.player).commands[Witness::slot_of(command.player)];
    hash = with_command(hash, tick->number, command.number, {command.bytes, command.size});
  }
  for (const tw_order& order : std::span(tick->orders, tick->order_count))
    witness.orders += with_command(0, tick->number, order.kind, {order.bytes, order.size});
  witness.chains[++witness.tick % Witness::kTicksKept] = chain;
  if (witness.ended_at == 0 && witness.tick >= witness.may_end_at && chain % 8 == 0) {
    witness.ended_at = witness.tick;
    witness.ending_chain = chain;
  }
  if (witness.tick % kTicksPerBallastChange == 0) {
    std::memset(static_cast<std::uint8_t*>(state) + pages_bytes(witness), static_cast<std::uint8_t>(chain),
                witness.ballast_bytes);
  }
  for (std::uint32_t index = 0; index < quirks_now.events_per_tick; ++index) {
    events[index] = {.audience = {TW_SCOPE_EVERYONE, 0}, .size = quirks_now.event_bytes};
    const std::uint32_t content = mix(chain, index);
    std::memcpy(events[index].bytes, &content, sizeof content);
  }
  if (quirks_now.events_per_tick != 0 || chain % 29 != 0) return quirks_now.events_per_tick;
  events[0] = {.audience = {static_cast<std::uint8_t>(chain / 29 % 3), 0}, .size = sizeof chain};
  std::memcpy(events[0].bytes, &chain, sizeof chain);
  return 1;
}

std::uint32_t marking_step(void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
  const std::uint32_t count = step(state, tick, events);
  const auto& witness = *static_cast<const Witness*>(state);
  const std::size_t changed =
      pages_bytes(witness) + (witness.tick % kTicksPerBallastChange == 0 ? witness.ballast_bytes : 0);
  std::memset(written, 1, (changed + TW_BLOCK_BYTES - 1) / TW_BLOCK_BYTES);
  return count;
}

void view(const void* state, tw_audience audience, void* out) {
  const auto& witness = *static_cast<const Witness*>(state);
  if (quirks_now.view_fails_from != 0 && witness.tick >= quirks_now.view_fails_from)
    throw std::runtime_error("no view");
  std::memcpy(out, state, pages_bytes(witness) + witness.ballast_bytes);
  static_cast<Witness*>(out)->audience = audience.index;
}

void public_view(const void* state, void* out) {
  static_cast<Witness*>(out)->tick = static_cast<const Witness*>(state)->tick;
}

int result(const void* state, char* outcome, std::uint32_t* outcome_size) {
  const auto& witness = *static_cast<const Witness*>(state);
  const bool over = witness.ended_at != 0;
  if (outcome != nullptr) {
    const char* end = fmt::format_to(outcome, R"({{"ended_at":{},"chain":{}}})", witness.ended_at,
                                     over ? witness.ending_chain : witness.chain_at(witness.tick));
    *outcome_size = static_cast<std::uint32_t>(end - outcome);
  }
  return over ? 1 : 0;
}

}  // namespace

std::uint16_t mark_of(std::uint32_t tick, const tw_input& input) {
  return static_cast<std::uint16_t>(mix(tick, input) >> 8 | 1);
}

std::uint32_t with_command(std::uint32_t hash, std::uint32_t tick, std::uint32_t number, ByteView bytes) {
  hash = mix(mix(hash, tick), number);
  for (const std::uint8_t byte : bytes) hash = mix(hash, byte);
  return hash;
}

std::shared_ptr<const Game> make_witness_game(const WitnessRules& rules) {
  const LoadedGame loaded = adopt_game({.abi = TW_GAME_ABI,
                                        .struct_bytes = sizeof(tw_game),
                                        .name = "witness",
                                        .players_max = rules.players_max,
                                        .tick_rate = rules.tick_rate,
                                        .state_bytes = rules.view_bytes() + rules.hidden_bytes,
                                        .view_bytes = rules.view_bytes(),
                                        .view_scope = rules.view_scope,
                                        .init = init,
                                        .step = step,
                                        .view = view,
                                        .result = result,
                                        .public_view = rules.has_public_view ? public_view : nullptr,
                                        .marking_step = rules.marks_writes ? marking_step : nullptr,
                                        .shares_world = rules.shares_world ? 1U : 0U});
  TW_CHECK(loaded.game != nullptr);
  return loaded.game;
}

std::unique_ptr<Executor::Globals> make_witness_globals() {
  return std::make_unique<WitnessGlobals>();
}

void plant_glitch(std::uint32_t tick, unsigned right_steps) {
  glitch = {tick, right_steps};
}

void make_noisy(bool noisy) {
  noise = noisy ? 1 : 0;
}

void lead_astray(bool astray) {
  is_astray = astray;
}

QuirkyGame::QuirkyGame(const Quirks& quirks) {
  quirks_now = quirks;
}

QuirkyGame::~QuirkyGame() {
  quirks_now = {};
}

std::int64_t take_step_count() {
  return std::exchange(step_count, 0);
}

void count_steps(std::int64_t steps) {
  step_count += steps;
}

Bytes witness_setup(const WitnessRules& rules, std::uint32_t may_end_at, std::uint32_t fails_at) {
  if (rules.further_pages() == 0 && rules.hidden_bytes == 0)
    return encode(may_end_at, fails_at, rules.ballast_bytes);
  return encode(may_end_at, fails_at, rules.ballast_bytes, static_cast<std::uint8_t>(rules.further_pages()),
                rules.hidden_bytes);
}

}  // namespace tw::sim
