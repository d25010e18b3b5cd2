# Making the model small enough to search completely

**The problem.** The rules that keep promises 1, 3 and 4 had only been sampled at random. An exhaustive search
has to finish in CI, which may have two cores, so the budget was about five CPU minutes. A Raft model with
message queues and clocks does not come near that, and ours adds ticks, a window and frames to Raft.

**Left out from the start**, by argument and not by measurement:

- Queues. An epoch's log only grows, so the model keeps it for ever and lets any seat take any prefix at any
  time. That is every loss, duplicate and delay, with no state for messages.
- Clocks. The worst lease is one that lasts until the very step in which the standby votes. What remains is
  one bit per seat and epoch. The price is that "the authority's count ends first" is assumed, not checked.
- All inputs but one, and the choice of when to publish. More frames only mean more obligations.

**What was measured.** Three seats unless stated; a search that was cut off at 80 s shows how far it got.

| Model | States | Time |
|---|---|---|
| First version: 2 epochs, 2 records, any tick may be sealed early, compressed states | 4,058,148 | 46 s |
| Early sealing moved to a case of its own, acknowledgements behind the commit forgotten, no compression | 395,275 | 2.8 s |
| 3 epochs, 2 records | over 7 million | cut off |
| 3 epochs, 1 record, early sealing | over 8 million | cut off |
| 5 seats, 2 epochs, 1 record, with the input | over 5 million | cut off |
| A fourth seat replaces one, 3 epochs, any seat may stand | over 4 million | cut off |
| The same, when only one old standby and the new seat may stand | 1,307,131 | 27 s |

The hope was one configuration with everything in it. It failed because the states multiply: every history of
ticks is explored under every history of elections. So there are ten cases, each rich on one side and poor on
the other, with 12.5 million states in all. A fault that needs both at once, such as a long jump during a seat
change in a third epoch, is out of the model's reach and is left to the simulator.

**Are the bounds big enough?** The evidence is that 16 wrong rules are caught inside them. Two are Raft's
known traps, and they set the bounds of their cases: committing an older epoch's record by counting copies
(four epochs, found after 1.3 million states), and changing seats before a record of one's own epoch is
committed (four seats and three epochs, found after 1.5 million).

**What it showed about the rules.** No search broke the rules as designed. They have no slack: resuming at
`m + W` breaks promise 4, and so does resuming at `m + W + 1` without first sealing `m`. Sealing may lag as far
as `head - W - 1`, which is what the model does, so an authority that is behind in reading its socket must hold
its head back with its seal.
