# How a client predicts the whole world

## The problem

A client could predict only its own player. At a round trip of 80 ms a ball moved 117 ms after its kick, and Rubble's players each received about 30 kB a second.

## The choice: steps are another coding of the same frame

| Option | Why not |
|---|---|
| Send the log, and run a `Replica` in the client | The log has connections, names and tickets' numbers, and would become a public format. It has inputs that the relay has not stepped, so one that crashes the game would crash every player first. |
| A stream of its own, beside frames | It would need the gate, the lease, verdicts and congestion control again, and each promise proved again. |
| **Replace a frame's two deltas by the ticks that lead to its head** | Chosen. |

Only the third was built. The authority keeps exactly what each state was stepped with (`RecentTicks`), so a deferred input is absent from both ends alike. One hash covers the head's state and
both views. The client makes the views, checks them, and hands an ordinary frame to the code that was there. So the checker's rules apply unchanged, either
kind of frame can be the baseline of the other, and views are the fallback for everything: joining, a mismatch, a long stall, an old client, the final frame.

Standbys keep the ticks too. Otherwise a client that missed a successor's last sealed tick would need a state, which is 3 MB for a match of Rubble at the worst moment.

`StateChanges`, `StateCopies` and `StateHash` moved to `src/state/` as templates, so the relay pays no virtual call and the client needs no signals or `mmap`.
A match that does not share its world took 100,941 instructions a tick, where 100,700 were expected before this and the day's other changes.

## Bytes

Bytes a second down, in one-minute trials of Rubble from the match's start, with five bots of each kind in one match and 0.5% loss. The machine was busy.

| Round trip | Every unacknowledged tick in each frame | Three copies, and a full frame in four |
|---|---|---|
| About 20 ms | 4,095 of 24,996 (16%) | 4,571 of 25,866 (18%) |
| 80 ms | 6,491 of 30,420, 6,559 of 29,686 (21, 22%) | 5,938 of 31,798, 5,532 of 29,327 (19%) |
| 80 ms, with a kill | 6,257 of 32,417 (19%) | 5,291 of 27,843 (19%) |
| 150 ms | 9,199 of 37,800 (24%) | 7,389 of 37,061 (20%) |
| 80 ms, 5% loss, one player 100 ms late | 12,191 of 31,349 (**39%**) | 12,752 of 28,497 (**45%**) |

The goal was a fifth. About 49 bytes of a frame, or 2,900 a second, are the link's header, the tag and the verdicts, so a tenth is the floor.
A late player has every tick in its window sent again, whole. Sending only the added input is the next thing to try.

| Rubble's state, in kB | Delta from zeros | zstd -1 | Delta from tick 0 |
|---|---|---|---|
| Tick 30 | 165 | 62 | 17 |
| Tick 3,000 | 296 | 161 | 188 |

165 kB is half a minute of play, and all ten players want it at once. So for the first 600 ticks a client is sent the setup, calls `init`, and steps 16 missed ticks a frame. zstd would
halve a latecomer's state, and be one more library in every port.

## The kick

In a minute of Kickabout with 80 ms added, 66 of 66 kicks moved the ball in the frame that submitted them. The newest view showed them after 91 ms.
It showed only 54, presumably since in the rest another bot kicked in the same tick, and the game names one kicker.

## Wrong guesses

- **Any frame that cannot be followed is a mismatch.** Seed 2490 had a stale report bring a state, after which a right frame began before it. Such a frame is now dropped and reported, and the
  authority believes the last report, whatever it says. The simulator fails a run in which a sound client throws a state away.
- **A frame may lean on any frame whose head the client has passed.** The client may have that head from before a correction. The same check caught it in 14 of 1,000 seeds. The hash had kept
  every wrong view from the game. Steps now say how recent a frame they need.
- **A vain round shows that a path swallows large datagrams.** It does, but a round of a large state is long. The first now has 20 units until any arrives.
- **Fewer frames would make room for a state on a full line (F475).** Asking for 15 a second did get Rubble's through 200 kbit/s. But the wish also arose when the relay was the full one, and
  then held a player of a 1 MiB state at 12 frames a second with no end in sight, in 2 of 3,000 seeds. It was taken out.
  Sending single units on a full line did not get the state through either, and cut the test's frames from 31 a second to 25. Before its fetch it had 38.
- **Other processors would differ.** Rubble built for Windows and for ARM64 had no mismatch under Wine and QEMU. QEMU takes 3.2 ms a step, so CI leaves ARM64 on views.
  MinGW's gcc 12 crashed until `-fstack-clash-protection` and wasm2c's count of stack depth were turned off.

## What is left

- Steps can be larger than views, with large inputs and a small view. Seed 2764 of `--world` then sends three times its usual bytes after its faults, amid handoffs (F476). The cause was not found.
- The npm package has no binding for it, and predicted events are not given to the game.
