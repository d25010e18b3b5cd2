# F930: one relay's calendar step went into saved results

**Found by** a tester's `one-stepped-calendar-dates-results`. With every site up, one calendar stepped back by 40 days. Up to 26 of 200 results kept that date, and with a home down they answered 503.

**Cause.** A relay whose calendar jumps, or whose retention is reloaded, drops the agreement until it has heard the others again. Meanwhile it dated matches by its own calendar, which is the one in doubt.

**Fix.** Without an agreement, matches go on from the date that was last agreed, by the monotonic clock. That holds through a whole outage too. Only a relay that has known no agreement uses its own calendar.
Such dates still count as not agreed, so nothing expires by them.

**Cost.** If the step was right, as after a machine was suspended, matches get the old date until most sites have been heard.

**Test.** `WrongDates.F930...` failed without the fix.
