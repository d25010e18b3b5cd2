# The last seeds

**Problem.** At d0e638a, 6 of 250,000 seeds failed, and 7 of 10,000 with `--entries`. Each was one run, and any change makes it another.

## Working on what is rare

A failure is the far end of a tail, so I measured the tail. A copy of the simulator printed each run's longest wait and its time to
recover. It also struck only the authority, once, which makes a long wait far more common for the CPU spent. The traces of the
waits over 750 ms showed the same few causes as the two broken promises, and one cause that no failed seed had shown.

A trace could not say why a player got no frame. It now gives each frame's size and baseline, and each player's line.

## Frames that did not arrive

In most of the long waits that I traced, somebody was in office and sending.

| Cause | Cure |
|---|---|
| A successor's first frames are whole views. Six of 6.5 kB overflowed a shallow buffer, and so did the repeats, at the same player | Players who lack frames are served first, by how long they have waited |
| An authority was mute toward its players. A client tried its second interface before any detour, at 250 ms a try | The client's copies to the other seats say which frame it holds. If that is overdue, one frame goes back that way |
| That frame came, and confirmed nothing: its confirmed view leaned on a lost frame, and frames were overdue only after 12, or 600 ms at 20 Hz | Nothing leans on what went down a path that failed, and frames are overdue after 200 ms at most |
| While a starved authority made no frames, clients wandered to detours through relays as starved, and the next frame followed them | A direct path is kept while no frames are made |

| Runs with a wait over | 600 ms | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|
| One fault at the authority, about 48,000 runs, before | 71 | 25 | 7 | 1 | 1 |
| About 56,000, after the first three cures | 39 | 7 | 2 | 0 | 0 |
| Cut off from its players at 20 Hz, 4,000 runs, before | 174 | 64 | 20 | 8 | 3 |
| After | 60 | 16 | 3 | 1 | 1 |

Both "after" rows still had the second change under "Taken out". The fourth cure took the longest gap of 24 starved meshes from 965 to 811 ms.

**Wrong guesses.** The detour by itself made its story worse, 559 ms against 509, which is how the third cause came out. And I first doubted
every frame on any path that a client left. A stall of 80 ms then made all 72 players' frames larger at once, and lowered a link's limit by a fifth.

**Taken out.** An alarm as soon as inputs go unheard gave 50 waits over 600 ms against 61, and no story could tell it from the alarm for
verdicts. Doubting a link without waiting out the client's rest was of no use to the story once detours worked.

## Two faults of the product behind other complaints

- **Commits twice a second, for good** (6091832). A leader waited a whole support between repairs, and a stall makes that 400 ms. On a trunk that
  reorders, the next gap came at once, and the backlog never again fitted a repeat. A gap beyond the last repair is now mended at once.
- **A link closed as it opened** (10179492). This had been put down to the auditor, which was right. A client came back to a relay that held
  four of its old links, and its second interface's Hello displaced the first's. Half the places are now for links yet to be proven.

I did find a mistake in the auditor there, a link dated by another relay's clock, and was sure that it was the cause. The seed still failed.

## A baseline that was no measure

Recovery was judged against half a second under the first authority, or against a guess. Most of its failures had nothing left to recover from.

| Seed | Why it differed | Healed | A twin that was never struck |
|---|---|---|---|
| 10198184 | A player who is 149 ms late had come to be just in time, which rewinds a large view | 472 kB/s, from 127 | 363 kB/s |
| 6057990 | Two matches had parted, and each had a budget to itself | 95 kB/s, from 59 | 101 kB/s |
| 1394, with entries | The baseline was taken while frames were thinned | 199 kB/s, from 127 | 214 kB/s |
| 2561, with entries | The way through the entries is long | 46 frames, against a guess of 77 | 49 |

Allowing for each in the check would have copied the product's rules into it. Instead a run that misses its baseline is held, by the same
ratios, to a twin of the world that is led from the same sites. That passes more than before. So the twin's players are due a floor of frames
whatever they got, and a sweep says how often it needed one.

## What is left

- **Views of several datagrams, on a line that loses.** One lost piece costs the frame, and a budget may allow only seven frames a second. Most
  waits over 800 ms are now these. Parity pieces would be the cure, and a change of the players' protocol.
- **Five first frames lost in a row** (10181058), on three paths of a line that loses 5% in bursts. The repeats back off so as not to fill a
  stalled line, and nothing tells that from a burst. Nothing was changed for it.
- **A seat that has missed a seating** votes for the authority that it knows, while that one votes for a newcomer. Each round then takes a second, until
  handicaps settle it. I saw 2.5 s, against the limit of 5.
- **An authority on a very bad line can stay for 4 s**, if a frame gets through now and then. I did not find out which of its rules for leaving misses it.
- **Unequal shares** (10108610 at 6ec7c8d). At 128 Hz and 100 ms from its authority, one player of six got 26 frames a second while two got 120. In
  the twin it got 88. The cause has not been traced. It was the one failure in 40,000 seeds, and the one run that needed a twin.
- **A wait of 4.7 s** (10133940, likewise) came close to the limit, and has not been traced either.

At fb3e28e, the first 10,000 seeds pass with `--entries`, six of them by a twin.

## A million seeds

At edae4fc, 15 of the million from 10,000,000 failed; [verification.md](../docs/verification.md#what-still-fails) lists them. The first 250,000 had four, against
six at d0e638a, and the twin accounts for some of that. I read four. None was mended, because any change would have made every other closing measurement stale.

- **10343573, the only complaint about a window.** The successor was starved, and its clock then jumped twice. I first took that for the cause of the loss, but both
  inputs had been judged before the first jump, at 150.5 and 151.1 ms late by the relay's own clock. The simulator reckoned 144.3 and 144.9. It infers a successor's clock from
  the leads in its frames, and after the jump the relay dated one arrival 16 ms earlier than the simulator did. That this is what moved the estimate is an inference.
- **10133940.** An authority on a line that loses 13% handed off to a standby, which handed back, twice. At home it sent frames, but its one player's
  acknowledgements ran a dozen frames behind. A match should not return to a line that it has just fled.
- **10198687 and 10346547** each follow a throttle of every relay to under 80 kbit/s, among other faults. In the first, one player stayed out while the match went on.
  In the second, a takeover came 5 s after the authority's crash.

## A wrong rule that stopped being caught

`publish-at-once` removed the gate's wait for the predecessor's last head, and its story passed. My guess was that takeovers had become slower than the story's
clock was late, so I tried delays from 30 to 150 ms and sites 2 ms apart. It passed them all. The cause was a second guard: a successor that is told the last head
also skips it, as no news. The patch now removes both. That is a larger mistake, and so a weaker check: the gate's half alone is caught by two of the referee's tests, and by none of 2,000 seeds.
