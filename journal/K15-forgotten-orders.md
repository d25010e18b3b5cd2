# K15: a saved match forgot its orders, and a repeat got another key

**Found by** the project's own documents, which admitted both, and shown by the independent test of known faults (`k15-applied-order-forgotten`, `k15-repeat-gives-another-key`).

**How it showed.** After the save, a repeat of any but the last 64 orders got `match_over` with `maybe_applied`. A repeated `reissue` got another key if the mesh's secrets had been swapped meanwhile.

**Causes.** A result must fit one message, and 5,120 receipts are 100 KB. A key was derived from whichever secret the answering relay had first.

**Fix.** The earlier receipts are sorted by key and cut into pages of 256. Each page is stored like a result, under an id that is derived from the match's and lies in its slot, so that homes, repair, backups and expiry need no new code. The pages
are saved before the result is sent anywhere, so a saved result has them. A repeat that the result does not know finds its page by halving. Results keep their bytes, and for one that an earlier release saved there are no pages, and the answer is as it was.

An order that issues a ticket is followed in the log by four bytes that mark the authority's secret, and any relay derives the key from whichever of its two secrets has that mark.

**Dropped before writing them.** Short fingerprints inside the result would still be 46 KB, and could give a wrong answer. Choosing the page by a hash of the key needs no search, but a backend could aim all its orders at one page.
Using the secret of the match's birth would give out tickets that die when the old secret is removed.

**Costs.** A match with over 64 orders is saved one write later, stores 20 bytes for each, and counts as up to 20 more results in a relay's status. A repeat takes up to five more questions to the homes. A recording has one more kind of entry.
Once the old secret is gone from the file its keys open nothing, and a repeat gets a new one.

**Tests.** Both `RepeatedOrders` stories, which were expected to fail until now. `SavedOrders.*` was written with the fix, for 4,096 orders.
