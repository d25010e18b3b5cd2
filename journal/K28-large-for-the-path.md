# K28: commands, scenes and views that are large for the path

**Found by** the project's own documents, which listed these limits, and shown by the independent test of known faults (`k28-large-command-blocks`,
`k28-spectator-small-mtu`, `k28-view-larger-than-buffer`).

**How it showed.** On a path of 576 bytes, a command of 1,024 was never answered, nor any behind it. A spectator behind a path of 1,200 got no state at all. Neither closed.

**Cause.** A command was always one datagram, and only players could ask for smaller ones.

**Fix.** Every other try of a large command goes as `CommandPart`s of 200 bytes, which the authority collects across tries. A relay that hears a spectator's
Watches, while none of its large scenes is acknowledged for 1.2 s, moves on to the next size of datagram. I chose that over giving spectators the players' search for a size, because it
mends released libraries too.

**Costs.** One optional message. On a narrow path a spectator's picture stops for a second or two each minute, when the full size is tried again.

**Tests.** The third and fourth `NarrowPaths` stories, which were expected to fail until now.

**The view that is larger than a buffer** had the same cause as [F42](F42-pieces-never-added-up.md), and one more. With that fix its story passed, but the script still got no frame in 30 s.
A log of the pieces showed the tries beginning afresh every second, from one relay after another. The story had a second player on a good line, and the script had none. An authority that serves nobody for a second
suspects its own line and hands the match on, and each heir threw away what had added up. A player whose first view is being repeated now counts as neither served nor starving, for one round of repeats.
`LargeViews.ReachALonePlayerWhoseLineBuffersHalfOfOne` got 0 frames without that, and the script now has its 120 frames in 5 s. The simulator had been given buffers that grow with the view, to get past this bug, and has its small ones back.

## Every change is larger than the buffer

A sweep of buffers of 4 and 8 kB, with changes of 11 and 16 kB, showed waits of 2.4 to 4.7 s, and with the smallest buffer and the largest change no frame in 20 s. The traces showed two causes.

- A client that gets no frames tries its other links, and the repeats followed it. Pieces add up only on one link.
- A frame that came by repeats cannot be timed, so its bytes stay in flight. The controller took the line for stalled and slow, and waited up to 2 s after each acknowledgement.

**Fix, in part.** While a player's last frame came by repeats and it reports 30% loss or more, its frames keep to their path and go at 80 kB a second. The sweep's waits are now 0.7 to 2.3 s.

**What failed.** Doing so at any loss halved the waits at 10 to 20%. But a thin line with a deep buffer and some loss looks the same, and its mean wait rose from 6.9 to 11.5 s. Asking whether the reported loss explains the number of
repeats did not tell the two apart. Keeping to the path alone ended the 20 s waits, and no others.

**Cost.** Such a line (400 kbit/s, 256 kB of buffer, 10% loss, changes of 16 kB) still reports 30% at times, and its mean wait is 8.8 s. A player in that state whose path dies one way stays on it for up to a round of repeats.

**Left.** Pieces are [now paced](F228-two-datagram-view-never-arrives.md). Loss needs them acknowledged one by one. The final state now comes through such loss, by the fix for [F174](F174-final-view-outwaited.md).

**Tests.** `LargeViews.KeepComingThoughEveryChange...` is no longer expected to fail. `LargeViews.KeepComingThoughTheLineBuffersAFifthOfOne` needed the pacing.
