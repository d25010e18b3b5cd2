# F1304: a result's `network` misplaced the blame

**Found by** a studio's trial, with `shooter/result-misplaces-lag`. A player who lost 30% of its downlink had a `loss_permille` of 0. A match that changed its authority seven times
showed none of that, and only its player's `late_inputs` rose, which reads as holding back.

**Cause.** The figures covered only what the player sent, and no log said when an authority took office.

**Fix.**

- Each authority's first entry is `Acceded`: its cause, the inherited head, and how overdue the next tick was. A result counts failovers and handoffs, and lists the last 32.
- From that entry until the head is 1 s past the pause, an input that is not on time also counts as `failover_inputs` or `failover_refusals`. The ledger decides that from the log alone, so a replay gives the same result.
- `downlink_loss_permille` comes from the reports that clients already send, those of 0.7.0 too. Each report's loss is spread over the datagrams sent since the last, and weighted by time as `rtt_ms` is.

All new fields are marked parts, so old results and recordings keep their bytes. The founder logs `Acceded` too, which tells a match with no failover from one of 0.7.0. For those the API says `null`, and not 0.

| Measured | Before | After |
|---|---|---|
| Real relays, 30% of the downlink lost | 0 | 215 per mille |
| Real relays, six stops of 1 s | No failover shown | 8 changes of authority, 12 failover inputs, and no other late |
| Simulated, three such stops at a round trip of 120 ms | 27 late and 3 refused | The same, all marked as the failovers' |

**The downlink's figure reads low.** A client reports only counts of 24 datagrams in which 3 were lost, and a run of losses counts as one frame. That is why 300 reads 215.

| Instead | Why not |
|---|---|
| A new message with exact totals | One more datagram from every lossy line, and nothing from released clients. It is the way to go when skipped frames and the longest wait are added. |
| Count the frames that were never acknowledged | A client acknowledges only its newest, so jitter would read as loss. |
| Count datagrams as they are sent | It costs every healthy frame. The stream's own frame numbers give the count when a report comes. |
| Excuse a player until its first timely input | One who always holds back would be excused for good. Now it is for 1 s a change. |

**A wrong first try.** One count held both the late and the refused inputs of a failover. The audit's `figures-follow-history` then failed in 81 matches, since nobody could tell any longer how many inputs were applied. Hence two counts.

**A wrong second try.** Those two were counted in place of `late_inputs`, `moved_inputs` and `refused_inputs`. A backend written for 0.7.0 then took `inputs - refused_inputs` for 1,358 applied inputs where there were 1,355, and nothing told it.
The audit's own rule was such a backend, and had to be changed, which was the warning. Users gained only a subtraction, and the trial's script asks only that the failovers show. So the old figures are totals again, the new two are shares of them, and the audit's rule is 0.7.0's.
`late_ticks` has no such share.

**Cost.** An entry of about 5 bytes for each authority, and about 8 bytes every 2 s for a player who reports loss. A timely input is counted as before.

**To grow.** `AuthorityChange` can take a finer cause, and `PlayerFigures` and `Metered` further marked parts.

**Tests.** Both `Blame` stories failed without the entry. `ResultsOfRelease07` reads the old bytes.
