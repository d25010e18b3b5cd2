# F710: a fill-in gives one site the majority (open: a trade)

**Found by** a tester, with `fill-in-seat-loses-match-with-site`. The relays are a, b1, b2 and c. While c is cut off, b2 takes its seat. Then site b dies, and the match is lost, though a and c live.

## No rule saves both cases

Seats are in memory, and silence does not tell a death from a cut. Take any rule for seats, votes and timers, and three runs. In each, c falls silent, and much later a and site b stop hearing each other.

| Run | c | Then | To save the match |
|---|---|---|---|
| 1 | is dead | a dies | b1 and b2 must confirm inputs by themselves |
| 2 | is cut off | site b dies, and c reaches a again | a and c must |
| 3 | is cut off | site b is cut off, and c reaches a again | |

b1 and b2 receive the same in runs 1 and 3, and a and c in runs 2 and 3. So a rule that saves both 1 and 2 confirms two histories in run 3. It must give one up, and only proof of a death can change that.

The script does give such proof, since it restarts b1 and b2, which then say that they have no seats. But a and c could go on only if they also knew that site b had confirmed nothing without them. Take a fourth run:
as run 3, and after b1 and b2 have confirmed inputs, both crash and restart. To a and c it is the script, and to go on would take confirmed inputs back. To tell them apart, a seat would have to write to its disk before
it votes in a takeover, and the disk would have to prove that it is not an older copy. A running match waits for no disk, and an older copy cannot be told from the true one.

A watcher's word that a process has died would do, had it also told of every vote. A site that loses its power or its network sends none, so that would pass the script and save nothing in the fault that it stands for.

## Both ways, on real relays

Four relays on loopback held eight matches, led at a. The second fault came 3 s after the first, and a second later everything healed and restarted. Each cell is one run, and gives the matches lost.
The second build had no fill-in for a seat that was only silent.

| c is | Then dies | Fill in at once | Wait for c |
|---|---|---|---|
| cut off | a | 0 | 0 |
| cut off | b1 | 0 | 0 |
| cut off | site b | **8** | 0 |
| dead | a | 0 | **8** |
| dead | b1 | 0 | **3**, all that had a seat there |
| dead | site b | **8** | **8** |

**Kept: the fill-in.** It loses nothing to a second fault of one relay, where waiting lost 11 of 32. It loses more only if a whole site dies while another is cut off. Waiting also stops play at any second fault, until the cut heals.

| Also weighed | Why not |
|---|---|
| Wait some seconds before filling in | It passes the script, by moving the loss to the other column for those seconds. |
| Give a two votes of five | It saves the third row and loses the fourth. It would also need another kind of quorum. |
| Grow to a1, a2, b1, b2 and c, where site a has two relays | It saves the third row. But it takes a third more seats just when a site is out, which admission has not booked, and it is lost with site a if c is dead. |

**Test.** `SiteMates.F710...` is expected to fail. `ASiteMate.*` guards the other side.
