# F173: a busy game's spectator loses events when its relay dies

**Found by** the independent test of the fixes to spectators.

**How it shows.** With 32 events a tick, a spectator that reaches another relay in 1.2 s gets a `GAP` of 128 to 1,344 events. It was 4 of 24, and none where the other relays already showed the match.

**Cause,** by reading. A relay that begins to show a match starts from a seat's ledger, which keeps the last 1,024 events, and not the last 10 s.

**Fix.** While a match is watched anywhere, every seat's spool has its past. A relay that begins to show it is now offered the newest key whose replay gives the last 10 s of events. In a quiet game that is the newest key, as before.
A seat that has only just replaced the dead relay has no such key, and may answer first. So an offer says if it lacks events, and the relay then hears the other seats first.

**Set aside.** Keeping 10 s in every ledger would put megabytes into each checkpoint of a busy game, watched or not. Going back only as far as the first spectator needs would fail the second.

**Cost.** In a game of over 100 events a second, such a relay replays 10 to 12 s before its first scene, and may wait 400 ms for a dead seat's offer. One more field on trunks.

**Left.** If every seat has been replaced in the last 10 s, no spool goes back that far, and the spectator is told of a gap.

**Test.** `ManyEvents.AllComeToASpectatorWhoseRelayDies`, which had a gap for each of the five relays before.
