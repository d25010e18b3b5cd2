# F1860: a frame that was timed after a stall

**Problem.** In one full house of Crates on AF_XDP, with 0.7.0's relays and a host that took 5%, the checker said "head 1553 of epoch 1 lacks player 5's seq 1539 at tick 1551, which was already acknowledged". No record was kept.

## What it was not

| Guess | Why not |
|---|---|
| The rule for held-back frames, which had just changed | Its new conditions are joined to the old one by "and", so it can only owe a frame fewer inputs than before. |
| A verdict that was credited to the wrong frame, by reordering | The client takes verdicts only from a frame that is its newest, and announces that frame first. |
| Two wrong guesses that cancel, in a view that is rounded to centimetres | 31,187 frames of a real Crates record were replaced by lawful views that lacked random inputs. The checker could not explain 387 of them, and convicted none. |
| The kill | That came by tick 1,200. |

## What gives that very sentence

A frame is also owed an input if a *successor* acknowledged it over 100 ms before the frame came. That takes the kernel's stamp for the time of sending, which is true on loopback.
On a veth the stamp waits for the thread that receives, and so for its core. The trunks wait with it, so the same stall causes the takeover.

A real-time process took that thread's core for 150 to 450 ms at a time, under 20 to 24 matches of Crates on 0.7.0's relays.

| The stalled core had | Players | Runs | Takeovers | Convictions | Longest that an old frame trailed a verdict |
|---|---|---|---|---|---|
| The players' end of one veth | The full house's | 2 | 146 | 0 | Not read |
| The same | With a stall every second | 2 | 114 | 0 | 159 ms |
| The same | With three 140 ms away, and one 50 ms late | 1 | 52 | **1** | 212 ms |
| A relay | Both of the first two mixes | 4 | 71 | 0 | None trailed, in the one that was read |

It said "head 184 of epoch 1 lacks player 3's seq 146 at tick 180, which was already acknowledged". It is rare because a client drops an old frame once it has had a newer epoch's, so the successor must be slow to reach the viewer. In a full house it is.
The original's record is gone, so this is the same symptom under the same conditions, and no replay.

## The mend

| Option | |
|---|---|
| Call every frame on a veth untimed | That would no longer convict a paused relay that wakes and sends a stale frame by AF_XDP. |
| Stamp frames where they are sent | AF_XDP passes no hook on its way out, and a program on the far end runs in the thread that stalls. |
| **Use the stalls that the lab records** | Built. A frame that was stamped within 20 ms of the end of a core's stall may have left when that began. |

Such a frame is still convicted if its head fell due after the verdict, or if it holds an input that was sent after it. Otherwise it is counted as a trailing frame, and unchecked.
The provoked record now has one of those, and its other findings are unchanged. `Deposed.F1860...` failed without the change.

**Not covered.** The lab meters only the cores that it may run on itself. A relay that is pinned elsewhere, and stalls inside the call that sends, can still be convicted so.

## The review of 0aa5f055

It is right that an input which a successor took dates no frame of its predecessor: a standby may have had it first, and nothing records when the predecessor did.
But it also gave the whole window where the input was acknowledged in an *earlier* epoch than the frame's. That input was committed, so the frame's authority had it from the start. Only a later epoch now loosens the date.
