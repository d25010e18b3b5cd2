# Spectators

The job: confirmed states for thousands, optionally minutes late, through any relay, with no cost to a match that nobody watches and none to
players when everybody does.

## What crosses the trunk: the log, not views

| Option | For | Against |
|---|---|---|
| The authority sends views, as to a player | The far relay needs no game | A stream for each audience. The work is in the authority's tick, and its baselines die with it. A delay means holding views: 600 s of 16 KiB views at 30 a second is 295 MB for each audience |
| **Seats send the committed log, and the far relay replays it** | One stream for all audiences. Records are the same at every seat, so any is a source and failover is not a case. A delay holds records only | The far relay needs the game, pays a standby's steps, and sees the whole state, so it must obey a match's list of sites |

Only the second was built. It is not smaller for Skyline Brawl, which has one audience: one far spectator added about 5.6 KB a second to
the trunks (a difference of two noisy trials), where its own scenes are 4.6 KB. A spool was 52 KB with no delay and 269 KB with 30 s, so about
4.4 MB at 600 s. It won on what it leaves out: the group, the authority and the sessions did not change at all. The replay and its one spectator took 1.4 ms a
second at the far relay, and the spool 0.5 to 0.7 ms at each seat. `logic_cost` sends the same datagrams before and after 2e2aea3; this
machine has no instruction counter, so the price for an unwatched match, one test of a byte for each datagram, was not measured.

## Where the delay is kept: at the seats

At the spectator's relay it would be simplest, but that relay's death would blank the screen for the whole delay, and so would being the first
spectator at each relay. All three seats keep a spool, so in the stories a newcomer elsewhere starts within a second, and a relay killed after
the seats have gone costs under 2 s. Spooling every match just in case would break "an unwatched match pays nothing", so the first spectator waits.

## Slices against bursts

Built both. The burst is this code with `kSliceMax` at 30 ms and the shard's deadline ignored. Players' frames on time in
`scenarios/spectators.toml` at 0891d38, three runs each on a quiet EPYC:

| Spectators | One burst a round | 200 µs slices in spare time |
|---|---|---|
| 1,000 | 100, 99.3, 98.9% | 100, 100, 100% |
| 4,000 | 58.7, 61.2, 59.9% | 100, 100, 100% |
| 10,000 | 45.7, 48.8, 45.0% | 100, 100, 100% |

The slices cost nothing that shows: the relay used 8.2 to 8.7 CPU seconds against 8.4 to 8.9 for 1,000. A round of 1,000 takes 5.5 ms, so whether
a burst hurts depends on where it falls between beats, which is how one run got away with it. Handshakes wait for spare time too, which had an effect
that I did not plan: a busy relay answers scouts late, so of 10,000 most chose a neighbour, and nobody had to be shed.

On the shared development machine, at a load average of 30 to 36, the two shipped scenarios missed the limit for frames (99.27% and 99.85%), with the lab's
own threads up to 105 ms late.

## Thirty states a second

With 1,000 spectators on the development machine, the relay's spare-time work was 1.68 and 1.74 s in 20 at 30 states a second, and 3.19 s at 60; each
spectator got 4.5 KB a second against 8.6. The cost is the send, and the client interpolates anyway. Encoding is nothing: 3,800 encodings for 604,000 datagrams.

Scenes are shown a window behind the head, not at the seal. The seal follows the slowest player: with one whose line stalls for 120 ms, players wait over 100 ms
between confirmed ticks, and a spectator under 60.

## The default audience

Calling `view` with "everyone" looked right, and would have leaked: the example game indexes its players by `audience.index` without reading the scope, so
it would have shown player 0's view. Any released game may do the same. So a game whose views differ must offer a separate `public_view`, and without one the
spectator is refused.

## What the stories found

- A relay's clock jumping by a second shortened the delay by a second. Time now passes for spools only while the thread is seen to run.
- Shedding never began while the queue of rounds emptied now and then, although each round took 190 ms. It now counts slow rounds.
- A relay whose replay began at an already finished state never counted as caught up if the next records were lost, and its spectators never saw the end.
- A starved seat that missed the end went on saying that its spool was growing, for five minutes, and held the saved result back (storm seed 982).

Of 3,000 storm seeds with spectators, none now shows a spectator anything wrong or leaves one waiting.

## Seven seconds after a drain

The audit twice saw a spectator wait over 7 s as a drained relay exited. I first suspected the exit itself: a key that was half fetched, or a trunk
still stalled toward the restarted relay. 300 simulated drains showed no wait over 2.5 s. An audit with nothing but drains, and a line from each relay about each
spectator that made no progress, showed dozens in four minutes, of two kinds. The drain only made the spectator change its relay.

**A new relay caught up more slowly than the match ran.** It took 110 records in 3 s, of a match that adds 60 a second. A source sends four reels at once,
and the audit's trunks add up to a millisecond to each datagram, which shuffles them. The relay dropped the first reel that was early and all after it, and asked again
about half a second later. The simulator's game has smaller records, and so needs fewer reels. A relay now keeps 32 early reels. Pacing them would also have
worked against this jitter, but not against a larger one.

**After a dip of the links, nobody would have them.** Every relay shed its few spectators, and then stayed shut for 5 s. Each client shunned the relays
that had refused it for 10 s, unless all had, and a shut relay does not refuse but stays silent. In a story, spectators were still waiting 6 s after the links were back.
A relay now stays shut for 20 ms for each spectator that it shed, from 1 to 5 s, so a crowd is treated as before. After a round with no answer, a client greets every relay.

The records of the two findings were gone, so which kind they were is not known. Seeds 90000 and 90022 have since run without one.
