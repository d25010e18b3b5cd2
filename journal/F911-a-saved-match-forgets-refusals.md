# F911 (open): a saved match answers a refused order differently

**Found by** a tester's checker, and shown with `saved-match-forgets-refusals`. `no_open_place`, `no_such_player` and `order_id_reused` all become `409 match_over` once the result is saved. No refused order is ever applied, so only the reason changes.

**Cause.** A result keeps the receipts of its orders, but not `OrderBook::declined`.

**Not yet tried.** A match may log 1,024 refusals, which do not fit in the result's message. They would have to go into the pages of receipts, a stored format.
