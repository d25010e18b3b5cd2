# F121: spectators of a lost match stayed frozen for five minutes

**Found by** the independent test of clients and connectors, which killed and restarted two seats of three.

**How it showed.** Players and the API said "presumed lost" after 20 s. Spectators stayed in `WATCHING` for 300 s.

**Cause.** A spectator's relay held the homes' word back while any seat still had the match, since its spool might grow. The seat that was left had lost its group, and stays for five minutes.

**Fix.** Only a seat that hears its group, or records that have yet to be shown, hold that word back.

**A wrong guess.** The finder thought that it might share the cause of F41. It still showed after that fix, which is about choosing another source, and here there is none.

**Test.** `PresumedLoss.IsPassedOnThoughALoneSeatStillAnswers`.
