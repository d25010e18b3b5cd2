# F911: a saved match answered a refused order differently

**Found by** a tester's checker, and shown with `saved-match-forgets-refusals`. `no_open_place`, `no_such_player` and `order_id_reused` all became `409 match_over` once the result was saved. So did `limit_reached`, and a `400`.

**Cause.** A result kept the receipts of its orders, but not `OrderBook::declined`. Refusals for reasons that last were not even logged, and the match's end was looked at before them.

**Fix.** Logged refusals are saved in pages, after those of the receipts, and the result counts them. Refusals over a limit are logged too. A place that the match never had needs no record: that is now looked at before the end, by the authority and from the result alike.

| Option | Why not |
|---|---|
| Log `no_such_player` too | A backend that corrects the index under the same `order_id` would get `order_id_reused`. |
| Work the limits out from the result | A new order to a full match would never hear that it is over. |

**Format.** The count is a marked part, so every other result has the same bytes, and those of 0.6.0 open as they are. A replay accepts a result that counts none.

**Bound.** A match remembers 1,024 refusals over open places, and 1,024 over limits. Later ones still become `match_over`, as the manual now says. Without a bound a backend could grow a match's snapshot for ever.

**Cost.** One more row on each home, and one more round of saving, for a match that logged a refusal. A ledger can be 17 kB larger.

**Tests.** `OpenPlaces.F911...` failed without the fix. `OpenPlaces.ARecordingWithARefusalReplays...` covers the older result.
