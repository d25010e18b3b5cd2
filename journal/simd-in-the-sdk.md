# SIMD for games with a heap

**The problem.** `tidewater-heap-game` goes through WebAssembly, and Debian 12's `wasm2c` aborts at the first vector instruction. A loop that compilers vectorise ran over six times slower than natively.

| Option | Why not |
|---|---|
| A newer `wasm2c` | It is not in Debian 12, and writes C for another runtime. |
| Let `gcc` vectorise the scalar C | Each store is checked and marked. |
| **Hide vectors from `wasm2c`** | Built. |

`wasm2c` passes an `externref` around without looking at it. So 60 lines of awk rename the type, and turn each vector instruction into a call, which becomes a macro for SIMDe's function. Newer versions of `wasm2c` use SIMDe too.

| µs for 32,768 steps of a spring, three runs on a busy machine | Scalar | `-msimd128` | Native, SSE2 |
|---|---|---|---|
| | 34, 35, 46 | 9.8, 9.4, 6.6 | 4.8, 5.8, 5.4 |

I had taken SIMDe to be right. The test hashes what over 200 intrinsics give, and compares that with wabt's interpreter. Debian's 0.7.4 failed in four: `min` and `max` of zeros, unsigned truncation above 2³¹,
and `q15mulr_sat`. Those are now our own. It is not the default, since a module then needs SSE4.2, and its builder one more package. Modules for ARM and Windows compile, but the comparison runs only on x86-64 Linux.
