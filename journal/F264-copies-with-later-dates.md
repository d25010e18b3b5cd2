# F264: a copy with a later date brought an expired result back

**Problem.** Two homes that found a result due could call it expired while the others were silent. A copy that was dated over a minute later, or just beyond `expired_through`, was then given out.
[The churn sweep](results-under-churn.md) excused every result with such dates. Without that excuse it showed where they come from.

| Step | What the sweep then showed |
|---|---|
| 1. A result is due only when every home's copy is. A silent home is awaited until the copy is a sixteenth of the retention overdue. | Seed 6: all five homes had one date, and a relay that was no home had one 16 s later. |
| 2. Only homes' dates count. A copy elsewhere is not given if a home's is due, or if it is near expiry and no home has a young one. | 2 of 100 seeds. Both had restored a backup that was made while the copy had no date. |
| 3. A copy without a date takes the other homes', and today's only if they have none. Repair and seats' copies date nothing. A refilling disk does not answer with such a copy. | 1 of 200: a mesh of two homes, with one mark and one such backup. |
| 4. One mark outweighs copies without dates, once every home has answered. | 3 of 400 fresh seeds: a home's copy was given in the second before it took the others' date, and the two below. |
| 5. A copy without a date never counts as young. | That seed holds, and so did 300 fresh ones. |

**A wrong guess.** I took the dates to differ by the length of a save or an outage, which a wait can cover. A backup without a date differs by its own age, with no bound. Worse, the rule that the latest date wins ([K8](K8-wrong-dates.md)) spread its date to every home.
So the store no longer dates old rows by itself. It lists them with those that are due.

**Which side waits.** Since any one settled copy may answer a read, one of the two answers must allow for silent homes.

| Option | Who gets `unavailable` |
|---|---|
| Reads near expiry must hear all homes but one, as before | Results that have not expired, while two homes are silent. It also lets two wrong dates empty a result. |
| **Expiry waits for every home, for a time** | Results that have expired, while one home is silent |
| Expiry waits for ever | The same, and one dead relay stops a full mesh from freeing room. Dropped on paper. |
| One date in the result's bytes | Nobody, but a match can end while there is no agreed date, and stored results have none. Dropped on paper. |

**Cost.** With a home down, a result that is due answers 503 in place of 410 for up to 45 hours of a 30-day retention. While any listed relay is silent, all disks empty results that much later, and hold 6% more.
Otherwise a disk would list the copies that wait again and again, each time asking all their homes.

**Left, and [since mended](F267-one-date-for-a-result.md).** A copy can still be dated later than that wait, if its home had no agreed date or heard no other home for as long. The wait goes by the copy's age, so after a shorter retention or a stop of the mesh it may be over at once. If that home is silent then, the others empty the result, and it gives it out when they in turn are silent.
To such a home this is a mesh in which its copy is the last, and must be given. So only a wait without end would remove it.

Seed 1394 shows its other form. Five homes had dated a result on the line of `expired_through`, and a sixth relay a second later. That one was out of the file while the result was called expired, and was then put back as a home.
Letting four dates outvote the fifth was dropped on paper: a new home may fetch the late date too, so every threshold has such a case, and this one needs an old disk.

**A fault of the sweep.** In seed 1018 a relay with an old file of two homes, beyond a partition, denied results that were saved under a new one. Their matches had never been founded: the sweep reports some endings out of nothing.
By the code, a real match cannot be founded there unless that relay knows of it. The sweep now says which kind a match is, and still fails that seed.

**Tests.** `Expiry.ComesOnlyWithTheYoungestCopy`, `Expiry.NoCopyThatIsDated...`, `Expiry.WaitsForADeadHome...`, `WrongDates.ABackupWithoutDates...` and `Churn.*`.

## F510: a result with no date

Seed 5100521 of `sim --world` saved a result with no `ended`. A relay learned its calendar from its store's answers, and its shards with the next view, up to
250 ms later. That seed's relay restarted, took a match over and concluded it within about half a second. A disk that hangs from the start keeps the gap open, so
publishing the first reading at once would not have closed it. The host now gives the control plane its calendar at the start. That dates matches, as not
agreed, until the store answers, and is no vote.
