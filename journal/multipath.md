# Which paths a client uses, and when

**Problem.** A second copy of every input hides a bad link, and doubles the upload and the relay's work for the nine players in ten whose link
is good. The window gives 150 ms to notice trouble and still be in time.

*Scripted* and *trial* figures are as in [input-clock.md](input-clock.md), here with the links of `multipath.toml`: the bad one stalls for 400 ms
every 3 s and loses 5% in bursts.

## Duplicating

All three remain as the `multipath` option. *Trial*, 60 matches, 25 s, before dfd894c:

| | Wired up, B/s | Bad link up, B/s | Bad link on tick |
|---|---|---|---|
| Always | 5,252 | 6,138 | 100.000% |
| **While inputs go unheard** | **2,637** | 3,329 | 100.000% |
| Never; only change path | 2,677 | 3,234 | 100.000% |

*Scripted*, now, which runs long enough to part them: 100.000%, 100.000% and 99.993% on tick, with 4.8%, 2.2% and 3.0% late. At full size
(250 matches) the default sent 2,650 B/s for wired players and kept 100.000% of the bad links' inputs on their tick.

Always duplicating fails the budget of 4,400 B/s and gains nothing. The surprise was how little duplication of any kind matters: *leaving* the bad
interface does nearly all the work. Each stall adds 25 ms to an interface's cost for 20 s, so two of them move the player to cellular, and 70 of 71 ended there.
That has a price that these targets do not count: cellular data, and a median verdict 61 ms over the Wi-Fi's base round trip.

## Not repeating what was heard

The starting design repeats every input without a verdict. Frames also say what the authority has *heard*, which is a commit earlier. Skipping those while all is
well took wired players from 2,918 to 2,690 B/s (*trial*, `evening.toml`). A successor may lack them, so an alarm or a new authority brings the whole run back.

## The alarm

When frames or verdicts are overdue, inputs go to every seat. The first version (1ba2a52) did so every tick. In `failover.toml` on a busy machine the bots fell
1.2 s behind, and lateness raises alarms, which triple the sending: a loop that a slow relay would meet too, though that run does not show how much of the lag it caused.
A standby's kept input has its tick whenever it came, so batches every 40 ms lose nothing (c66b09f). Mobile players' duplicates fell from 4.1 to 1.5 a second (*scripted*),
and 100% of wired inputs from outages kept their tick in each of the seven trials with an outage since, at 60 to 100 matches.

The simulator found the other half. A standby that restarts and is seated again looks the same in a Route but has forgotten its links, and a takeover there lost 200 ms of
inputs. Each new Route now makes the client ask every seat a question, and a link that does not answer cannot be primary.

## Detours

A path through another relay is probed only if its first hop alone could beat the primary, so most players never probe. It is taken if the median of five probes wins by
6 ms plus their spread. With matches pinned to Frankfurt, all 37 players in Manila moved to Singapore, from 264 to 220 ms (the table promises 49 ms; the entry relay's polling
takes the rest), and the 23 in Frankfurt stayed. None of 616 in `evening.toml` took one.

Two measurements lied at first:

- Probes sent to a silent path were timed like any other. A stall released them together, the direct path's median became the stall's length, and nothing measured it again for 30 s.
  On a starved machine a tenth of all players ended on detours that claimed to save 26 to 200 ms. Such probes now only prove life, and a direct path that is passed over is probed each second (dfd894c).
- A Hello was repeated after 200 ms, and a Welcome does not say which copy it answers, so a round trip of 264 ms would read as 64. Those players changed path five times where once would do.
  The first repeat now waits 350 ms, and they change twice.

## Overtaken frames

A frame older than the newest was dropped (c66b09f). But a confirmed view is a delta from an earlier frame's head, so each one dropped cost a confirmed state too. Keeping them as references
(63c927b) took confirmed states from 42.7 to 50.6 a second for mobile players and from 9.4 to 24.6 at 150 ms of jitter (*scripted*). In `storm.toml` at 100 matches, those players' p99 from submit to
confirmation fell from 613 to 320 ms.
