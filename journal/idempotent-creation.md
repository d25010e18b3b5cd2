# A repeated creation gets the same match

**Problem.** A backend whose reply was lost had to ask again, and got a second match. Two of its workers could each hand out half of the tickets.

The id cannot come from the key: two groups beyond a partition would then found one match. So a match is founded as ever, and the key is *bound* to it before any ticket leaves.
The question was where a binding lives. The first four options were dropped on paper.

| Option | What breaks it |
|---|---|
| One row for each key; the first write wins; a majority decides | Three rivals can split the vote for good. And with A on three homes and B on two, one emptied disk that refills with B gives B the majority. Repair compares only ids, so the loser is never corrected. |
| The same, and a second row once it is decided | It still sticks on a split vote, and repair turns one stray vote into five. |
| Paxos with promises in memory | A restarted home grants a lower ballot than that of a stray binding, which later wins. |
| Paxos with a table of its own | A new format, and a second repair, custody and expiry for rows that change. |
| **Disk Paxos on rows that never change** | Built. |

A row's id is 12 bytes of the key's hash, and then its ballot and phase. So rivals' rows have different ids, repair's union of sets is exactly the right merge, and a home's whole part is "store this, and list the range".
`results.db` keeps its format. A repeat writes nothing: it offers the claim of ballot 0, which is there already, and finds the same binding on top at most homes.

## Disks that forget

- A home answers only while it is caught up with the key's slot, under the asker's mesh file.
- Two rivals may claim one ballot. A claim holds the run of the home that took it, so one that came by repair is granted to nobody.
- A home can answer, lose its disk, and catch up before the others have the row. So each answer names the stints of all the homes, and answers that disagree are asked for again.

## F330: caught up for a result is not caught up for a vote

A change of homes ends once two new homes of each slot have compared with everybody. The other three then counted as caught up if they had compared with those two, even *before* the two had the rows.
On the mock mesh one site grew to eight, with three of a key's new homes on slow disks. When the first site died 1.3 to 1.9 s after its reload, the key got a second match: 4 of the 11 times tried.

| Option | Outcome |
|---|---|
| A change ends only when most homes are thorough | On paper. It slows every change for results too, and one of the three may then lose its disk and refill from stale passes. |
| Only a home that has itself compared with everybody votes | On paper. With one dead relay anywhere, each home that restarts would stop voting. |
| Compare again when a key is asked for | On paper. A home that died before the first key would leave keys unavailable in a mesh that had called itself caught up. |
| **Compare with the fellow homes again once the change has ended** | Built (`Repair::may_vote`). Status waits for that pass too. |

An empty disk may have missed the whole change, so it makes the second pass too, unless it has met every relay. A new mesh and a plain restart make none.
The price: keys are unavailable until a change has ended, and if a home dies in the pass that follows, its keys stay so until it is back or removed.

On six real relays and a joined one, 20,458 requests that raced for 506 keys got no second match through 42 kills, pauses, and old or empty disks.

## Costs

A creation without a key does nothing more. With one, it waits twice more for a majority of the key's homes and their disks. Founding during the claim would hide one of those, but every repeat would then found a match.
Among five relays on loopback, the medians of 60 were 31.9 ms without a key, 35.8 ms with a new one, and 1.8 ms for a repeat. The slowest were 43, 267 and 6 ms, on a busy machine.
Each key leaves two rows on each home, and one or two more for each attempt that failed or lost.

A key needs more of the mesh than a creation does: most of its own homes, caught up, where a new match may pick any slot with two. No relay stands in for a drained home.

## What the tests can see

120 seeds of `churn --keys` gave 25,000 repeats their match, and none a second. But 12 seeds also passed with homes that answer before they have caught up, since that sweep loses few disks.
So `NoKeyGetsASecondMatch...` loses one disk after another. It convicts that mistake in 4 of 60 seeds, and the real code in none. The suite runs 24 of those seeds, or two under the sanitizers. It misses a home that leaves its run out of a claim, which no test covers.

**Tests.** `KeyedCreation.*`, `RepeatedCreation.*` in the simulator, `backend.faults_test.Creations` on real relays, and `mesh_scale churn --keys`.
