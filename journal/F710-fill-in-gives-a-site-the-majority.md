# F710: a fill-in gives one site the majority (open: a trade)

**Found by** a tester, with `fill-in-seat-loses-match-with-site`. The relays are a, b1, b2 and c. While c is cut off, b2 takes its seat. Then site b dies, and the match is lost, though a and c live.

## No rule saves both cases

The seats cannot tell whether c is dead or cut off.

- If c is dead and a dies, the match is saved only if b1 and b2 may go on by themselves.
- If c is cut off and site b dies, it is saved only if a and c may go on by themselves.

Those two sets share no relay. To b1 and b2, a's death looks like a partition between the sites, and to a and c so does site b's. In that partition both sets would go on, and there would be two histories.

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
