# F702: a relay with another mesh file drained with 0

**Found by** a tester's `upkeep/other-file-drain-loses-results`, which lost 568 of 600 results.

**Cause.** Repair compares only under one layout. With no home to compare with, the hand-over assumed the best.

**Fix.** A `Take` is answered across layouts, by a pass that only fetches. It does not count as a comparison, settles no copy and lets no stray go. If it brought anything, the taker begins a new stint, so homes that had compared with it do so again.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.IsGivenPromptlyByRelaysWithAnotherMeshFile` failed without the fix. The script holds, with three drains of status 0.
