/* Goes before the C that wasm2c writes, if the game uses SIMD. See vectors.awk. */
#include <simde/wasm/simd128.h>

#define wasm_rt_externref_t simde_v128_t
#define wasm_rt_externref_null_value simde_wasm_i32x4_splat(0)

/* SIMDe's would move one byte at a time. */
typedef uint8_t bytes16 __attribute__((vector_size(16)));
#undef simde_wasm_i8x16_shuffle
#define simde_wasm_i8x16_shuffle(a, b, ...) \
  (simde_v128_t) __builtin_shufflevector((bytes16)(a), (bytes16)(b), __VA_ARGS__)

/* SIMDe 0.7.4 gets these wrong on x86: the sign of a zero, a number between 2^31 and 2^32, and -1 times -1.
 */
#define EXTREME(shape, pick, join, a, b)                                                            \
  simde_wasm_v128_or(                                                                               \
      simde_wasm_v128_##join(simde_wasm_##shape##_##pick(a, b), simde_wasm_##shape##_##pick(b, a)), \
      simde_wasm_v128_or(simde_wasm_##shape##_ne(a, a), simde_wasm_##shape##_ne(b, b)))
#define simde_wasm_f32x4_min(a, b) EXTREME(f32x4, pmin, or, a, b)
#define simde_wasm_f32x4_max(a, b) EXTREME(f32x4, pmax, and, a, b)
#define simde_wasm_f64x2_min(a, b) EXTREME(f64x2, pmin, or, a, b)
#define simde_wasm_f64x2_max(a, b) EXTREME(f64x2, pmax, and, a, b)

static inline simde_v128_t truncate_to_unsigned(simde_v128_t a) {
  const simde_v128_t zero = simde_wasm_i32x4_splat(0);
  const simde_v128_t half = simde_wasm_f32x4_splat(0x1p31F);
  const simde_v128_t low = simde_wasm_i32x4_max(simde_wasm_i32x4_trunc_sat_f32x4(a), zero);
  const simde_v128_t high = simde_wasm_i32x4_trunc_sat_f32x4(simde_wasm_f32x4_sub(a, half));
  return simde_wasm_v128_bitselect(simde_wasm_v128_or(high, simde_wasm_i32x4_splat(INT32_MIN)), low,
                                   simde_wasm_f32x4_ge(a, half));
}
#define simde_wasm_u32x4_trunc_sat_f32x4 truncate_to_unsigned

static inline simde_v128_t multiply_fractions(simde_v128_t a, simde_v128_t b) {
  const simde_v128_t half = simde_wasm_i32x4_splat(0x4000);
  return simde_wasm_i16x8_narrow_i32x4(
      simde_wasm_i32x4_shr(simde_wasm_i32x4_add(simde_wasm_i32x4_extmul_low_i16x8(a, b), half), 15),
      simde_wasm_i32x4_shr(simde_wasm_i32x4_add(simde_wasm_i32x4_extmul_high_i16x8(a, b), half), 15));
}
#define simde_wasm_i16x8_q15mulr_sat multiply_fractions

static inline __attribute__((always_inline)) void* to_load(uint64_t at, uint64_t size) {
  require_within(at, size);
  return memory + at;
}

static inline __attribute__((always_inline)) void* to_store(uint64_t at, uint64_t size) {
  require_within(at, size);
  marks[at / TW_BLOCK_BYTES] = 1;
  return memory + at;
}

#include "vector_macros.h"
