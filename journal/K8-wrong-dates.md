# K8: a wrong date expires a result early

**Found by** the project's own notes on [disks and dates](disks-and-dates.md). No loss had been shown. Writing its test showed two.

| With a retention of 30 days | A result that is a minute old |
|---|---|
| Two of five sites' calendars are a year behind, and all five are up | Is kept |
| The same, but two of the right ones are down as it is saved | Is called expired by all five, once they are back |
| One disk holds it with a date that is a year too early, as 0.2.1 could write | Is kept |
| Two disks do | Is called expired by all five |

**Cause.** A date is the median of the sites that are up, which need not be that of all sites. It is never looked at again. And an upgrade takes the dates of 0.2.1, each from one relay's calendar, as they are.

**A wrong guess.** The README blamed a sender's date, which a home takes while it has no agreed calendar. But that is a median too, so no single calendar can move it.

**Fix,** of the second row. The calendars that could be the median of all sites, by what the silent ones would say, must be within an hour. Otherwise there is no agreed date, and a copy gets its date once there is.

**Cost.** While two sites of five are down, one wrong calendar holds up expiry, and is not named by `mesh check`.

**The second fix.** If every site that was up was wrong alike, they still agreed. Two of five that were behind dated a result too early, and two that ran ahead emptied every result that they held.
Now there is no agreed date without a majority of all sites.

**Its cost.** While half of the sites or more are down, nothing expires, and what is due is `unavailable`. What is saved meanwhile is kept longer, by up to that time.

**The last row.** 0.2.1's dates have long been given new checksums, so they cannot be told from sound ones.
I tried letting a copy that was never due outweigh two marks. That passed the test of 0.2.1's dates, and failed `WrongDates.BackupsWithoutDates...`: such a backup is dated anew, and its expired result came back.
Both cases leave two marks and three young copies, so no rule for reading serves both. The rule would also help only while a third home has a copy with the right date.

**The third fix.** No rule for reading can work once the marks exist, so they are not made. The store only lists what is due. `Tidying` asks each result's homes for their dates, and gives the copy the latest, or empties it if that is due too.
It does so for every row, since the wrong ones cannot be told. A read no longer empties anything: it calls a result expired if two homes find it due and none has a younger copy.

I dropped waiting for *all* homes, on paper: one dead relay would stop a full mesh from freeing room. Most homes, and all that are up, must answer. So two wrong dates of five cannot do it, and two of three can only while the third is down, as two wrong calendars of three can anyway.
A date in the future is not taken over.

**Its cost.** Each home reads a result once more for each other home. A backlog is emptied at 256 to 511 results a round trip, and no longer at the speed of the disk. Reads say `result_expired` meanwhile.

**Tests.** `WrongDates.*` in `tests/control/wrong_dates_test.cpp`. The one for the second row failed before the first fix, and both `...WhileAllOthersAreDown` before the second. The one for 0.2.1 failed before the third.
`Expiry.AFewSitesThatAreCutOff...` relied on a minority to empty a result, and now puts that mark on the disk itself.
