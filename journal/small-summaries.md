# Summaries that can be fetched

**Problem.** A launch can fetch about 250 kB from each machine. In [one region](one-region.md), over 190 s, summaries were 88 to 169 kB and one was 300. The launch lasts 300 s, and a summary grows with every move and wait.

**Method.** That summary was not kept, so a test makes one up: five minutes, 1,200 matches, 24 partners, 3,000 each of successions, departures, changeovers and waits of over a second, and waits of every length up to 40 s.
Its numbers are random, so it compresses worse than a real one. It lacks the machine's own readings of each second.

| Option | kB |
|---|---|
| Rows of JSON under zstd, with durations rounded up to 0.1 ms | 290 |
| **The same in columns,** each in its greatest common unit, and as steps where those are shorter | 180 |
| The columns under xz | 173, which is not worth another library |

The rewriting knows nothing of a summary's fields, so one that is added later gets it too. It replaces the steps that distributions had for themselves. At first it took every list of 16 or more, which broke scripts that read a rehearsal's summaries. It now takes only those of 1,000 or more, and a `part.json` that is not compressed has no columns.

Rounding *up* keeps a wait of over a second over it. Nothing is left out: a cap on the lists would have let a bad run hide its moves.

What is left is 54 kB of distributions, 54 of changeovers, 39 of waits, 33 of successions and 19 of frames served, each compressed alone. The matches' random ids are 20 kB, and are in most of those. A further move with its wait costs about 30 bytes.
