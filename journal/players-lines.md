# Frames and inputs on a line that is full, stalled, long or narrow

**Problem.** After a stall of one second, a player on 384 kbit/s went from 85 to 465 kbit/s and stayed there. A frame may reach only 31 numbers back
for its baseline. Past that, every frame stood alone, and those kept the queue too long for any acknowledgement to be in reach. The uplink did the same
with repeats and copies.

Figures are of one player behind a modelled line, on real relays on a busy machine, 25 ms each way unless stated. Each is one run of 16 s.

## Keeping a baseline in reach

| Option | Why, or why not |
|---|---|
| Skip frames under the match's numbers | A stall of half a second still uses the numbers up. A 16 KiB view on 256 kbit/s would never be acknowledged in time |
| Lean on frames that are not acknowledged | One loss costs a whole round trip of frames. Kept only for the start of an epoch, in place of whole views every tick |
| A longer reach in a new protocol | Does nothing for clients that are already shipped |
| **Numbers of the player's own** | Skipping uses none up. Two views a player are kept aside, and untouched until needed. Clients of 0.2.1 need no change |

Only the last was built. Players share a frame's body only under one number, so a player that has fallen behind passes over numbers until it is level.

| Line | Frames a second | Inputs on their tick | kbit/s down | Queue |
|---|---|---|---|---|
| Roomy | 60 | 60 | 80 | 0 |
| 384 kbit/s down, the second after a stall of 1 s | 64 | 53 | | |
| 64 kbit/s down | 35 | 60 | 63 | 54 ms |
| 32 kbit/s down | 11 | 60 | 31 | 142 ms |
| 24 kbit/s up | 51 | 60 | 84 | 50 ms |
| 20% loss | 49 | 60 | 82 | 0 |
| 300 ms round trip | 30 | 60 | 71 | 0 |
| 600 ms round trip | 20 | 60 | 71 | 0 |

## Wrong guesses

- **A baseline in reach is enough for a long round trip.** Deltas grow with their baseline's age: 132 kbit/s at 300 ms and 60 frames a second, and 115
  at 600 ms and 30. Hence a frame fewer for each 280 ms. [Smaller frames](smaller-frames.md) deals with what was left.
- **Frames and inputs are the traffic.** In a stall, questions about the route and their answers came to 30 kbit/s. And a client that took a slow line for
  a dead path kept moving, which made the match hand off, and each new epoch began with whole views: a 2 KiB view on 48 kbit/s sat behind 10 s of queue.
  Questions now rest while nothing comes down, and patience doubles when a path that was given up delivers. That queue is now 93 ms.
- **Batching inputs is free.** It made them late, so every confirmed view had to be sent, and frames grew. They are now stamped sooner by the wait.
- **The allowance for stalls can stay while a queue drains.** On 56 kbit/s up, inputs were on their ticks 2.4 s after a stall. Without it, 1 s.
- **One budget for repeats and copies.** Repeats to a relay that could not hear used it up, and the standbys, which could, got nothing.

## Large datagrams

A client cannot see the size of what it missed, but it sees gaps in the numbers while no frame decodes. It then asks for 548 bytes, and later 256. Gaps alone were too little: a lossy line in an outage was shrunk to 256 bytes, and its whole views, now in dozens of pieces, never all arrived. Once a larger datagram has come, only gaps before scraps of frames count. Probing
with padding would find the exact limit, at a cost to every player for the sake of a few.

## What is left

A whole view leaves in one burst, so a buffer smaller than the view never passes it. A 16 KiB view on 48 kbit/s, which takes 3 s to arrive, does not settle.
A command that is larger than the path allows is repeated for ever. Spectators do not ask for smaller datagrams.

## What a sweep of 20,000 seeds then found

| Fault | Cure |
|---|---|
| A spell of heavy loss looked like a path that drops large datagrams, and the limit was never raised again | The client tests a larger size with a padded request, every 0.3 to 3 s |
| A thin line with a small buffer dropped a fifth of the datagrams, just under the tolerance. Frames were in six pieces, so 8 of 128 arrived whole | The tolerance is divided by the pieces in a frame |
| One cut that did not seem to help made heavy loss "the path's own" for good | Only loss up to the tolerance is remembered |

I first took the second for a wrong check, since such a line seemed unable to do better. The pattern of the losses was periodic, and so of our own
making. The failed seeds went from 8 to 6 in 20,000. Five of those left are players who are still short of frames 8 s after the last fault. The
sixth has a relay whose buffer is smaller than one frame.
