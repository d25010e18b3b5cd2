# F79: no command said that a relay could not use its `recordings.db`

**Found by** the independent test of the operator's tools, with a file of a newer format.

**Cause.** The error reached the log and a metric, but was not in the status, which is all that `mesh check` and `status` read.

**Fix.** The status has `recordings_trouble`, and both commands print it. The relay still starts: its matches and results do not need that file.

**Test.** `Oversights.ARelayThatCannotStoreRecordingsIsNamed`.
