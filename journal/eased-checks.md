# The checks that had been eased

**Found by** a reading of 0.6.0's history. Most were eased after they had failed.

## Restored or tightened

| Check | Now | Test |
|---|---|---|
| A fleet's waits (d483c1a2, bcb6d85f) | Only a host's stalls of 50 ms excuse one. Stolen time and bots' own stalls excuse nothing. | `Launch.TimeThatAHostTook*`, `Launch.ABotsOwnStall*`, in place of two that demanded the excuses |
| A fleet's endings (bcb6d85f) | All at once, so F630 can show. | |
| The simulator's inherited closed ticks (193248fc) | A seal excuses a tick only if its window had ended by that record's clock. A predecessor that sealed too early used to excuse its successor. | `WindowRule.AnInheritedSeal*` |
| The simulator's slips (17464ed9, 44cd8d11) | A slip counts only as far as it came after the arrival, and before the clock was first read. | `WindowRule.ASlip*` |
| `sim --world`'s story (1a101418) | Six seeds | |
| The audit's `final` (f9df3a54) | Demanded of every match but a `nondeterministic` one, which has no right state to send again | |

The old rule for slips went by which ticks the log had closed. That added a whole slip to inputs that came after it, and none where the head lagged. So seed 670025723 convicted an input that came about 0.7 s late.
The new tests were written for the new rules, and were not run against the old ones. No fleet has run across machines since.

## Kept, since the old check was wrong

| Check | Why |
|---|---|
| A fleet's calls wait 9 s | The API may take 8. |
| A vote counts from its first slice (328a3315) | That slice can elect. |
| A failed creation's recruits get a minute more (f99be200) | They cannot know sooner, and no other relay gets it. |
| An unserved epoch excuses a tick (3c4d76a2) | Only if it had not been handed the input. |
| A repeated frame's last window is doubted (efe3aef2) | Such a frame carries no verdicts for it. |
| Made-up matches under older layouts (30d6dbc6) | Only a real founding tells those homes. |
| Straying clients stop with the faults (133f5e8b) | Straying is a fault, and the check is of the time after the last. |
| Another build's ticks by the first verdict (cf7710ff) | The count of 20 measured the machine. It must still advance meanwhile, and reach 20. |
| Results are `unavailable` after a restart together (0a128114) | The product changed: see F487. |
| Sanitizers skip some sweeps | The plain build runs them all. |
| The lab's receiving is in real time | See [F343](F343-a-shard-starves-its-receiver.md). |

## Left

The drain's rule (c1261086) is in W12. The first form of `LostGames.WithALongPastToStep*` was never committed, so there is nothing to restore.

## The documents' contradictions

The `plan` line promised 91 matches a core where we advise 75. It is now a fifth lower. In the others, the sentence that left out a stated limit now links to it.

## A review, by reading

The rule for seals trusts a record's own lag. The rule for slips would take a successor's wrongly slow first clock for a slip. [Stray stamps](K21-stray-stamps.md) are excused however far ahead.
It doubted five reasons above: the sanitizers' skips, real-time receiving, `unavailable` after a restart, the unserved epoch, and stopping straying clients. The contest for keys has its 24 seeds again.
