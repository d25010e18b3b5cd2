# F729: orderly restarts refused every creation id

**Found by** a tester's `doors/restart-refuses-creation-ids` and `doors/stopped-entry-relays-refuse-ids`.

**Causes.** A restarted home votes only once it has compared with *every* fellow home, a dead one too. And two silent entry relays counted as two silent sites, though they hold nothing.

**Fix.** Entry relays no longer count, which also lets unknown ids be denied.

## A fix for the dead home that was undone (F931)

A row that was chosen is on a majority, so a home that may have forgotten it need only meet one other member of every majority. A home whose disk seemed whole was therefore let vote with one of four or five homes unmet.
That passed its tests and 20 seeds of churn. Within half an hour a tester gave keys second matches in two ways, where 0.6.0 says 503:

- `old-folder-and-new-disk-double-match`. The one other member had an empty disk. It could not vote, but to have compared with it still counted.
- `restarted-newcomers-double-match`. New homes restarted before their second pass, and forgot that they owed one.

The mistake was to count a comparison with a home that could not vouch for itself. A wrong answer is worse than a refusal, so the rule was taken out.

## What is left

**Three homes, where no fix is possible.** A key may be on the dead home and the restarted one alone. If that one's whole folder is an old copy, it and the third are, byte for byte, two homes that never saw the key.
The third could vouch that it took over everything in a drain. That was dropped on paper: beyond a partition it misses a whole later run, so one old disk would give a key two matches.

**Four or five homes.** To try: count only comparisons with homes that say that they may vote themselves.

**F330.** A change of homes cannot end while a relay is down. Keys could go on if a new home had met enough of each *former* set of homes. But of three former homes that is all of them, by the argument above, and the test has three.
With five it fails if two take the edit back beyond a partition, and join the silent one. So they wait until the dead relay is back or removed.

**Tests.** `KeyedCreation.GoesOnWhileTwoEntryRelaysAreOff...` was expected to fail until now. `NoKeyGetsASecondMatchFromAnOldFolder...` fails with the rule that was undone. The other two `GoesOnWhile...` are expected to fail.
