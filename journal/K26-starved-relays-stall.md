# K26: relays that are starved of CPU stop play

**Found by** the project's own trials of [overload](overload.md) and of a [full house](full-house.md).

**How it shows.** With every relay far short of time, play stops for 1 to 12 s, and authorities that are only slow are replaced.

**Cause.** Frames can be thinned, but every input must still be read and every tick logged. Once that alone needs more time than there is, pulses are late, and elections add to the work.

Two things then keep it so. A round trip between two starved threads outlasts the 600 ms that support may last, so no authority has a lease. And clients that get no frames probe every path: in a traced story
a third of what relays sent to players was echoes, each of which had a client try that path again.

## Fixed in part

A thread that keeps going over 50 ms between turns counts as starved. It gives a peer that also stalls up to 1.2 s more support and as much longer to commit, hands no match to it, and answers no probes.
Longer support is always safe. It costs time only if such a peer really dies, and the second is not promised under starvation.

Real relays: a trial of ten on five sites with 30 matches, on four cores. For 10 s each got SIGSTOP for 100 to 600 ms and SIGCONT for 2 to 20 ms, in turn. No run had a violation or lost a result.

| Two runs each | Takeovers | Handoffs | Longest gap | Inputs checked |
|---|---|---|---|---|
| Before | 51, 70 | 35, 41 | 10.3, 10.3 s | 281,000, 295,000 |
| After | 14, 11 | 2, 5 | 3.9, 3.6 s | 398,000, 391,000 |

The parts, in a story where a datagram takes 1 ms, which is about five times what the relays have. Three seeds each, for 8 s:

| Change | Longest wait | Takeovers |
|---|---|---|
| None | 8 s | 9 to 14 |
| No echoes | 8 s | 11 to 14 |
| A margin and a wait for commits of up to 2 s | 5.1 to 7.2 s | 0 to 4 |
| Both | 3.0 to 3.8 s | 0 |
| Both, and a route at most once a second for each link. Left out: a client with no answer begins a handshake, which the simulator makes too cheap | 1.7 to 2.7 s | 0 |

Those rows have the long margin from the start. A thread needs three turns to know that it is starved, and most takeovers that remain come then. I first asked for three long gaps in a row, but a thread on a crowded core
takes several quick turns whenever it gets that core.

**Still open.** At twice that cost nobody plays until the starvation ends. Every input must still be read, so some matches would have to stand still for others to play.

**Tests.** `Forbearance.*` and `Starvation.EveryPlayerGetsStates...`. `Starvation.MatchesPlayOnThoughEveryRelayIsShortOfTime`, which first showed the bug at 1 ms a datagram, passes as it was written.
`Starvation.MatchesPlayOnThoughEveryRelayHasATenth...` is expected to fail, at 2 ms, and requires that play comes back.
