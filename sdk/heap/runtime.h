/* What the C that wasm2c writes needs around it. The guest's memory is whichever block the caller enters:
 * a match's state, or the thread's spare. It starts with the guest's stack, which is zero between calls. */
#include <stdarg.h>
#include <tidewater/game.h>

#define WASM_RT_USE_STACK_DEPTH_COUNT 0 /* On Windows too. */
#include <wasm-rt.h>

enum {
  kPageBytes = 65536,
  kBlocks = MEMORY_BYTES / TW_BLOCK_BYTES,
  kStackBlocks = STACK_BYTES / TW_BLOCK_BYTES,
  kNullBytes = 1024 /* A null pointer, or a stack that has overflowed, leads to these. */
};

/* In registers, or every store would oblige the compiler to fetch them again. */
#ifdef __aarch64__
register uint8_t* memory __asm__("x28");
register uint8_t* marks __asm__("x27");
#else
register uint8_t* memory __asm__("r15");
register uint8_t* marks __asm__("r14");
#endif

_Noreturn static void fail(const char* cause);

/* Here, and not in a function, so that the relay's report leads to the game's own function. */
#define wasm_rt_trap(cause) __builtin_trap()

static inline __attribute__((always_inline)) void require_within(uint64_t at, uint64_t size) {
  if (UNLIKELY(at - kNullBytes > MEMORY_BYTES - kNullBytes - size)) __builtin_trap();
}

static inline void* marked(void* start, size_t size) {
  if (size == 0) return start;
  const size_t at = (size_t)((uint8_t*)start - memory);
  require_within(at, 1);
  for (size_t block = at / TW_BLOCK_BYTES; block <= (at + size - 1) / TW_BLOCK_BYTES; ++block)
    marks[block] = 1;
  return start;
}

static void* zeros(size_t count, size_t size) {
  void* const block = calloc(count, size);
  if (block == NULL) abort();
  return block;
}

bool wasm_rt_is_initialized(void) {
  return true;
}

/* Gives equal signatures equal numbers. */
uint32_t wasm_rt_register_func_type(uint32_t parameters, uint32_t results, ...) {
  uint32_t number = parameters;
  va_list types;
  va_start(types, results);
  for (uint32_t i = 0; i < parameters + results; ++i) number = number * 31 + 1 + (uint32_t)va_arg(types, int);
  va_end(types);
  return number;
}

void wasm_rt_allocate_memory(wasm_rt_memory_t* own, uint32_t pages, uint32_t pages_max) {
  *own = (wasm_rt_memory_t){zeros(pages, kPageBytes), pages, pages_max, pages * kPageBytes};
}

uint32_t wasm_rt_grow_memory(wasm_rt_memory_t* own, uint32_t pages) {
  fail("it ran out of memory: build it with a larger MEMORY_KIB");
}

void wasm_rt_free_memory(wasm_rt_memory_t* own) {
  free(own->data);
}

void wasm_rt_allocate_funcref_table(wasm_rt_funcref_table_t* table, uint32_t size, uint32_t size_max) {
  *table = (wasm_rt_funcref_table_t){zeros(size, sizeof *table->data), size_max, size};
}

void wasm_rt_free_funcref_table(wasm_rt_funcref_table_t* table) {
  free(table->data);
}
