# F232: a match stays on two seats after its troubled relay has restarted

**Found by** the independent check of a record against every promise, in its case with large views.

**How it shows.** A match leaves an authority whose link loses a fifth, and that relay is restarted at once. With no spare site the match is not whole for about 6 s, where it takes 0.8 s otherwise.

**Cause,** by reading. The successor avoids its predecessor for 7 s, so that the match does not go back. That also bars it as a standby, even when no other relay can be one.

**No fix was tried.** The bar should apply to leading alone, or give way when a seat is lacking.

**Test.** `Whole.ARelayThatWasLeftForItsTroubleIsSeatedSoonAfterARestartIfNoOtherCanBe` is expected to fail.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).
