# Which gate lets a successor keep the window

## The problem

The first gate let an authority publish up to `W + 1` ticks past its last committed record. Publishing a head fixes the ticks before
its window, so a successor whose log ended at `m` had to treat all of `m` as fixed. It refused inputs for those ticks, though some
had reached it well inside their window.

No checker looked there. The auditor and the trial's checker both skipped any input whose life spanned two epochs, because they could
not tell which authority had decided it. The auditor now reads that from the log, along with what the successor inherited. The
checker cannot see the log, so it bounds it by the moment at which the lab stopped the predecessor.

## Options

| Gate | A head may be published up to | A successor must refuse |
|---|---|---|
| The first | The committed head plus `W + 1` | Every tick that its log reaches |
| Tighter (ef464ae) | The committed head plus a *reach*, which is logged: 100 ms and the lag of commits | All but the last `W + 1 - reach` of them |
| Tied to the log's closed ticks, with the reach too (b59ad1d) | Also no further than the last closed tick plus `W + 1` | Nothing that the log had not closed |

All three were measured with one build and a temporary switch, one run each, on a shared and busy machine. The trials are
`failover.toml` with 120 matches, `evening.toml` with 160, and evening's players on London, New York and Los Angeles alone with 80.

| | The first | Tighter | Tied |
|---|---|---|---|
| Seeds that failed, of 600 | 115 | 101 | 0 |
| Violations in the failover trial (at most three are listed a match) | 21 | 6 | 0 |
| Ticks held: failover, five sites in Europe | 0.000% | 0.000% | 0.031% |
| Ticks held: evening, eight sites in North America | 0.000% | 0.000% | 0.348% |
| Ticks held: three sites, a continent or an ocean apart | 0.000% | 0.000% | 2.375% |
| Wired frames a second on those three sites | 59.97 | 59.89 | 59.66 |

Nearly all of the failed seeds were window losses. A few broke promise 4, which I put down to the switch and did not follow up.

## The choice

Only the tied gate keeps the promise, so it stays. The tighter one is free, but it only makes losses rarer, and on a wide group its
reach is the whole window, which is the first gate again. Spin agrees: with any reach above one tick, leaving the window open breaks
promise 4.

The price is real. While a present player's input is missing, a tick closes when its window ends, and that record must commit within
one tick. So frames are held whenever someone is silent and a commit takes over 16.7 ms, which with jitter and the standby's wake-up
means a round trip of about 13. I expect most of it to come from players who go silent and take 5 s to time out, but did not separate
them from stalls.

**That can miss the service level's 0.5%.** A mesh of three far sites misses it by a long way. Evening with 240 matches gave 0.36% on its
own seed, and 0.55% and 0.63% on two others, on the busy machine. About half of those ticks were at Chicago, whose nearest standby is
15.3 ms away, and up to a third at Los Angeles and San Jose, 13.2 ms apart. By that arithmetic their frames leave only a few
milliseconds after they are due, yet each counts as held. I left the count as it is defined.

I thought about two ways round it and built neither:

- A record could say that a successor may treat a silent player's next few ticks as closed. That meets the promise's words and
  loses exactly the inputs that it is about.
- Each standby could report, unasked, that nothing had arrived for a tick. That takes one way and not a round trip, but from the
  farthest standby and not the nearest, so it gains little.

## Why the reach stayed

With the tie alone, a log in which everyone is on time has closed its own head, so the predecessor may have published `W + 1` ticks
more. A successor must not go behind that. It used to jump its clock, which shortens every window that is open. Now it keeps the clock
and holds its frames, which would take 167 ms. A silent takeover takes about 120, so the reach cuts the bound to 100 ms where commits
are quick. A handoff or a notice of death names the head, and needs neither.

## What the auditor found afterwards

With the gate mended, 39 of 12,000 seeds still failed, and longer sweeps added rarer causes. None was the gate's fault.

| Cause | Cure |
|---|---|
| An authority left office and was elected again, and had forgotten the inputs in its draft. This was most of them | The referee keeps inputs as they came until they commit, and the seat offers them again |
| A standby dropped a run that left out what the authority had already heard | Kept inputs may have gaps |
| An authority that had been deposed unawares dropped runs that began past its successor's verdicts | A seat in office keeps what it cannot judge |
| It also dropped the inputs of a player whose join only its successor had logged | The same |
| The auditor counted an arrival at a relay that had no seat yet | It asks whether there was one |
| The auditor dated a starved authority's clock from a later copy of an input than the relay had used | It notes every copy |

