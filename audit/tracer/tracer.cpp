#include "audit/tracer/tracer.h"

#include <unistd.h>

#include <charconv>
#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <stdexcept>

namespace audit {
namespace {

// The match ends on a count of marks, so a rewind can move its end.
struct State {
  TracerView view;
  Tally standing;  // Frozen once the quota is reached.
  uint32_t quota;
  uint32_t flaw;
  uint32_t flaw_tick;
  uint32_t step_us;
  uint32_t noise;  // In no view, so a match that diverges still has one history.
};

void burn_cpu(uint32_t step_us) {
  const auto until = std::chrono::steady_clock::now() + std::chrono::microseconds(step_us);
  while (std::chrono::steady_clock::now() < until) {
  }
}

bool is_over(const State& state) {
  return state.standing.marks >= state.quota;
}

void add(TracerView& view, const Mark& mark) {
  view.recent[view.now.marks % kMarksShown] = mark;
  view.now.digest += weight_of(mark, view.now.marks++);
}

const char* init(void* memory, const tw_setup* setup) {
  const auto* text = reinterpret_cast<const char*>(setup->blob.data);
  auto& state = *static_cast<State*>(memory);
  const char* end = text + setup->blob.size;
  for (uint32_t* number : {&state.quota, &state.flaw, &state.flaw_tick, &state.step_us}) {
    text = std::from_chars(text, end, *number).ptr;
    if (text != end) ++text;
  }
  return state.quota > 0
             ? nullptr
             : "the setup is the number of marks that ends the match, a flaw, its tick, and a step's cost";
}

void misbehave(State& state) {
  // An address, not null, so that a sanitizer lets the access reach the kernel.
  volatile uintptr_t unmapped = 4096;
  switch (static_cast<Flaw>(state.flaw)) {
    case Flaw::kNone:
      return;
    case Flaw::kBadMemory:
      *reinterpret_cast<volatile uint32_t*>(unmapped) = 1;
      return;
    case Flaw::kAbort:
      std::abort();
    case Flaw::kThrow:
      throw std::runtime_error("as the setup asked");
    case Flaw::kHang:
      while (unmapped != 0) {
      }
      return;
    case Flaw::kDiverge:
      state.noise += static_cast<uint32_t>(getpid());
  }
}

uint32_t step(void* memory, const tw_tick* tick, tw_game_event* events) {
  auto& state = *static_cast<State*>(memory);
  // The game counts ticks for itself: one that is skipped or stepped twice shows in every later view.
  const uint32_t now = ++state.view.now.tick;
  if (now >= state.flaw_tick) misbehave(state);
  burn_cpu(state.step_us);
  for (uint32_t i = 0; i < tick->order_count; ++i) {
    const tw_order& order = tick->orders[i];
    add(state.view, {now, 0, hash_of_input(order.bytes, order.size), 0, order.player,
                     static_cast<uint8_t>(kOrderMark + order.kind)});
  }
  for (uint32_t i = 0; i < tick->presence_count; ++i) {
    add(state.view, {.tick = now, .player = tick->presence[i].player, .kind = tick->presence[i].kind});
  }
  for (uint32_t i = 0; i < tick->input_count; ++i) {
    const tw_input& input = tick->inputs[i];
    add(state.view, {now, input.seq, hash_of_input(input.bytes, input.size), input.late_ticks, input.player});
  }
  for (uint32_t i = 0; i < tick->command_count; ++i) {
    const tw_command& command = tick->commands[i];
    add(state.view, {now, command.number, hash_of_input(command.bytes, command.size), 0,
                     static_cast<uint8_t>(command.player), kCommandMark});
  }
  if (!is_over(state)) state.standing = state.view.now;

  if (now % kAnnounceEveryTicks != 0) return 0;
  events[0] = {.audience = {TW_SCOPE_EVERYONE, 0}, .size = sizeof(uint64_t)};
  for (uint8_t player = 0; player < kPlayers; ++player) {
    if (announces_to(now, player) && !announces_to(now, (player + 1) % kPlayers)) {
      events[0].audience = {TW_SCOPE_PLAYER, player};
    }
  }
  std::memcpy(events[0].bytes, &state.view.now.digest, sizeof(uint64_t));
  return 1;
}

void view(const void* memory, tw_audience /*audience*/, void* out) {
  auto& shown = *static_cast<TracerView*>(out);
  shown = static_cast<const State*>(memory)->view;
  shown.checksum = checksum_of(shown);
}

int result(const void* memory, char* outcome, uint32_t* size) {
  const auto& state = *static_cast<const State*>(memory);
  if (outcome != nullptr) {
    *size = std::snprintf(outcome, TW_OUTCOME_BYTES_MAX, R"({"tick":%u,"marks":%u,"digest":"%)" PRIu64 "\"}",
                          state.standing.tick, state.standing.marks, state.standing.digest);
  }
  return is_over(state);
}

template <uint32_t kAbi>
constexpr tw_game kTracer = {.abi = kAbi,
                             .struct_bytes = kAbi == 2 ? offsetof(tw_game, marking_step) : sizeof(tw_game),
                             .name = "tracer",
                             .players_max = kPlayers,
                             .tick_rate = kTickRate,
                             .state_bytes = sizeof(State),
                             .view_bytes = sizeof(TracerView),
                             .view_scope = TW_SCOPE_EVERYONE,
                             .init = init,
                             .step = step,
                             .view = view,
                             .result = result};

}  // namespace
}  // namespace audit

const tw_game* tw_game_entry(const char* options) {
  return std::strcmp(options, audit::kOlderAbi) == 0 ? &audit::kTracer<2> : &audit::kTracer<TW_GAME_ABI>;
}
