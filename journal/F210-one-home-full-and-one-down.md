# F210: matches were created while one home was full and another down

**Found by** reading the check of disks, as a lead, and shown on the mock mesh.

**How it showed.** Of three relays, one had a full disk and one was dead. Creations succeeded, though no result could be saved until either recovered.

**Cause.** One check asked for two homes with room, and another for two that are up. They need not have been the same two.

**Fix.** A founder draws only an id with two homes that are up and have room. If there is none, the creation gets `unavailable`.

**Cost.** Such a mesh takes no match while the relay is down, even for a restart.

**Test.** `Disks.MatchesAreRefusedWhileOneOfThreeHomesIsFullAndAnotherIsDown`, which failed before.
