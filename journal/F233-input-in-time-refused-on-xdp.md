# F233: one input that came in time was refused (open)

**Found by** the audit's check `in-window-keeps-its-tick`, in seed 250007 with `--io xdp --step-us 200`, on a busy machine.

**How it showed.** A late player's input for tick 16 of a new match arrived at most 138 ms after that tick was due, and was refused as 11 ticks late. One relay had just been cut off from players, and another had begun to drain.

**Cause.** Not traced. No fix was tried, and there is no test.
