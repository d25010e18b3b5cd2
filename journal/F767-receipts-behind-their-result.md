# F767: a look-up saved a result without its receipts

**Found by** a tester's `seats/receipts-saved-on-one-disk`. Two disks refused writes while a backend polled. The result was then called saved, and the loss of the third disk made it forget 36 applied orders.

**Cause.** The saver sends a result anywhere only after its pages of receipts are saved. But after 5 s a seat writes both to its own disk, and a look-up that found the result there completed it alone.
The saver took an open result for one whose pages were done.

**Fix.** The saver skips the pages only for a result that it has itself let through. A look-up that finds a result which no home knows to be saved first looks up its pages, which completes them.
Only then does it complete the result, or read it. That also covers a result that repair has copied ahead of its pages. A page that is proved not to exist holds nothing up, or a result that lost its pages under 0.6.0 could never be read.

**Cost.** One more round of questions, for a match of over 64 orders that is read before any home has heard that it is saved.

**Test.** `Receipts.F767...`, with ten lengths of outage. Four failed without the fix.
