# The build's time

The demo took 40 CPU-minutes to build, which is 20 minutes on two cores. With 32 compilers side by side, each slower than alone, 0.5.0's `products` took 54.
The figures in the table are sums of compile times in that setting, with gcc 12, one run each.

| Step | `src/control` | `src/shard` | `src/match` | `lab/check` |
|---|---|---|---|---|
| 0.5.0 | 490 s | 231 s | 44 s | 151 s |
| fmt as a library, precompiled headers, `-O1` for cold code, `decode` not flattened | 241 s | 181 s | 34 s | 89 s |
| And sources in groups of about ten | 76 s | 73 s | 22 s | 33 s |

The first four changes were not timed apart. An earlier trial on twenty files had 94 s, then 65 s without `FMT_HEADER_ONLY`, then 42 s with `-O1` and a precompiled header.
`[[gnu::flatten]]` on `decode` accounts for the three slowest files: each inlined the decoder of all 29 control messages, and took 46 to 56 s. They then took 12 s or less.
Messages that come every tick keep it, as `decode_hot`.

## The wrong guess

We expected other projects' headers to be the cost, and the second row to be enough. `-ftime-report` showed otherwise: a small file of `shard/` still took 6.6 s, of which 0.45 s
made code. The rest was instantiating the variants and containers in *our* headers, again for every file. An empty file that includes `control/context.h` took 3 s.

A precompiled header for each folder would save the parsing but, with gcc, not the deferred instantiation, which was half of a control file's time. Each also takes about 9 s to write. It was not built.

## Groups, and what they cost

- Private names must differ throughout a folder. About 30 had to be renamed, most of them `kRepeatPeriod` and its like.
- CMake's batches are runs of the sorted list, so one new file regroups all that follow, and somebody meets a clash between two files that they never touched.
  Ours come from a hash of the name modulo a power of two. A folder that grows only splits its groups.
- A private constant in `tw::control` can hide a header's constant in `tw` from the next file of its group. It compiles without a warning, and changes a timer.
  22 names were both private somewhere and in some header, though none was used so. `scripts/hidden-constants` refuses that case.
- A missing `#include` goes unnoticed, so the linter compiles each file by itself.
- An edit to one `.cpp` now rebuilds its group: 10 to 30 s in place of 5 to 10. `-DTIDEWATER_UNITY=OFF` is for those who mind.

The client library used fmt for nine messages. It could not link Debian's shared copy on Windows or ARM, so it now uses none, and a studio has one dependency less.

## The result

A fresh clone's `scripts/build`, with 32 compilers side by side, takes 14.8 CPU-minutes and 84 s, in one run. It was 54, and the gateways, joined relays and game processes have been added since.
