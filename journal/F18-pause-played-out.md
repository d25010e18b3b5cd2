# F18: an authority that woke played out its whole pause

**Found by** the independent test of failover, on a mesh of two sites, where nobody can take over. After a pause of 25 s a match of 20 s was saved
as `finished` within two seconds. After a pause of over a minute, players were timed out and live matches ended as `abandoned`.

**Cause.** The clock slipped only when a seat took office. One that kept office followed its old clock through the pause, with no
inputs. `Sessions::time_out` also took the datagrams that the kernel had dropped meanwhile for the players' silence.

**Fix.** One rule serves for successors and incumbents alike: the clock is never more than 52 ticks past the committed head
(`Referee::keep_time`). Three things had to go with it.

- Standbys keep the earliest clock that any record has shown, so a successor would have undone the slip. A record now has a flag that
  says "the clock has slipped", at which they start again. The flag is in the record's header and not among its entries, so recordings keep their format.
- A relay that resigns after 3 s and is then elected again has its own 52 uncommitted ticks in its log, and would have added 52 more. A
  successor counts from its log's head only if that is within a window of what it knows to be committed.
- A thread that wakes reads a backlog, and its idea of "now" climbs through the pause. It slips to the moment of waking at once.

Nobody is timed out in the 5 s after a thread wakes.

**Cost.** Commits that take over 52 ticks now slow the match, where they used to delay only its frames. That is 406 ms at 128 Hz, by which
time clients have nearly run out of open inputs. A record's header takes a second byte from epoch 16, and not from 32.

**The simulator** assumed one clock for each epoch. After a slip it found nothing late, and in seed 167 it convicted a right refusal, having
taken the slipped clock for the one that the input had met. It now keeps the clocks before and after apart. An input that came before a slip is not
judged if no lead had yet shown that epoch's clock. Judging it by the time at which the records left was tried, and convicted a right refusal in
seed 1194: a starved relay had sent them a second late.

**Tests.** `Standstill.*` in `tests/stories/standstill_test.cpp`, and `Stall.TheMatchGoesOnWhereItStopped`. All failed before the fix
but `ASuccessorDoesNotUndoASlip`, which guards the flag: the old code had no slip to undo.
