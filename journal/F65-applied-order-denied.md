# F65: an order that was applied was answered `no_such_match`

**Found by** the independent test of the core, from a lead.

**How it showed.** A match's only site was mute while relays were added. Of 48 kicks, all applied, six or seven got 404, which promises that nothing was done.

**Cause.** New homes excused the mute site, and so called the match unknown. And once an order had been sent, only two of the four answers that mean "did nothing" were
turned into `outcome_unknown`.

**Fix.** The first is mended with F8. For the second, `no_such_match` and `result_expired` now become `outcome_unknown` too.

**A wrong guess.** That F8's fix left the second cause out of reach. It is reached if the mute relay is taken out of the file while the order is open.

**Cost.** None.

**Tests.** `Growing.WhileAMatchsOnlySiteIsMuteDoesNotDenyIt` and `Growing.AsAnOrderIsOnItsWay...`.
