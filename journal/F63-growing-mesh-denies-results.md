# F63: while a small mesh grew to 40 relays, saved results were denied

**Found by** the independent test of the operator's tools, from a lead.

**How it showed.** With 2 old relays among 40, up to 392 of 7,485 reads answered `no_such_match` while the copying went on.

**Cause.** One relay in twenty need not be heard from. The empty newcomers were compared with at once, so those excused were just the ones with the results.

**Fix.** That of F1 and F9, with nothing added: while a change is unfinished, or a relay does not know the past, nobody is excused. I tried nothing else.

**Cost.** As for F1.

**Test.** `Growing.FromTwoRelaysToFortyDeniesNoSavedResult`.
