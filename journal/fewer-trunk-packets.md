# Fewer packets and bytes on trunks

A machine's tunnel carries about 100,000 packets a second, and the launch is limited by that. The aim was half the packets, and two thirds of the bytes through entry relays, with no later verdict.

Real figures are single runs on four cores of a busy machine. The *sparse* trial has five European sites, each with a relay of three threads and an entry relay of two, and 45 matches that all come in through
entry relays. So a pair of threads shares one or two matches, as in the launch. Counts by kind are from a build that logged each datagram's contents.

## What the packets were

| Before, in the sparse trial at 60 matches | Datagrams | Mean bytes |
|---|---|---|
| Inputs, from entry relays | 90,000 | 291 |
| Appends and answers | 82,000 | 112 |
| Frames, to entry relays | 49,000 | 620 |
| Only a pulse, or only a receipt | 6,600 | 46 |
| Control plane | 19,000 | 138 |
| Padding, which a fleet's separate card does not send | 43,000 | 467 |

**Wrong guess: that many are empty beats.** Under 3% were. A trunk sent a datagram in every beat in which it had any message, and with a few matches that is nearly every beat.
Ten players' inputs come in five or six of a tick's eight beats, so one match's took five times as many datagrams as its frames.

## Aliases

An input took 54 bytes, of which 35 were the same in every tick. A trunk now gives such a prefix a number of one or two bytes. The receiver spells it out again, so nothing above the trunk knows.

| Option | |
|---|---|
| The seat's token and the player's index | No table, but the authority must guess the connection and the link, which is wrong just when a player reconnects |
| Handles between forwarder and authority | They would need their own rules for restarts, takeovers and couriers |
| Aliases in the trunk's run (kept) | A restart or a new key is a new run already. A new authority is another trunk, and a new link another prefix |

- The prefix goes whole until the receiver confirms it, so no loss or reordering costs an input.
- A slot is freed after 4 s unused, and only when nothing is queued. The receiver ignores a use in a datagram older than the slot's definition, so it cannot name the wrong player.
- Messages that are queued as a run ends are spelled out. After 250 ms without a receipt all are, since the receiver may have restarted.
- Closed runs' tables are kept, for a sender that left the mesh while its datagrams lay unread.
- A frame's recipients moved to the front of its message, where one alias covers them with the match.

**What is given up.** A receiver that has just restarted cannot read aliases for up to 250 ms. It holds no seat when it starts, and clients repeat their inputs.

An input is now 23 bytes, and a tick's frames 378 where they were 420. The rest of those is what players get.

## Waiting for the last datagram that is in time

A plain rest of 4 ms halves the packets, but by arithmetic adds 2 ms to the mean commit, so one pair in eight would lose a whole tick on every verdict. Instead each message has a deadline.

**Records.** A verdict goes only with a tick's frame. The slack is the time from the answer's earliest arrival to the next tick, less 1.5 ms. The append may use half, and its datagram tells the standby what is left.
A standby that no commit needs gets 8 ms each way. Joins, commands, gated frames, changes of seats, recent loss and the end of a match do not wait. Nor do pulses, so failures are found as soon as before.

| Round trip, ms; simulated, 40 matches a thread | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 22 | 26 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Datagrams a second to one peer, before | 466 | 480 | 452 | 480 | 479 | 360 | 360 | 480 | 480 | 480 | 480 | 360 |
| After | 160 | 160 | 178 | 240 | 252 | 360 | 360 | 480 | 160 | 160 | 240 | 360 |
| Ticks to a verdict, both | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1.9 | 2 | 2 | 2 | 2 |

Over all round trips that is 0.6 of the datagrams. The lab's nearest European sites are 11.5 to 15 ms apart, which is the worst case, and gain about a tenth.
Six real relays with unplayed matches sent 26 datagrams a match where 0.7.0 sent 33, at 10 ms. At 20 ms it was 23 and 50, on overloaded cores. Those include the control plane.

**Inputs.** An entry relay keeps a match's datagrams unopened in its inbox, until the last beat that is 2 ms early for the authority's tick. It goes on sending in each beat until that tick has surely passed.
It finds those beats by eight soundings over 2 s, so a trunk that jitters widens them and the saving fades. At tick rates where a window ends between ticks, that instant counts as a tick too.
An input says how long it waited, and the authority adds that to its lead. Clients steer by the median lead, and would otherwise chase the wait.

| Trunk's jitter, ms; simulated, ten players on Wi-Fi | 0.2 | 3 | 10 |
|---|---|---|---|
| Datagrams a second, before and after | 312, 89 | 313, 98 | 317, 222 |
| Inputs that came after their tick, % | 0, 0 | 0.07, 0 | 2.6, 2.9 |

## Each by itself, in the sparse trial

| | Before | Aliases | And waiting |
|---|---|---|---|
| Entry relays' datagrams, without padding or control | 98,200 | 94,000 | 51,200 |
| Their MB | 22.3 | 11.4 | 10.3 |
| The other relays' datagrams | 114,300 | 114,500 | 111,400 |
| Their MB | 30.9 | 28.2 | 27.6 |
| All datagrams, for a match in a second (0.7.0: 366) | 383 | 359 | 279 |
| All kB likewise (0.7.0: 94) | 96 | 71 | 68 |

**So the aim is missed:** about three quarters of the packets here, and 0.72 of the bytes. With one match to a pair, an append, its answer and a frame each need a datagram of their own in every tick.

`scenarios/entries.toml` at 50 matches kills a relay and then a site. Its takeovers' gaps were 130 ms at the median and 223 at most, and 0.7.0's 132 and 221. It sent 291 datagrams a match, and 0.7.0 340.

## CPU

Finding an alias by its hash missed the cache three times, for 4.1% of an entry relay's samples. Each slot now remembers the one that followed it, which is tried first and fetched ahead: 2.0%.
Fetching a datagram's aliases before reading them took the authority's part from 2.0% to 1.1%. Whole ticks through entry relays took 389 µs against 0.7.0's 432, but other changes share that, and such runs differ by a tenth.

## Stories that were drawn again

Two failed, and are now judged over seeds. With and without the waits, `F632IsNotPassedAround...` failed on 8 and 8 of 48 seeds, and `KeepsASoundAuthority...` on 4 and 2 of 16.
In the second, up to 12 matches are taken over (F1600). They proved to be [a slow machine's own](tried-again-log.md).

Two more failed on one build and passed on the next, and are unchanged. `OneThatAProbeForBytesMeets...` also fails without the waits, on other seeds. `F621NorDo...` failed on 1 of 49 seeds with them, and on none of 151 without.
Its links are sized by its own traffic, so saving bytes narrows them, and results that lose a piece go again only after a second.

## What is left

- Put matches with the same nearest standby on the same beat. That would save datagrams at any round trip, but makes beats less even.
- Choose a match's entry thread and authority so that fewer pairs carry more matches.
- A frame and a record for the same peer still take two datagrams, since only the frame expires.
- An entry relay on sockets spends 70% of its time in the kernel, nearly all on players' datagrams.
