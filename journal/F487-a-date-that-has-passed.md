# F487, F610, F692: a date that is known to have passed

**Problem.** One [open copy](F360-homes-fix-one-date.md) could answer a read while its result's own date was young. Without most sites, that date is one relay's.
If it is 12 hours ahead, the homes fix today's date instead, and the result expires 12 hours before an old copy stops calling it young.
Reading found this. The mock mesh showed it, and two more:

- A copy with a date of its own is no safer, since a read that completes a save dates the new copy today.
- **F610** needs no old disk. A home that was cut off, with its calendar behind, went on giving a result that the others had called expired.

In all three, a single calendar was taken as proof that a result is young.

| Option | Outcome |
|---|---|
| Open copies always wait for all their homes | Dropped on paper. With a retention, no result of an outage could be read in it. |
| Never fix a date before the result's own | Dropped on paper. One calendar could keep a result for years. |
| A home remembers how long it has had a copy, as the review proposed | Dropped on paper. It takes memory for each result, a restart hides them all, and a copy that came late looks young. |
| A second site's calendar bears the date out | Dropped on paper. A minority may all be wrong alike. |
| **The result carries the last date that most sites had agreed on** | Built. |

The wrong guess, twice, was that the *disks* must tell the cases apart. The authority can, when it writes the result, and every copy then has its word.

## The design

A relay keeps its last agreed date, and adds the time since by its monotonic clock, less the 1/32 that such a clock may gain. After a restart it begins from the
date in `layout`, which was there already for `expired_through`.

- A date that is not agreed carries this one, if that is no later. It takes five bytes, and an agreed date is as long as it was.
- One open copy answers only while *that* date is young. The homes fix none that is much earlier.
- A relay without an agreement goes by the later of this date and its own calendar.

**Gone:** `is_to_come`, and the three cases of a copy's earliest date.

**Costs,** all with a retention. A relay that joined in the outage, or began it with a new disk, knows no such date unless a peer does.
The results that it ends then are saved, but `unavailable` until all their homes are back. So are those of one that was down for most of a retention.

**A miss of mine.** At first every date that is not agreed gained the five bytes, and results.db gained a column within version 4. But a commit with those formats had been published.
So a flag marks the new field, the file is version 5, and the tests open what that commit's relays stored.

**F692, wrongly called a limit.** A relay that slept through an expiry, and started alone with its calendar set back, gave the result. A short restart looks the same,
so nothing is young until an agreement, or a peer's date. Minorities restarted together wait for most sites.

**Tests.** `Expiry.F487...`, `Expiry.F692...`, `Expiry.AHomeThatIsCutOff...` and `Expiry.AResultOfAnOutage...`.
