# F347, F348: a returning site reshuffled its region's cells

**Found by** [twenty real machines](fleet-one-command.md). When Frankfurt came back, every relay of the region gained partners, and the fleet's packets rose by a third for the remaining 40 s.
The mock launch had shown nothing, since all its relays are listed. My own rehearsals had it, but the verdict calls a whole region struck when its largest site dies. The report now has `most_partners`.

| Cause | Shown by itself | Change |
|---|---|---|
| A restarted joined relay has a new id, and the old one is remembered for a minute. The first newcomer made Frankfurt a *large site*, so three sets of cells became two. The third made them three again, with other members | Pairs of partners among the other sites' threads went from 208 to 336, and then to another 208 | A joined relay's run goes by its trunk address and threads, and relays that share those count once |
| If the site stays dead for a minute, its relays are forgotten, and the smaller fleet got fewer cells, just when the survivors are fullest | 208 to 336 | Cells stay while each still has its sites |
| F348: the first listed relay revises the map. After a restart it did so before it had heard of the joined relays, and so dropped all their runs, in every region | A mock mesh of 28 relays | For its first minute it leaves the runs alone while they name a relay that it does not know |

In a rehearsal of 20 machines and 160 matches, one run each, the most partners of a relay went from 7 to 12 before, from 7 to 9 with the first two changes, and from 6 to 7 with all.

I first guessed that eleven relays simply needed more cells, and a test that added the five at once found no more pairs. They must come one at a time. My first mend gave a newcomer the run of the dead relay at its address.
But a restarted reviser never hears of the dead, so the two sides would have planned apart. Marking dead relays in the map would have let a fault change it.

On the twenty real machines, with 7,500 matches, no relay then gained a partner through the pause, the death or the return. The fleet sent 730,000 packets a second after the return, where it had sent 880,000 for 7,000.

Replacements at *other* addresses still count as growth until the dead are forgotten. I expected that to reshuffle this region too, but the second change prevents it. A larger site's may add cells, which I did not try.
