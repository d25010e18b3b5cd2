# F241: a calendar that was briefly ahead made a relay's recordings old

**How it showed.** One relay's calendar was a day ahead for 2 s. Two drains later exited with 0, and 8 of the newest 100 recordings were gone, while 90 of 100 older ones stayed.

**Cause.** A file's time was the greatest date that its machine had ever shown. Relays compare ages, and one that is full lets go of what is old.

| Option | |
|---|---|
| Follow the calendar back too | What was written during the step is then dated in the future. Clamping those dates would let a step *back* age everything. |
| The mesh's agreed calendar, as results have | It mends the script. But sites often share a source of time, and the file would keep their common step for good. And pieces need dates while there is no agreement. |
| **The monotonic clock** | Built. Only ages ever leave a file, so it needs no date while it is open. |

A calendar is needed only for the time that the file was closed, and that comes from the agreed one. The file notes by how much its own time leads it, whenever that has changed by 2 s.
Until the mesh agrees, ages are too young, which drops nothing. Pieces that came meanwhile move on with the file's time, or the downtime would age them too.
A file of 0.5.0 has no such note, and its lead is 0.

**Not covered.** Most sites' calendars stepping while a relay is down do age its recordings. A file that 0.5.0 has already dated ahead keeps that gap between its older and newer recordings.
A monotonic clock that is 3% off gives ages that are 3% off, well inside the eighth that [F115](F115-newest-recordings-taken-for-old.md) allows.

**Tests.** `OnDisk.NoStepOfTheCalendarChangesAnAge`, `OnDisk.TheTimeThatARelayWasDownAgesOnlyWhatItHadBefore`, and the simulator's check of ages.

## A step while the relay is down

The calendar says for how long a file was closed, so a step in that time aged all of its recordings. Other relays know better: they have copies of the same recordings, aged by their monotonic clocks.

**Fix.** Once its file has the date, a relay sweeps. If another's copy, which has the end as ours does, is younger by over an eighth and 10 s, the file takes the difference off the time for which it was closed, and never more than that time.

Giving each recording the age of its youngest copy was dropped on paper. Those with no other copy in reach would have stayed old, and gone before older ones. One shift of all keeps their order.

**Cost.** One more sweep after a start, if the mesh agrees on the date only after the first. One update of every row after such a step.

**Not covered.** A relay that shares no recording with any that ran through the step has nothing to compare. If the whole mesh was down, all age alike, and no order changes.

**Test.** `Ages.F241*` was a day off without the fix.
