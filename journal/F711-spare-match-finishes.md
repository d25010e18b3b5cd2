# F711: one `creation_id` gave two finished matches

**Found by** a tester, with `calls/spare-match-finishes`. The relay that was asked died between founding a match and binding it. The repeat got another, and the first played on, empty, until its game's clock ran out.

**Cause.** Only the dead relay knew that the match was a spare.

**Fix.** A match's spec carries its key. If its game is over while nobody has ever joined it or given it an order, it does not end by itself. Its authority's relay reads the key as a repeat would, but founds nothing.
The match is `finished` if the key is bound to it, and `expired` if to another. With no answer it asks each second, and expires 5 s after its `empty_timeout_s`. Nothing is logged, so a successor just asks again.

The first fix let it expire at `empty_timeout_s` itself. A tester's `finished-match-called-expired` showed that a game which was over just then lost the race with its own question, in half of the matches.

| Dropped on paper | Why |
|---|---|
| Every match that nobody joined is `expired` | It changes the results of matches that are meant to run with no client. |
| The relay that was asked tells the match once it is bound | That relay can die too, and every creation would pay for a message and a log entry. |

Without a `creation_id`, a match whose `201` was lost cannot be told from one whose `201` arrived, so it can still finish. The manual now says so.

**Cost.** 18 bytes in the spec of a keyed match. One that finishes unplayed ends about 0.2 s later, or once most of its key's homes answer.

**Test.** `RepeatedCreation.FinishesOnlyItsOwnMatchWheneverTheRelayThatWasAskedDies`.
It was seen to fail without the fix.
So was `RepeatedCreation.AGameThatIsOverJustAsItsMatchWouldExpireHasFinished` without the 5 s.