## Inputs belong to the relay, not to an office or a seat

Two seeds in 625,000 still lost a tick. Every cure above had moved inputs from one holder to the next: from the referee to the standby,
from a seat to the next seat. Each handover was a place to drop them.

| Cause | Seen as |
|---|---|
| A seat that had no snapshot yet did not know how many players there were, and kept nothing | Seed 3221246 at ec53dc6 |
| Taking office used the kept inputs up. If the log already had them, uncommitted, and was then overwritten, they were gone | Seed 3228185 |
| An authority kept a run that came beyond a gap, and never looked at it again when the gap was filled | 3 seeds in 2,000, once the auditor counted such arrivals |
| A deposed authority took a new client's first inputs for repeats, since it had given those numbers to the old client's, uncommitted | One seed, after the first three were mended |
| A datagram that another had overtaken was thrown away whole, though it filled the other's gap | By reading |

Now the shard's entry for the match owns the inputs, with or without a seat, and only the client's word that it has their verdicts lets them go.
An office reads them and adds what it leaves uncommitted. The auditor lost its two exceptions, for runs with gaps and for relays with no seat.

## Window losses on an overloaded machine

One trial at launch load had three, and no report was kept. They come back with 200 matches of players on 150 ms of jitter, four kills, and
everything on two or four cores: 6, 110 and 29 losses in three runs of 0.3.0. There were two causes.

1. **A starved successor put the clock forward.** It took office while reading a batch, and compared the log's head with the time at which it had
   last emptied its socket. The head seemed to be in the future, so the clock was moved to meet it, by up to 74 ms in a story. The simulator's
   auditor judges an input by the successor's own clock, and so could not see this. The head is now compared with the present.
2. **The checker took every datagram to hold all of its client's open inputs.** A client repeats only those of the last 150 ms, unless it has cause. This
   was nearly all of them: the mended relay still had 22.

To tell the two apart I made the client repeat every unheard input, which makes the old checker exact. In two runs each, 0.3.0 then had 1 loss and 0, and
the mended relay 0 and 0, of about 150,000 inherited inputs a run. The checker that trusts a datagram for 150 ms only still convicts that one, whose
successor was 15 ms ahead, and clears the 22. Which cause the first three had cannot now be known.

## A wrong turn in the model

When successors first had to wait, two wrong rules stopped being caught: within the bound on records, no successor ever reached the
head at which it could publish. A model that says less passes more. An epoch's first record may now play through a long outage.

## A wrong guess about handles

Two seeds in 50,000 showed one player's frame on another's link. I blamed the reuse of link handles, whose high bits were 13 random
ones, and made a slot count its links. That hole was real, and a test shows it, but the seeds still failed. The frames had never gone
astray: the wiretap credited a forwarded frame to every link that had ever had its handle. A count still left one chance in 8,192 that a frame forwarded
to a relay which had just restarted reached another player of the same match. Five of the 13 bits now name the player, so that cannot
happen, and the other eight count.

## A standby just inside a tick

`evening.toml` missed the 0.5% on some seeds. Three quarters of its held ticks were at Chicago, whose standby is 15.3 ms away with up to
2 ms of jitter, so every tenth of a millisecond counts. The figures are `gated_pct`, one run each.

| | Seed 601 | Seed 602 |
|---|---|---|
| Before | 0.545 | 0.444 |
| A standby that is nearly a tick away looks for such a record between beats | 0.483 | 0.376 |
| And the authority writes such records first in their beat, and sends them at once (built) | 0.417 | 0.277 |

I expected the standby's beat to be most of it. Chicago still holds most of its silent players' ticks, and Dallas all of them. The
frames leave about 2 ms late. Running those ticks a beat later would have counted them as on time and changed nothing, so I did not.

## The reach was too long

A successor must wait out its predecessor's reach, and three things kept that at the whole window. A new authority measured its lag
before it had a commit, and kept the result for a second. A new match began at the widest and did the same. And one lost answer added
its lag to the 100 ms, which already covered it. A takeover in such a second showed no frame for 175 to 184 ms, though the successor was
serving after 100. The reach is now 100 ms or twice the lag, whichever is more.
