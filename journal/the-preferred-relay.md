# A match comes back to the relay that it prefers

**The problem (F1852).** In [two regions](tried-again-moves.md) machines led only half of their own players' matches. `prefer` was forgotten once a match existed, so a displaced match went home to any relay of its site.
On wires each such match costs an entry relay 59 µs a tick and two tunnels, and nearly all the waits of a second were in them.

## Why creations went elsewhere

A fifth are sent away on purpose. The summaries of three regions give the rest.

| | Half load, two runs | Full load |
|---|---|---|
| Creations that met a refusal or a full site | About 1 in 9 | 3 in 4 |
| Players' time in matches founded elsewhere, on machines that were never ailing | 11 to 39% | 17 to 55% |
| The same on those that were | 24 to 100% | 33 to 94% |

So at half load the cause is the ailing verdict, which no counter showed: an ailing relay was simply passed over. At full load it is admission. The first refusals name cores, heirs and proof, at about 460 matches a machine.

## What changed

1. **The spec keeps the name,** if that relay is at the match's pin or best site. Placement brings the match to it when it is steady, not pressed, and has room and a steady line. The pace is that of any homecoming.
2. **Away from its site, the match waits two minutes for that relay** before a mate will do. A mate first would make three moves for one fault. A match that has settled for a mate stays there, so there is no third move later either.
3. **An ailing relay founds a match that prefers it, if all the players' `entries` name its machine.** Running matches already stayed for that reason. If a player turns out to have another way in, the match leaves as any does.

The price of the second rule is that such a match can be led from the next site for two minutes, though a mate has room. A match without `prefer` is placed as before.

## Measured

Six machines on wires ran on four cores, with 72 matches. Frankfurt had three of them. One was paused for 2 s, and later all three were killed for 6 s. This is one run of each build.

| Own matches led at Frankfurt's machines, of 10 each | Before | Now |
|---|---|---|
| The paused one, 7 s after the pause | 0 | 10 |
| All three, at the end | 0, 8, 7 | 10, 10, 10 |
| Takeovers; moves home | 50; 48 | 50; 48 |

For the third rule, one of five machines was slow for 30 s of 80, and matches lasted 10 to 25 s. Both builds ran at once, on two seeds. These are that machine's own players.

| | Before | Now |
|---|---|---|
| Their time in matches founded elsewhere | 74, 80% | 46, 52% |
| Own matches that it led 20 s after the fault, of 11 | 0, 0 | 11, 7 |
| Waits of a second | 43, 69 | 55, 26 |
| The longest | 8.8, 11.5 s | 12.9, 2.8 s |
| Frames a second | 42, 41 | 43, 44 |

**So the quarantine did harm there and no good:** it kept the matches away for as long as the run lasted, and spared their players nothing that two seeds can show. While the machine was slow it still founded few. I take that for lack of room, and did not trace it.

The owner's check of one gray machine passed on wires, in one run, with a first wait of 461 ms. The four stories of a return passed on 24 seeds, and three of them fail without the change.

## What failed

- **Leaving the cell for the preferred relay.** It passed every story, but `Herd` found relays with 14 and 16 peers, where 8 are allowed. So a match returns only within its cell. That covers all that the relay founded itself.
  One that another cell founded stays there, and outside the largest site a relay's mates are all in other cells.
- **Not built: founding a spilled match in the preferred relay's cell.** At another site that costs players lag for as long as the relay is full. At the same site it would put all of one relay's excess on one mate, whose own matches would then spill.

## The last tick (F1851)

A story with one slow standby confirmed the guess: the final tick took 1,160 ms, against 180. Once the answers so far make the result `checked`, the other standby now gets 250 ms to dissent, and not a second.
No result is `checked` less often. A difference that only the slow standby would have found in the last ticks can now go unmarked sooner. With two slow standbys the wait is still a second.
My first story, which killed the standby's games, passed without the change.

## Summaries that fit

A launch can fetch 250 kB from each machine, and the worst of the region's had 442. Of that, 213 kB were 46,700 single players' standstills, and 121 kB were 12,900 waits. A summary over 215 kB is now cut in steps, and the report names each.

| Step | What is lost | The worst summary | The same trouble for twice as long |
|---|---|---|---|
| Waits are judged on the machine and counted. One match's standstills are told as one, except within 3 s of a stop or a return | Examples | 184 kB | Over |
| Players' times get two digits, rounded up, and frames are counted by the second | Precision | | 194 kB |
| Moves are dropped | Exact counts, so it is a mishap and the run cannot hold | | |

Merged whole and cut, the full region printed the same but for one line. The old verdict excuses a wait by the stalls of other machines, which a machine cannot know, so its count rose from 16,197 to 16,493.
The last step cannot be avoided: a move is judged by the records of three machines, so no one of them can count it. No recorded summary needed it.
The merge compared every standstill with every move, and put each wait into a sorted list by itself. With those mended, 256 copies of the full region's summaries take 23 s of one core and 1.2 GB.
