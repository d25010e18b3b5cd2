# F59: waiting look-ups crowded out every other request

**Found by** the independent stress test (`open-requests-stop-at-4096`).

**How it showed.** Of 6,000 look-ups that waited for absent homes, 1,904 were refused, and so was a ping ticket, which waits for nothing.

**Cause.** The control thread had one bound of 4,096 on all open requests, in front of the documented bounds for each kind.

**Fix.** That bound is gone. Every kind that can wait was checked for a bound of its own: creations, look-ups and orders, the feed's readers, inspections, and searches and reads of
recordings all have one. The API's 8,192 connections bound their sum.

**Test.** `OpenRequests.LookUpsThatWaitForAbsentHomesCrowdNothingOut`. The script now has 0 of 6,000 refused.
