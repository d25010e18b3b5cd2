# F1063: matches moved to a relay with an old mesh file, and were fed as lost

**Found by** a tester, with `old-image-stops-mesh joined`, in 0.6.0 too. Of 60 live matches, 25 could not be looked up or ended, and were fed as `presumed_lost` until that relay was stopped.

**Cause.** It was nearest to their players, so they were handed to it. It told the homes of its own file, and dropped the datagrams of newer relays.

**Fix.** A relay with other homes than ours stays on probation, so no match moves to it by choice. A drain or a failover can still make it the authority, since play comes first.

**Cost.** Such moves wait while a file is being rolled out.

**Open.** It can still found a match. Calling it unable to hold any seat was dropped on paper: on three sites, every roll-out would cost each match its third. Offering it a creation last has not been tried.

**Tests.** `ARelayWithAnOlderFile.F1063...` failed without the fix. `...FoundsNoMatch...` is expected to fail.
