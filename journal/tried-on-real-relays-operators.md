# The operator's fixes, tried on real relays

A model that wrote none of these fixes followed the manual on loopback, while matches were created, ended and saved. A *read* asks one listed relay for one saved result, and compares it with the first answer.
Each line is one run unless it says otherwise, so rare races may have been missed.

## Found

| Id | What | State |
|---|---|---|
| [F1490](F1490-recruits-of-a-failed-birth.md) | Killing joined founders left recruits that held routine drains for a day. | Mended |
| F1491 | In a `founded` mesh whose folders were all empty, a joined relay created matches, whose results would have been left behind. Only listed relays knew of the state. | Mended: they now report it as a state of their disks, which every founder consults. `AJoinedRelay.F1491...` failed before, and real relays now answer 503. |
| [F1492](F1492-probes-chased-a-far-limit.md) | A quiet relay on lossy trunks kept probing. | Mended |

## Held

| Area | What was done | Outcome |
|---|---|---|
| Site ids | 5 listed and 4 joined relays, and 4 played matches with `sites`. 12 shuffles of the names, each reloaded on 1 to 4 relays, with a kill or a drain after each | No seat at an excluded site in 969 looks, no player closed, 1,010 reads right. An exchange without ids was refused. 25 of 231 creations got 400 while the names differed. |
| Ids on show | After a renaming: status, metrics, matches, relays, activity, the feed, refusals, `status`, `mesh check` and 9 logs | No id in the text. Tickets were not decoded for it. |
| Upgrade from 0.7.0 | 60 results, 2 recordings and a cursor; stop, upgrade, `founded`, an exchange of names, a rolling restart | 560 reads right, and the cursor missed nothing. The recordings were unchanged, and replayed with the old module. |
| `layout` first | A relay was added while one disk was full, and again while one folder was unwritable | The full one took the file. The other refused it with the cause, took an edit that needs no disk, and would not start. So too on a read-only mount. |
| Going back | 3 removals, taken back a relay at a time by reloads or by restarts | A match was created and saved within 0.2 s at each of 15 steps. The two removals that were waited for caught up in 0.5 s. 1,032 reads right. |
| The kept folder | All data folders were renamed under load, and a relay was added | `data_folder_moved`, no stray folder, 220 reads right. |
| `founded` | Every folder empty; one put back; every disk restored, with and without the line; a new mesh with the line | `unavailable` and no denial, then 220 reads right each time. The new mesh names the cause, and starts once the line is out. |
| `expired_through` | The line that relays asked for, a restore of every disk, and a line with a wrong check | The restored results stayed expired, also with the line taken out again. The wrong line hid 50 results, and all came back without it. |
| Rotation, 3 runs | 5 joined relays, and at each step a killed listed relay, a drain and a new join | Every join succeeded, no player closed, and the old secret alone was refused. 984 reads right. |
| Hidden seats | Both entry relays were killed during reissues and ping tickets. Then each listed relay restarted, one with an empty disk | None of 320 tickets had a seat's address, which the same check found in a direct ticket. 73 calls got 503. |

Three things are as designed, but may surprise.

- A relay that joins during a renaming reads `--site` by the file of whichever relay answers. With names exchanged, it joined the other site in 2 of 7 tries.
- One old folder ends a founded mesh's doubt for all. A recording that was only on the other old folders then answered 410. So put them all back before starting any.
- For a minute after the last entry relay is killed, tickets still name it.

Not tried: a disk that hangs during a reload, meshes of more than six sites, and real distances.

## The checks that were changed

| Check | Verdict |
|---|---|
| The renaming tests, replaced by `RandomEdits.*`, `RandomRenamings.*`, `ARenamedSite.*` and `SiteIds.*` | As strict for what remains. The walk demands the exact set of relays. The old inputs are now refused, which `SiteIds.*` checks. F859's case is given up, as [site ids](site-ids.md) says. |
| `Survival.AMatchThatIsLimitedToSitesFollows...` | The same assertions, on a renaming in its new form. |
| `Secrets.F952...`, `Joining.F952...`, `Joining.ARelayFollowsTokens...` | As strict or more: they look at the wire. |
| `Secrets.OneReloadMayEnd...` | As strict: it checks the two things that the deleted function decided. |
| `EntriesTest.F873NorDoesItOnce...` and its successors | Stricter: real relays, four kinds of call, restarts and a lost disk. |
| The copies of `moved-relay-takes-forbidden-seats` and `other-file-drain-loses-results` | The scripts are identical, and their rig differs by one line that writes each `id`. As strict. Read, and not run again. |
| `Relays.OneWhoseFolderHasBecomeAnothers...` | The same assertion, still reached after the store has failed. |
| `Expiry.WhatWasDueStaysGone...`, `LayoutFile.WithNoRetentionAsks...` | The old case is kept whole, and the form of the line is pinned. |
| `SqliteStore.F1203ALogThatWasOnlyDown...` | As strict. Its new argument is what the feed passes, and two new tests demand a gap in the neighbouring cases. |
| `World::conclude` (F706) | **Looser than it had to be.** It gave `--give-up-seats` to recruits of failed creations, which hid F1490. They must leave by themselves again. For the last seat of a lost match, the weaker demand is the new promise. |
| `JoinedSeats.ThatVanishWithAMatch...` | **Had lost its final `conclude()`**, and with it the check of the feed. Put back. |
| `JoinedRelays.ThatVanishWithNoSeat...`, and the wrong rules `forgotten-is-dead` and `drain-skips-roll-call` | They follow the new promise. The wrong rules were read, and not run. |
