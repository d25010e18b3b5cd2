# F51: admission misjudged matches without players

**Found by** the independent stress test (`loading-players-fill-mesh`, `deserted-matches-overfill-mesh`).

**How it showed.** While players loaded, relays that were 8% busy said `no_room`. After players left, the same relays took up to three times what they could hold.

**Cause.** Both came from dividing a thread's time by the wrong seats. Loading matches were left out of the divisor, but their trunks' work stayed in the sum. Deserted matches stayed in the divisor, since "joined" meant ever.

**Fix.** A seat counts by the players that are there now. Seats without players get their part of the untimed work. A report moves an estimate by the square of the share that is playing, so a lull teaches nothing,
unless the game has never been seen with players. Empty matches are booked at the full price, as before.

**What reasoning ruled out.**
- Counting empty seats in the divisor at the guessed price, as the finder suggested in effect: with 100 deserted matches and 10 full ones, a slow machine's estimate would fall to a third of the truth.
- Going by the ledger's presence: a player who has dropped out is present for 5 s more, and the averages follow in 2 s. An authority now counts those heard in the last 250 ms.
- Letting empty matches raise an estimate but not lower it: frames go on to silent players for a while, so the price would treble, and then stand still.

**Tests.** `Room.*`. `AMatchIsNoCheaperOnceThePlayersOfOthersHaveFallenSilent` was written with the fix; the other two failed before it. The scripts now take 80 of 80 loading matches, and leave no tick late after a site's loss.
