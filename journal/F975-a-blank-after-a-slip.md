# F975: a blank that was found after a slip set the clock back too far

**Found by** seed 672004160 with `--joined`. An authority's machine paused for 5 s. It then handed off, and its heir's clock was 850 ms ahead.

**Cause.** Both came with F653's fix, which slips over a time in which no input could arrive.

- The blank's start was read by the present clock. After a slip for the same pause that is seconds too early, so the clock went back past windows that it had already ended.
- A record's lag still counted a tick that had been due before the slip, and standbys set their clocks by it.

**Fix.** The start is moved through the slips, as an [arrival](F970-two-slips-before-a-verdict.md) is. A slip also lowers that tick. With only the second, the seed showed the first as a refusal inside the window.

**Cost.** None in play.

**Tests.** Each of `Stall.F975*` failed without its fix.
