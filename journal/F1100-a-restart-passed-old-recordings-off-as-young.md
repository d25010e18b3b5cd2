# F1100: a relay that came back passed its oldest recordings off as young

**Found by** a tester, with `restart-evicts-newer-recordings`. In a full mesh one relay was killed for 30 s. With no new match, 22 of 820 recordings were then evicted while older ones stayed, and 43 after an upgrade. 0.6.0 lost none.

**Cause.** A file learns for how long it was closed only once the mesh agrees on the date. [F241](F241-recordings-age-by-the-monotonic-clock.md) held that ages which are too young meanwhile drop nothing. They do, in two ways.
The relay's copies were dated too young at full relays, and displaced newer recordings. And a draining relay took it for one that had evicted all of that age, and let recordings go.

**Fix.** Each answer says whether its ages still lack the downtime. Every sweep asks again for up to 5 s, and the check before evictions does not begin at all.
If no date comes, such ages decide nothing that cannot be undone: copies from or to that relay go only into spare room, and no drain lets a recording go.

Waiting for the date without limit was left out. Two sites whose calendars are an hour apart never agree, and would make no second copy and never catch up.

**Cost.** One byte in each answer. Mending and a drain begin a second or two later after a start, and each sweep 5 s later while there is no date. A drain in a full mesh can then exit with 1.

**Not covered.** A copy that goes into spare room while there is no date stays too young by the downtime. So it is evicted late, and its source may take its own dates for a stepped calendar's and move them.

**Tests.** `AfterDowntime.*`. Three failed before the fix, and `NorOneToWhichNoDateComes` fails without its one condition. `SecondCopiesAreMade...` guards against an endless wait, and passed before.
The script now loses none in three runs, nor with `--upgrade`.
The last check of `SecondCopiesAreMade...` shows what is not covered, and is expected to fail.

## A copy carries its date while its age is in doubt

This closes what was not covered. A file that lacks its downtime still knows how its own time stood to the mesh's calendar, so it knows when each recording was written. Its holdings and offers carry that date, and the taker
keeps the older of what the date and the age give. So the copy is as old as it would have been had the date come at once.

| The taker | |
|---|---|
| Knows the date, or has known it since its start | Converts at once, by its own lead. |
| Has restarted too | Converts by the lead on its disk, and again when a date comes. |
| Has never known one | Keeps the date in memory until one comes, and passes it on meanwhile. |

The first try still failed its test, with 19 s for 95. The taker had had nothing to store while there was a date, and a lapse of the agreement withdrew the date from its store. The store now keeps the last one.

Dates in place of all ages were left out, since a step of the calendars would then show in every copy ([F241](F241-recordings-age-by-the-monotonic-clock.md)). So was moving an undated taker's time up to the date that it is offered:
one source whose calendar had been wrong would age all that the taker has.

**Cost.** One byte in each answer and each offer from a disk, and eight more while there is no date.

**Left.** A file that has never known a date, and restarts again before it does, cannot date anything that it holds. Such copies too are then as young as they came.

**Tests.** The last check of `SecondCopiesAreMade...` was expected to fail, and holds. `OnDisk.F1100...` has the three takers.
