# F174: after a takeover, a player with a large view can miss the final state

**Found by** the independent test of the fixes to large views.

**How it shows.** A player with a view of 16 KiB hears nothing for about 2 s across the end, and the authority dies meanwhile. It closes as `SAVED` with its verdicts and a `GAP`, but without the final state: 13 of 72 players. With views of 4,000 bytes, none did.

**Cause,** by reading. The successor has no baseline, and its whole views back off to 4 s apart. Once told that the match is saved, the client waits only 2 s for a frame.

**Fix.**

- Once the final tick is confirmed, whole views and their repeats go every 250 ms. That serves released clients too.
- A client that lacks the final state waits for as long as its probes are answered, which only an authority does. That stays for 30 s at most.
- A client or spectator that closes as `SAVED` without the final state says so in the close's `message`. That is left for one that heard nothing until the seats had gone, or whose authority died after the save.

**What failed.** The first idea was to end the back-off when the player is known to hear again. But a released client sends nothing that shows it, until it has counted enough datagrams for a report.
Waiting on every answered probe kept the players of a broken game for 30 s, though they had its final state.

**Cost.** A player who is heard but hears nothing is sent up to four whole views a second for those 30 s.

**Tests.** The three `DarkEnd` stories, each of which failed without its part. In the first, the final state came 2.5 s after the line was back, and now 0.3 s.
