# F312: matches with `sites` overbooked the neighbours of a lost site

**Found by** the mock mesh's launch ([cells](cells.md)), where a neighbour reached 116%.

**Cause.** Admission spread a lost site's seats over all its neighbours. A match with four `sites` has one place for a new seat, and a central site is on nearly every list.

**Fix.** A limited match is taken only if each of its sites could seat what the loss of each other one would force on it. That is at most the lost site's seats, and at most the matches in which it has none. The founder scales it by the share of its own
recent matches that were limited. The earlier tries added the sites' room up, which hid the one that was short.

The mock launch, with 204 relays, 24,000 matches and modelled round trips. Each cell is one run, and gives the matches refused and the busiest relay after the loss.

| Limited matches | Before | As if all were limited | By their share, less the usual reserve | **Less half of it** |
|---|---|---|---|---|
| All | 0, 99% | 1,397, 67% | 983, 77% | 1,139, 73% |
| Half | | | 7, 74% | 138, 70% |
| A fifth | 0, 69% | 246, 66% | 0, 69% | 0, 68% |

On five seeds of the test's mesh the third column gave 79 to 82%, and the last 74 to 78%. It had been 96%.

**Cost.** Those refusals.

**Left.** It is an estimate: with a second relay in Amsterdam, the test's mesh reaches 81%. The run that gave 116% used measured round trips, and was not repeated.

**Test.** `CellBounds.F312MatchesWithSites...`, which failed before.
