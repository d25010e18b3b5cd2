# F174: after a takeover, a player with a large view can miss the final state

**Found by** the independent test of the fixes to large views.

**How it shows.** A player with a view of 16 KiB hears nothing for about 2 s across the end, and the authority dies meanwhile. It closes as `SAVED` with its verdicts and a `GAP`, but without the final state: 13 of 72 players. With views of 4,000 bytes, none did.

**Cause,** by reading. The successor has no baseline, and its whole views back off to 4 s apart. Once told that the match is saved, the client waits only 2 s for a frame.

**Not fixed,** and it has no test yet. The back-off should end when the player is known to hear again.
