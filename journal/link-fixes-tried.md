# Fixes for full links that were tried, and are not in

These were built together with those of [F630](F630-results-took-the-link.md), [F423](F423-snapshots-leapt-past-the-link.md) and [F189](F189-closed-shard-port.md), which have since gone in one by one.
With all of them, two `Allowance` stories kept a limit that had been lifted, which was not traced. `FarEntry.ItsDistance*` failed too, as it did on other seeds ([F1160](F1160-a-far-entry-began-with-no-window.md)). The notes below describe each as it was built, and its tests went with it.

Two seeds failed as well, and neither for these changes.

| Seed | What the trace shows |
|---|---|
| 1475: a timely input lost its tick | [F641](F641-a-successor-without-links.md). A relay restarted while it was cut off from the player, and took a seat. It inherited the match, as the other standby had crashed, 36 ms before the cut ended. The input came up a link of its former process, and no new one could have been made |
| 1229: 1,015 ms to resume | A one-way partition of five seats, which ended in a handoff and a takeover. Not traced further |




