# F1210: spectators who need more than the floor still freeze (open)

**Found by** the tester who found F1205, of which this is the rest.

**How it shows.** The trunks' delay wanders by 54 ms for a whole match. With busy games and clients on poor lines (`wanderfuzz.py 404 calm`), spectators wait up to 21 s and get gaps, where it was 33 s. In the simulator, a crowd at one relay whose line really falls below 1 Mbit/s waits up to 6 s, as it did before.

**Cause.** The limit follows what the link delivered while a queue stood, and spectators get nine tenths of it. A delay that is no queue does not yield, so each cut lowers the next limit, down to the floor. 8 kB a second cannot carry these spectators, wherever they are.

**Tried.** Keeping any number of spectators until rounds take 2 s. They still waited 16 s, and a crowd on a line that was really narrow waited up to 4 s longer. Keeping as many as a round of 2 s serves cost that crowd up to 3 s.

**Not tried.** A mend must keep the limit from falling, and so tell this delay from a queue. Holding the spectators' rate through half a second of rising delay would do that, but would slow the players on a link that is really full.

**Test.** `Spectators.F1210...`, which is expected to fail.
