# F900, F901: a standby held its thread for many slow steps

**Found by** running `SlowGames.AreTakenOverInPieces` on a hundred seeds. Neighbours of a game with steps of 25 ms waited up to 684 ms in 24 of them.

**Causes.** There were three, and each hid the next.

| | The thread was held for | Fix | Seeds that then failed |
|---|---|---|---|
| F900. A batch is sized by what steps took before. When the game became slow, each standby made a whole batch of slow steps. Its other matches were taken over, and its leases stayed long. | 250 to 475 ms, in each of seven seeds traced | The job yields after 1 ms, as an authority's does. The ledger is taken back and reads only the records that were stepped. | 17 of 60 |
| F901. A successor stepped all uncommitted records in the turn in which it took office. | 100 ms | One record a turn, if steps are slow. The copy is dropped if the log has changed under it. | 6 of 100 |
| F901 too. A standby that was adrift replayed its whole backlog at once. | 330 to 600 ms | Likewise | 0 of 48, three of which had failed |

**Not chosen.** To take the state back too would have been simpler. But a child that merely lost its core for a millisecond would then restore its state from a checkpoint.

**Cost.** A look at the clock for each step of a standby. Not measured.

**Tests.** `SlowGames.AreTakenOverInPieces` failed on its own seed with the first fix alone. `SlowGames.F900AreReplayedInPiecesFromTheirFirstSlowStep` was not run without the fix:
the trace of the same set-up and seed showed both standbys silent for 425 ms, where it allows 150.
