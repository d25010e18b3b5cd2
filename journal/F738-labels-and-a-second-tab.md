# F738: overlapping labels, and a second tab's sliders

**Found by** a tester, in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| Labels of faults that start together printed over each other. | All were on one line. | Each takes the first line that has room. |
| A second tab of the demo overrode the first one's sliders. | Both drive one player, and each sent its own in every frame. | Tabs of one browser share them. |

Neither costs anything in a relay. Both tests in `tests/web` failed without the fixes.
