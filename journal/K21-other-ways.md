# K21: the other way was found late, or taken for a full line

**Found by** the simulator. Each story failed without its fix.

| Seeds | Cause | Fix | Story (`Resuming.K21`) |
|---|---|---|---|
| 661010944, entries | The trunk to an entry relay was cut one way. The client's copies came by its other entry, but only direct players were ever sent a frame by a detour | Any player is | `FramesGoByTheOtherEntry...` |
| Two of a private build | The new way was 100 ms longer. The frames' controller took that for a queue, and sent a few a second | The first frame by a new way may raise the least round trip, by up to twice the trunk's. Not if a queue stood before | `ALongerWay...` |
| 41084405, of an earlier sweep | An earlier alarm had spent the budget for copies, so they went 500 ms apart | They go 150 ms apart, and thin out to 500 as this alarm lasts | `AnEarlierAlarm...` |

**Cost.** About two more copies for each standby in an alarm's first second. The last fix needs the new library.

## Left

A private build drew one lone fault in every run. These missed the second, before and after the fixes here and [for frames in pieces](K21-K28-frames-in-pieces.md):

| Runs | Before | After |
|---|---|---|
| 12,000 with views of 3.6 kB or more | 5 | 0 |
| 12,000 such, behind entry relays | 7 | 3 |
| 20,000 with any views, behind entry relays | 4 | 2 |

In one of the five, the near entry's trunk was cut on the way up, and the other entry refused the player's copies for a second (`kCopyGapMax`). With 250 ms that run passes.
The change was not made: two stories failed to show the wait, and its cost on full links was not measured.

`FarEntry.ItsDistanceIsNotTakenForAQueue` fails on 5 of 16 other seeds, where it failed on 4.
