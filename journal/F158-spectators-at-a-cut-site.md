# F158: spectators at a site whose trunks were cut froze for 6 to 24 s

**Found by** an outside test of a record of requests, after the fix for [F41](F41-stuck-spectators.md).

**How it showed.** A site lost its trunks while spectators could still reach it. The players went on within 0.4 s, and some spectators got nothing for 6 to 10 s, once until the cut healed.

**Causes.** Each relay of the site answered the search, said that it was seeking, and was given 2 s. An authority there counted as in touch until it stepped down, some seconds later.
With enough such relays the first was forgiven before the last had been tried, which is [F154](F154-refused-by-the-nearest-for-ever.md) and probably the longest wait.

**Fix.** A relay that hears no other site, has had no record for a second and knows of none to fetch, sends its spectators elsewhere. Released clients obey that too.

**Cost.** Where no relay can do better, as in a mesh of two sites that has lost one, spectators search every 2 s instead of waiting. Several sites that are cut off together still hear each other, and each of their relays costs 2 s.

**What failed.** Replacing only "seeking" left waits of 5.6 s at the relay that had been the authority.

**Tests.** `Refusals.ASpectatorSoonGetsPastEveryRelayOfASiteThatIsCutOff` and `Refusals.ASpectatorSoonLeavesAnAuthorityWhoseTrunksAreCut`, which waited 9.9 and 4.4 s before.

## Two sites cut off together

A story showed waits of 5.6 s with one relay at each, and 9.7 s with two or four. A relay that hears no more than half of the sites, and no spool within 600 ms, now sends its spectators elsewhere too. The waits are 2.3 to 4.3 s.
The 600 ms are for a mesh that has really lost half of its sites, where a far spool must have time to answer. `Refusals.ASpectatorSoonGetsPastTwoSitesThatAreCutOffTogether` is that story.
