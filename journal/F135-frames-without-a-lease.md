# F135: a group of one sent frames across trunks with no lease

**Found by** the simulator: seed 20046008 at 39488ab, in which a match ended before it had any standby.

**Cause.** Such a group's lease has no end, and on a trunk "no end" marks a message that is no frame. So these frames could wait for any time, while the group grew and changed hands, and
went in the class of the log, which a full trunk does not thin. No stale frame was seen.

**Fix.** No frame is given more than 3 s, of which a trunk carries 1 s, as it does of any lease.

**Test.** `Forwarding.FramesOfAGroupOfOneCrossTrunksWithALeaseToo`.

## A false alarm of the checker, in the same sweep

In seed 25060468 with `--entries`, a command never reached a relay, and its client refused it on the word of the result. The player joined again while the authority lingered, and the checker called the command forgotten.
A refusal that comes with the close as saved no longer has to be remembered. Any other still has: `Checker.OnceCatchesAForgottenRefusalUnlessOnlyTheResultGaveIt`.
