# F770: inputs were dropped with the relay that had passed them on

**Found by** the simulator, in seed 662008923 with `--joined`, and shown by a tester with `window/departed-forwarder-loses-timely-inputs`.

**Cause.** A shard obeys a new view before it reads its socket, and then refused every datagram of a relay that the view lacked.

**Fix.** If such a datagram is sealed with the mesh's secret, its inputs are taken and nothing else is. That was already the rule for a datagram that may be a recording. It also covers
a relay that a reload drops, one that has joined unheard of, and one behind a courier.

**Not chosen.** Keeping the trunks until the queue is read. That needs a timer's worth of state, and covers only departures.

**Cost.** A key is derived for each such datagram. They still count as `bad_datagrams`.

**Test.** `TimelyInputs.F770OutliveTheRelayThatPassedThemOn`, which the auditor failed without the fix.
