# F228 and F205: a view never arrived over a line that buffers one datagram

**How it showed.** On a line that buffers 1.6 to 1.9 kB, a view of 2,000 bytes gave no frame and no verdict in the whole match. Nor did one of 16 kB on 128 kbit/s
([F205](F205-final-state-on-a-thin-line.md)). Such a player closed as `SAVED` without the final state.

**Cause.** A frame's pieces left in one burst, and the line dropped its end. Repeats added up only above two full pieces, and began at only 13 places.

**Fix.** Once frames of several pieces go unacknowledged, the authority makes one settled frame, which may be a delta, and sends no newer one until it is acknowledged.
The relay that has the link sends its pieces one at a time, round and round (`PacedFrame`), within the authority's lease. Released clients say neither which pieces they have nor how fast
their line is, so each round is an eighth slower than the last. The frame brings the verdicts of ticks that are a window old.

Longest wait for a frame in seconds, with views of 16 kB, least and most of six seeds (eight in the last row):

| Line, and change a frame | 0.5.0 | Follows the client's link each round | Keeps its link for 4 rounds (chosen) | And repeats at each reroute |
|---|---|---|---|---|
| 2 Mbit/s, 4 kB of buffer, 16 kB | 2.3 | 0.3–0.8 | 0.3–0.8 | 0.6–1.0 |
| 128 kbit/s, 1.6 kB of buffer, 4 kB | none in 20 s | 1.8–3.2 | 1.5–3.4 | 1.8–7.4 |
| 400 kbit/s, 256 kB of buffer, 10% loss, 16 kB | 5.0–6.2 | 4.7–7.2 | 5.2–7.3 | 3.7–5.5 |
| 20% loss, 16 kB | 1.8–2.6 | 1.8–3.1 | 1.6–3.0 | 1.4–2.5 |
| 16 players at 20% loss, first views | 2.3–4.9 | 3.9–4.9 | 2.1–4.9 | 2.1–6.0 |

Pacing cures buffers and does nothing for loss. That needs a client that names its missing pieces.

**What failed.**

- Following the client from link to link. Pieces add up only on one. In the chosen design each round also goes in a burst by the way that the client is trying; without that the last row is 3.6–4.9.
- A client gathers 16 messages at once, by number. Other messages in pieces could take the paced frame's place, so their numbers now pass over it. The simulator's wiretap, which gathers in the same way, had missed frames.
- Paced pieces keep a thin line's buffer full, where a burst lets it drain. At 600 kbit/s with five events a tick, five seeds of six had 22 to 57 gaps in their events, and 0.5.0 had none.
  Putting the next piece off by the bytes of other messages left five seeds with gaps. Counting those bytes twice left none, and four times one. Going back to bursts while events are owed brought back waits that fail the check of progress.

**Cost.** At 400 kbit/s that game has 29 to 40 gaps in 30 s, where it had 16 to 28 ([F177](F177-events-behind-frames.md)). Its longest wait for a frame is 0.7 to 1.4 s, where it was 1.1 to 3.0.

**Tests.** `LargeViews.OfTwoDatagrams...`, `LargeViews.KeepComingThoughTheLineBuffersAFifthOfOne`, `ThinEnd.TheFinalStateComes...` and `LongWait.WhenASuccessorsFirstLargeFramesAreLost` were expected to fail.
`LargeViews.AndTheFinalOneCome...` draws views and lines.
