/* A game that hashes what every SIMD instruction gives. Its init refuses with that number, and an interpreter
 * can call hash_all() for it. `check` lists the plain instructions. */
#include <tidewater/game.h>
#include <wasm_simd128.h>

enum { kWords = 24 };

/* Among them are floats that are small, halves, too large for an integer, and zeros of either sign. */
static volatile uint32_t words[kWords] = {
    0x3fc00000, 0xc0200000, 0x4f800000, 0x80000000, 0,          0x4f000001, 0xcf800000, 0x40490fdb,
    0x80008000, 0x7e7f8081, 0x01020304, 0x0f10fe00, 0x12345678, 0x41f00000, 0x9abcdef0, 0xc1e00001,
    0x3effffff, 0xbf000000, 0x00007fff, 0x41e80000, 0x80008000, 0x40040000, 0x00000001, 0xbff80000};
static uint64_t room[4];
static uint32_t hash;

__attribute__((noinline)) static void add(v128_t value) {
  hash = (hash ^ hash >> 15 ^ wasm_i32x4_extract_lane(value, 0)) * 31 + wasm_i32x4_extract_lane(value, 1);
  hash = (hash * 37 + wasm_i32x4_extract_lane(value, 2)) * 41 + wasm_i32x4_extract_lane(value, 3);
}

__attribute__((noinline)) static v128_t pick(int at) {
  return wasm_i32x4_make(words[at], words[at + 1], words[at + 2], words[at + 3]);
}

__attribute__((noinline)) static v128_t either(v128_t a, v128_t b, int number) {
  return number % 3 ? a : b;
}

__attribute__((noinline)) static void try_all(v128_t a, v128_t b, int number) {
#include "plain_instructions.h"
  char* const at = (char*)room + number % 16;
  add(either(a, b, number));
  add(wasm_f32x4_sqrt(wasm_f32x4_abs(a))); /* The bits of a NaN are not specified. */
  add(wasm_f64x2_sqrt(wasm_f64x2_abs(a)));
  add(wasm_f32x4_div(a, b | wasm_i32x4_splat(1)));
  add(wasm_f64x2_div(a, b | wasm_i32x4_splat(1)));
  add(wasm_v128_bitselect(a, b, pick(number % 20)));
  add(wasm_i8x16_shuffle(a, b, 0, 31, 2, 17, 9, 9, 20, 7, 1, 16, 3, 4, 30, 15, 22, 8));
  add(wasm_i32x4_add(a, wasm_i32x4_const(1, -2, 3, 4)));
  add(wasm_i32x4_replace_lane(a, 1, wasm_i8x16_extract_lane(b, 3) + wasm_u16x8_extract_lane(b, 5)));
  add(wasm_f64x2_replace_lane(a, 1, wasm_f32x4_extract_lane(b, 2)));
  wasm_v128_store(room, a);
  wasm_v128_store16_lane(at, b, 3);
  wasm_v128_store64_lane(at + 8, b, 1);
  add(wasm_v128_load32_lane(at + 3, b, 2));
#include "plain_loads.h"
}

__attribute__((export_name("hash_all"))) uint32_t hash_all(void) {
  for (int one = 0; one <= kWords - 4; one += 2) {
    for (int other = 0; other <= kWords - 4; ++other) try_all(pick(one), pick(other), 3 * one + other);
  }
  return hash % 900000000 + 100000000;
}

static const char* init(void* state, const tw_setup* setup) {
  static char digits[10];
  for (uint32_t left = hash_all(), place = 9; place-- > 0; left /= 10)
    digits[place] = (char)('0' + left % 10);
  return setup->blob.size > 0 ? digits : 0;
}

static uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  static volatile v128_t far[256];
  far[tick->number % 256] = wasm_i32x4_splat(tick->number);
  return 0;
}

static void view(const void* state, tw_audience audience, void* out) {}

static int result(const void* state, char* outcome, uint32_t* size) {
  if (outcome) *outcome = '0', *size = 1;
  return 0;
}

const tw_game* tw_game_entry(const char* options) {
  static const tw_game game = {TW_GAME_ABI, sizeof game,       "vectors", 2,    30,   1,
                               1,           TW_SCOPE_EVERYONE, init,      step, view, result};
  return &game;
}
