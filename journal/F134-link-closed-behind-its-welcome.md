# F134: a link was closed just after its Welcome had left

**Found by** the simulator: seed 20006262 at 39488ab.

**How it showed.** After every relay had been starved, a player sent its inputs straight to the authority for a second, and they were dropped. Those that came round by a standby had lost their ticks.

**Cause.** A link that is not proven closes 3 s after its first Hello arrived. A repeated Hello got the same Welcome, but no more time. Here the Hellos had also lain unread for 2 s, and the link was closed 32 ms after the Welcome that the client took.

**Fix.** The 3 s run from the last Welcome. A replayed Hello can so keep an unproven link, but it could always open one.

**Cost.** None.

**Test.** `LinkTable.AClientHasTimeToAnswerItsLastWelcome`, and that seed.
