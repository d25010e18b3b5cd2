# K5: a broken game dropped acknowledged inputs and orders

**Found by** the project's own documents, which listed it as an exception, and shown by the independent test of known faults (`k5-broken-game-drops-acknowledged`).

**How it showed.** With one idle player, a game that crashed, hung or diverged ended a window behind its head. Eight acknowledged inputs and several orders
with a 200 were past the end, and 64 inputs got no verdict.

**Cause.** The match ended at the seal, and nothing was published afterwards. Orders, commands and the verdicts in a `Standing` were also acknowledged once they
were committed, which can be before the game has stepped them.

**Fix.** One rule: nothing is acknowledged until a committed record has stepped its tick (`Referee::has_played`). So the last record's history always
holds all that was acknowledged, and is known to step well. A broken game ends on it (`match/ending.cpp`):

- If the step that failed was past that record's head, the match ends just before it.
- If a late input sent the game back and it failed there, the inputs that the record had not stepped are refused, and the ticks are stepped again.
- Inputs, commands and orders for later ticks are taken back (`entry::Withdrawn`), and a kick or a replacement is undone.
- The final state is then sealed and shown like any other, so released clients get their verdicts and events too.
- A seat with no right state cannot seal those ticks. It ends the match at the log's head, and the result gives the verdicts.

**Wrong guesses.** I first took "every committed input was stepped" for granted. Deferred inputs are committed and not stepped, and a successor could not
tell them from acknowledged ones, and nor are kept inputs that fill several records at a takeover. So the log now says which they are (`entry::Deferred`). I also meant to have a seat with a wrong state seal up to the
head, which would have logged hashes that nobody has.

**Costs.** The answer to a command, a kick or a join can come a few ticks later: as many as the player stamps ahead. A player who is always late adds about 7 bytes to the
log every 50 ms. Recordings gain four kinds of entry, so the `replay` of 0.4 cannot read new ones. If a step that once went well fails when it is repeated, the last ticks have no state,
but the result and the recording still reach past every acknowledged input.

**Tests.** `tests/stories/broken_game_test.cpp` and `LastOrders.AreEitherSteppedOrRefusedWithoutTraceWhenTheGameBreaks`. The checker and the audit no longer excuse a broken game.
