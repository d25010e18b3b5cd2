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

## Sponsors

A restarted home now votes once it has copied from one other member of every majority, each of which could vote itself at the time: three of five homes, or two of four. No disk is trusted, so this serves an old or empty one too.
Three more conditions each close a race.

| Condition | Without it |
|---|---|
| A sponsor knew our stint before it listed its rows | It could take a row just afterwards, and our answer from before the restart would still count. |
| An answer counts only beside those of homes that know its stint | A home that has restarted since knows none, and would not object to that old answer. |
| A later beacon shows the sponsor in the same stint | It could have dropped a damaged row between listing and fetching. |

**Evidence.** `KeyContest.NorWhileAHomeIsDead...` binds keys on a bare majority, kills a home, and restarts the rest with whole, old or empty folders. None of 500 seeds gave a second match.
Of 167 seeds, 4 did if every home sponsors, and 1 if one sponsor fewer is enough. The suite's 12 seeds are too few for that, but `NoKeyGetsASecondMatchFromAnOldFolder...` convicts both. 200 seeds of `churn --keys` hold too.
The three conditions above rest on argument: no test fails without them.

**Cost.** Under 20 bytes for each page of a first pass.

## What is left

**Three homes, where no fix is possible.** A key may be on the dead home and the restarted one alone. If that one's whole folder is an old copy, it and the third are, byte for byte, two homes that never saw the key.
The third could vouch that it took over everything in a drain. That was dropped on paper: beyond a partition it misses a whole later run, so one old disk would give a key two matches.

The same goes for any restart that leaves no majority of homes with a vote, as of two of five at once while a third is dead.

**F330.** A change of homes cannot end while a relay is down. Keys could go on if a new home had met enough of each *former* set of homes. But of three former homes that is all of them, by the argument above, and the test has three.
With five it fails if two take the edit back beyond a partition, and join the silent one. So they wait until the dead relay is back or removed.

**Tests.** `KeyedCreation.GoesOnWhileTwoEntryRelaysAreOff...` was expected to fail before its fix. So was `GoesOnWhileOneHomeIsDead...`, until there were sponsors. `GoesOnWhileOneOfThree...` still is.
