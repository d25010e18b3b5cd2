# What the full launch convicted

`scenarios/fleet/launch.toml` on 256 machines (d094e38d) fell into 849,000 takeovers. Of its 2,140 violations, 2,126 are long waits. The other 14 looked like wrong answers, and five matches had no result.
Only the machines' summaries were fetched. The histories of those matches were written, and went with the machines.

| | Proved | Inferred |
|---|---|---|
| 14 frames that "lack" an acknowledged input | The checker said that of right frames, behind long queues. It is mended (F1970). | That the launch's 14 were such frames. |
| 5 matches with no result | Each was created with both standbys in Frankfurt. Slow members of a cell cause that, in 0.7.0 too (F1971, open). | That they still were when it died, and that this was the launch's cause. |

## The 14 frames

Each reads like "head 8520 of epoch 1 lacks player 3's seq 7264 at tick 8520, which was already acknowledged". They are in 8 matches, among 1.1 billion provisional states that were checked. No confirmed state or result that could be checked differed from its replay, but 18,655 of the results could not be.
The summaries cut no evidence of this kind: that begins at a machine's 51st violation, and none had over three.

My first guesses were a deposed authority's queued frame, as in [F1860](F1860-a-frame-timed-after-a-stall.md), and a held-back frame that was dated wrongly. Two things spoke against them.

- Only a later epoch's verdict convicts a deposed frame. In five of the eight matches no wired player saw a later epoch. Two had one, and one left no trace in the summaries.
- In four of the 14 the input is for the head's own tick. Within one epoch, that needs a verdict which came with that very frame, or with an older one. No frame carries a verdict for a tick past its head.

So the checker had probably credited verdicts to a frame that did not bring them.

### The cause

A client that has missed the last frames gets the final state alone, and its last verdicts from the result. It closes a round trip later, once the relay knows that it has every event.
The checker learned which state was final only from that closing. But the lab stops a match's bots 2 s after the API says that it is saved. Behind a long queue, that can fall between the two.
The diary then has no closing, and the verdicts were credited to the player's last frame. That frame and the other players' later ones were held to inputs that had not yet arrived when they were made.

### Provoking it

Four sites on loopback, each with a relay and an entry relay, played 60 matches at a time. Some players' lines stalled for 1.2 s, and others took 500 ms each way and lost 30%.
The last two runs also had a player who was 90 ms late and one with 150 ms of jitter in each match, to be held back.
Each record was also checked as a fleet checks it: no frame timed, no delivery noted, no succession known, and the whole match one trouble. The counts below are from that check.

| Faults | Matches | Takeovers | Provisional states checked | Convictions before | After |
|---|---|---|---|---|---|
| Two relays paused for 1.2 s, every 3 s | 522 | 156 | 158,672 | **15** | 0 |
| A relay and an entry relay paused, every 1.3 s | 241 | 438 | 517,390 | 0 | 0 |
| Trunks that stall for 1.3 s, every 3 s on average | 310 | 1,550 | 168,367 | **6** | 0 |

I read the diaries of all 21. In each, the verdict came in the same microsecond as the final state, 2.2 to 6.0 s after that player's last frame, and the bot was stopped 32 to 954 ms later with no closing.
They look like the launch's, too: runs of up to three heads that lack one input, often of the head's own tick.

The simulator's diaries, checked as a fleet's with the mended checker, had no violation in 1,000 seeds, nor in 1,000 with `--entries`.

### The mend

| Option | |
|---|---|
| Let the bots stay until they close | Any limit leaves the same gap, and in the launch some waits lasted minutes. |
| Owe no frame a verdict that came at another time than a frame | That would excuse a client which gave verdicts early. |
| Write in the diary that a state is final | It is as exact, but the provoked records could not have been checked again. |
| **Take the final tick from the API's result too** | Built. The history holds it already. |

The rule itself is unchanged. A verdict belongs to no frame only if it came at the very moment of the final state, and no frame did. The final state must still hold the input, and so must that player's next frame.
`Checker.F1970...` failed without the change, and shows that a verdict at any other moment, or with any other state, still convicts.

**Not covered.** If the lab gives up before the API has answered, and the client has not closed either, the false conviction remains. And nothing here proves the launch's frames right, least of all in the two matches that had later epochs.
The next large run should fetch the history of each match with such a violation before it gives the machines back.

### What else those runs said

They had 63 complaints that play resumed late. In 61 it was one player, on one of the two bad lines. One more match had only such players.
In the last, wired players waited 1.25 s while the authority and a second relay were paused for 1.2 s, and the lab believed that the second had no seat. Play went on in the same epoch as the pause ended, as it would if it had one.
The lab reads seats only when a match becomes whole or is handed off, so its belief may have been stale. That is not settled.

