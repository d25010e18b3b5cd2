# F99: a relay that lacked the new mesh file called whole recordings incomplete

**Found by** the independent test of the operator's tools, by reading the search against F8's fix.

**How it showed.** Two relays were added, and one old relay was reloaded late. It answered `recording_incomplete` for 2 of 60 recordings, which were on the new relays.

**Cause.** The search gave its verdict once every relay had answered, and that meant every relay of its own file.

**Fix.** It answers `unavailable` while any relay was last seen with other homes, as a look-up of a result does. That holds for `recording_evicted` too.

**Cost.** A recording that is really gone is `unavailable` until the last relay has reloaded.

**Test.** `MidChange.ARelayThatLacksTheNewFileCallsNoRecordingIncomplete`.
