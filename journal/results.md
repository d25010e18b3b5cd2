# Where results live, and how lost copies come back

**Problem.** A result must be on two sites before anyone hears "saved", and "no such result" must never be said of one
that was. Disks come back empty, old or corrupt, the mesh file changes, and there will be tens of millions of results.

## Five copies, not three

The design wrote to three of the five homes. Working through "three homes down" showed the trouble: the write has to
fall back on homes four and five, so any two homes may hold the only copies. Suppose those are four and five, four loses
its disk and five is down. If four does not count itself a keeper, it fetches nothing, and four homes truthfully say no.
So every home must repair every result anyway, and then writing to all five is simpler than choosing three: no failure
detection on the write path, the fastest two answer, and all homes' digests agree. It costs 614 bytes on two more
relays. At 400 results a second, all five copies come to about 100 MB a day on each of 1,000.

Writing to stand-in sites when four homes are down was rejected without being built. A home that was only cut off, not
restarted, would still think itself caught up and deny the result. Waiting costs time and nothing else.

## "Caught up" is per slot and per peer

The first idea was one flag, set when a relay had synced with all peers but one. It is wrong: A and B hold a result, A
loses its disk, B is down, A syncs with everyone else and joins three others in saying no. A must have synced with *B*.
`NoSuchResult.IsNotSaidWhileTheLastCopyIsOutOfReach` is that story. Requiring every relay instead would be right, but
among 1,000 some are always down. So the slot's own homes are all required, and the rest, who matter only after a change
of the file, may lack one site or 5%.

## Repair: digests, not cursors

| Option | For | Against |
|---|---|---|
| List every id at each start | Trivial | 16 MB from each peer per million results, even for an intact disk |
| A cursor into each peer's log, stored with the rows | Cost follows what was missed | A restored old disk reuses positions, so logs need timelines; a changed mesh or one rotten row means starting from zero |
| Digests of slots, then of sixteenths (built) | One stateless rule for all four cases; it checks what is really there | Each differing slot costs a round trip and an index scan |

The first two were reasoned about, not built. With a million results on five relays (`mesh_scale repair`): an intact
disk is caught up in 1.0 s and 0.4 MB, one that missed 4,000 results in 5.4 s and 7.5 MB, an empty one in 63 s and 734
MB, of which 520 MB are the results. Each of the four peers' passes starts at a random slot, so they seldom fetch the
same results, and a lock on slots was not worth adding.

Homes are a function of a slot and not of the whole id because of this: a peer can then say what it holds *for me*
without looking at any row.

## A reader must not take one copy for "saved"

A copy can exist that was never saved. Insisting on two copies at each read would make a saved result unreadable when
one site is left. So once the writer has two answers it marks the copies *settled*, and a reader who finds only one
unsettled copy finishes the write itself.

## The store

With two million rows (`mesh_scale store`): 258 puts a second with a sync each, 13,400 in groups of 200. One sync each
would not carry 400 results a second on a five-relay mesh; that is why the store takes every waiting job at once. The
digests are a table updated in the same transaction, so opening takes 1 ms and reads no result.

## Presumed lost

At first any two homes could say it. The simulator found the small side of a partition telling players that a match was
lost while the other side saved it, and a client that hears that leaves for good. A majority of homes is now needed.
That alone would leave a five-site mesh that lost all three seats answering "unavailable" for ever, so two homes may
still tell the backend, after twice as long.

## Broken links

Saving assumed that an authority reaches two homes, and ending that the relay asked reaches the authority. Among 1,000
relays a typical one could not reach 3 to 9 others. The mock mesh showed three failures with every relay concerned up:

| Broken | What happened |
|---|---|
| The relay asked, to the authority | Every request to end the match was `unavailable`, for as long as the backend kept to that relay. The lab does. |
| The authority, to all live homes but one | The match never heard "saved", so it kept its seats and its players. |
| The authority, to every home | The same, and the running match was presumed lost. |

| Option | Verdict |
|---|---|
| A home that holds the only copy completes the write | It needs one home in reach, and does nothing for ending |
| The authority hands off when it cannot save | The heir may be no better, and it too does nothing for ending |
| Standbys pass requests on | It does nothing for the homes |
| Any unanswered question also goes through a random third relay | Built: one rule for all three |

It starts on a timer and not on the probes' verdict, because among 1,000 relays a far one is probed only every 25 s. For the
same reason the answer follows the question's way back. Only questions open a way back: if answers did too, two relays
could keep each other's detours open for ever. A courier drops what waited through its own pause, since "saved" rests on
two homes' words being fresh. Four homes that are really down still mean waiting, for the reason given above.

## Memory under churn

A 45-minute soak rose from 58 to 72 MiB with short matches, and not with long ones. The suspect was SQLite's page cache,
which was allowed 16 MiB and fills only as results are written. Three relays took 400 matches a second, each ended at
once, for 200 s: one relay's resident MiB, after so many results.

| Build | 8,000 | 16,000 | 24,000 | 48,000 | 80,000 |
|---|---|---|---|---|---|
| 6fa9d79 | 71 | 78 | 79 | 81 | 81 |
| The same but for a 2 MiB cache | 63 | 63 | 63 | 63 | 63 |
| With the feed, and 2 MiB | 69 | 70 | 70 | 70 | 70 |

The kernel caches the file anyway. With two million rows the store still takes 9,000 puts a second in groups, now with an
ending each, on a loaded machine (it was 13,400).

## Answers that straddle a change of the mesh file

Of 735,000 seeds, 11 said "running" of a saved result. In each, the result was on two homes, and one of those had its site dropped from the mesh file.
An inquiry forgot what the homes had told it only when it next asked, up to 200 ms later. Until then it weighed the old homes' "I have none" against a
set with one home fewer, and "all but one" came true. The same slip could give "no such match", which the simulator had never hit, and a test now shows it. Each open
inquiry now starts again under a new number, so that late answers are dropped too. In one of the 11 the other copy's disk had been emptied as well. So a match
that is ending counts as running only while its authority answers.
