# W5: seeds drew small matches, and no commands or orders

**Found by** the review of the checks: at most 6 players, a state of 4 KiB, and nothing but inputs.

**Now** a seed may draw 32 players with 32 new bytes in every input, a state of 1 MiB, players' commands, and the backend's commands. The checker
replays orders, so one that is lost, repeated or misplaced changes a confirmed view. Witness grows by pages of six players, which leaves the bytes
of every existing story as they were. A seed costs 80 ms where it cost 55. Kicks, replacements and new tickets are still only in stories.

**What failed on the way**, in 19,000 seeds:

- **My first backend was a flood.** It repeated each open order every 400 ms without waiting, so that some 300 copies were open at once. A relay repeats
  each to every home and seat five times a second, which filled lines of a few Mbit/s, starved the log, and so kept the orders open: waits of 5 to 15 s.
  That was the relay's fault, and is [F152](F152-open-orders-stall-play.md). Half of the seeds with orders have that backend.
- **Two matches of 16 and 32 players** had a player whose line could not buffer one view, which is K28. The buffers that are drawn now grow with the view.
- **One input at 148.9 ms** was the simulator's mistake. A frame had overtaken the record of a slip, and its lead was taken for the older clock's.
