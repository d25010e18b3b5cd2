# A shuffled snapshot passed for an allowance (F495)

**Problem.** `MemoryLimit.F282...` failed whenever a change rolled its dice. On 8 or more of 48 other seeds a creation took 3.3 to 5.9 s, where 0.2 is usual. We had suspected the placer. Memory had no part in it.

A snapshot of 200 KB leaves in bursts, which 200 µs of jitter shuffle. A receipt then counts up to 80 datagrams as lost, and the next counts them as found. A probe for the allowance that was under way stopped at the first count,
saw the trouble end with its padding, and had a finding. After two, a relay on an unlimited line believed in 850 datagrams a second, and sent its snapshots at 80 KB/s. New seats after a failure would have waited as long.

| Option | Verdict |
|---|---|
| A trunk counts a loss only after a wait | Not built. It delays every sign of a full link. |
| No probe during a snapshot | Not built. A busy relay would never finish one. |
| **A probe that met no queue waits four reviews, and has learned nothing if what was missing has come** | Chosen |

The slowest of 60 creations, on 96 seeds, is now 460 ms. Shuffled bursts still call for probes that nobody needs.
