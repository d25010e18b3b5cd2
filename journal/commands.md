# Reliable commands

**Problem.** A loadout or a chat line needs up to 1 KiB, exactly once, through failover. Inputs have the guarantee, but hold 32 bytes.

| Option | Why not, or why |
|---|---|
| Split it over inputs | 32 ticks for one command, a piece can be refused as late, and every game would have to reassemble it in its state |
| Let inputs be large | Open inputs are repeated in every datagram, and a lost large one would hold back the movement behind it |
| **Log it like a join** | It has its own numbers, gets a tick not yet stepped, so never a rewind, and is answered by the Standing once committed |

Only the last was built, since it needed no new mechanism. One command is in flight at a time, which caps the rate at one for each round trip and commit. That is above the
limit of 4 a second up to about 200 ms, and it lets two numbers in the Standing serve as the whole acknowledgement, also for a client that restarts.

A refusal is logged too. Without that, a client at the end of a match could not tell "refused" from "committed, and the answer was lost".

**Evidence.** `tests/stories/commands_test.cpp` runs 40 seeds on a link with 10% loss and 20% duplication, through a partition, a crash, a drain and the end, and compares the game's own hash
of the commands that it saw with the verdicts. With the answer sent before the commit, it fails.

The lab's bots send no commands, and its checker replays a match from inputs alone, so trials and the random sweep do not cover them.