## The five matches

Frankfurt died at 145.0 s.

| Matches | Creation answered at | Seats in that answer | Last frame |
|---|---|---|---|
| 3 | 125.7 to 126.0 s | stockholm-joined-1, frankfurt-joined-12, frankfurt-joined-23 | 145.11 to 145.18 s |
| 1 | 144.5 s | warsaw-1, frankfurt-joined-13, frankfurt-joined-7 | 145.01 s |
| 1 | 147.6 s | The same | None |

Four played in epoch 1 until the kill, and stopped within a lease of it, though their authority lived. That is what the death of both standbys does. The fifth was seated on relays that were dead when its answer came, so that answer was slow: one in a hundred took over 13 s.
No later look-up showed other seats, but the lab does not record whether any was answered. Nothing suggests a match that vanished with a majority alive.
`unavailable` is the right answer for them, since a mesh with joined relays cannot prove a loss. Promise 5 allows it: two of three seats were dead at one time, and no result had been saved.

### Why two seats were at one site

A second relay of a used site fills in when no other site is in reach. That is [F710](F710-fill-in-gives-a-site-the-majority.md), a trade that was weighed on three sites. This mesh had 48.

A relay that leaves an invitation unanswered for 400 ms, or fails to catch up, is avoided for 1.2 s. While it counts as up, no relay outside the cell is asked in its place, so that congestion gains a thread no peers.
`TwoCells.NoLoadOrFailedInvitationTakesASeatOutOfTheCell` holds placement to that. So when the cell's other members are all being avoided, `choose_standby` has no answer, and `seek_site_mates` takes that for "no further site in reach".
That was first read from the code, and is provoked below. The only other way there is that all 46 other sites seemed down or had refused.

The summaries name the first seats of 65,409 matches that had long waits. Of those, 88 were created with two seats at one site, at least 21 of them in Frankfurt. Such a match is not `whole`, its creation says so, and its authority keeps looking for a third site.
Three of the five seem to have stayed so for 19 s.

The launch's aim, to lose no match with a site, is therefore missed, and F710's argument does not excuse it: a third site existed.

### Provoking F1971

A story has eight sites of two relays each. A match is created at site a. Its cell's members at c and d answer probes, but whatever is sent to their shards is dropped. The other 14 relays are well. After 5 s, site b dies.

| Seeds 1 to 5 | Created on only two sites | Still so after 5 s | Not saved once site b is dead |
|---|---|---|---|
| 0.7.0 | 5 | 3 | 3 |
| 0.8.0 | 5 | 3 | 3 |
| With the mend | 0 | 0 | 0 |

So the cause is as it was read, and it is not new: 0.7.0 fails on the same seeds. No site needs to seem down, since the mend finds its spare in the same view of the mesh.
I did not trace how two of the matches found a third site. The story drops datagrams where the launch queued them, so it shows that this way exists, and not that the launch took it.

### A mend, not landed

[tried/a-spare-at-an-unused-site.patch](tried/a-spare-at-an-unused-site.patch) has the story and the mend. Wherever a group of several seats was about to invite a site mate, it first invites the nearest spare at an unused site. If there is none, the site mate is asked as before.

| Option | |
|---|---|
| Let `choose_standby` leave the cell whenever its members are avoided | Not built. Any slow member would gain a thread a peer, which `NoLoadOrFailedInvitationTakesASeatOutOfTheCell` forbids. |
| Seat no site mate while an avoided member is up | Not built. The match would stay a pair for as long as the overload lasts. |
| **Ask a spare only in a site mate's place** | Built. It sends an invitation only where one would have been sent anyway. |

It breaks none of the 1,440 mesh, control and story tests, and `NoLoadOrFailedInvitationTakesASeatOutOfTheCell` is unchanged. Simulator seeds 1 to 350 broke no promise. There was no time for more, and I did not count how many of them reach the new choice.

Before it can land, it needs these:

- **A run in overload, at scale.** When spares are slow too, a match asks one after another, each for 400 ms, and in a large mesh never runs out of them. It may stay a pair where it had three seats, and its thread may gain many more peers than site mates would have been.
  Count seats by site, pairs, failed creations and each thread's peers, with and without it.
- **A decision on distance.** The nearest spare may be across an ocean, and is still taken before a site mate.
- **A way out for a group that already has two seats at one site.** It has three seats, so it asks for no fill-in, and goes on asking only the slow members. With the mend it can get there only while no spare is usable.
- The rest of CI: 2,000 seeds, the other kinds of seed, the tests on real relays, the sanitizers and clang-tidy. And a story for each of the two other callers, a drain and a pair that has lost its lease.
