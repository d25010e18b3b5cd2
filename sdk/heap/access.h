/* Goes into the C that wasm2c writes, in place of its loads and stores. Each is checked against the memory's
 * bounds, and each store marks its block. */
#undef DEFINE_LOAD
#undef DEFINE_STORE

#define DEFINE_LOAD(name, stored, widened, value_type)                                             \
  static inline __attribute__((always_inline)) value_type name(wasm_rt_memory_t* unused, u64 at) { \
    stored value;                                                                                  \
    require_within(at, sizeof value);                                                              \
    __builtin_memcpy(&value, memory + at, sizeof value);                                           \
    return (value_type)(widened)value;                                                             \
  }

/* It may reach into the next block, so that counts as marked too. */
#define DEFINE_STORE(name, stored, value_type)                                             \
  static inline __attribute__((always_inline)) void name(wasm_rt_memory_t* unused, u64 at, \
                                                         value_type value) {               \
    const stored narrowed = (stored)value;                                                 \
    require_within(at, sizeof narrowed);                                                   \
    marks[at / TW_BLOCK_BYTES] = 1;                                                        \
    __builtin_memcpy(memory + at, &narrowed, sizeof narrowed);                             \
  }

/* For memory.copy and memory.fill, which have checked their upper bounds. */
#define memmove(to, from, size) memmove(marked(to, size), from, size)
#define memset(to, byte, size) memset(marked(to, size), byte, size)
