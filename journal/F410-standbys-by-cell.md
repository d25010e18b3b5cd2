# F410: a thread holds over 1.5 times its share of standbys (open)

**Found by** the mock mesh's launch, at 1.57 times. `CellBounds.F410...` shows 1.53, and is expected to fail.

**Cause.** In that test the busiest thread is always the same, on eight seeds: it holds about 560 standbys, while Warsaw and Stockholm, which are out of most matches' reach, hold 100 each. Cells are planned from threads and distances, and by design no load changes them.

| Tried | Over the best spread, on eight seeds |
|---|---|
| As it is | 1.52 to 1.57 |
| An heir may have 1.15 times its quota, not 1.3 | The same runs exactly |
| And standbys leave at 1.08 times the cell's mean, not 1.12 | 1.55 to 1.59 |

So the quotas are not what is loose. Nor can the bound hold for every load: if all matches are led by one thread, its 8 partners hold all the standbys, however many idle threads a fair share is reckoned over.
One of the two bounds must give, and it was unbounded partners that [collapsed a fleet](cells.md). The manual no longer promises 1.5.

The same goes for F312's four peers for entry relays, since one match's ten players may come in at ten sites.
