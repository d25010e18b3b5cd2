# When a draining seat may go

**Problem.** A drain must end soon, since the service manager kills the relay after two minutes. It must also never take a
vote that a match needs. A seat that another relay can replace is easy. The hard ones have nowhere to go, as in a mesh of three,
or have lost touch with their group and cannot know whether they are needed.

## Several at once

At first a seat was let go only if the seats that were *not* draining made a majority. When two of three drained, both waited for
the match to end, and the service manager would then have killed both.

| Option | Why not, or why |
|---|---|
| Keep waiting | Safe only until the time-out, and two relays that are being restarted wait for each other |
| Remove the seat from the seating | It would be in the log, so no successor could miscount. But the design has no group shrink below three, and the model covers none that does |
| Let the seat of worst rank go, by a rule that every authority shares | Who is draining changes with time, so two authorities can still choose differently |
| Count draining seats as voters, and let them go one by one (built) | Relays that all drain together now restart in turn |

Only the last was built. A dismissal is not in the log, so it needs three guards.

- An authority never again counts on a seat that it has dismissed, whether or not the message arrived.
- A member ignores a dismissal from before the newest epoch in its log. A successor counts only seats that hold one of its records,
  so none of them can still obey its predecessor. The message already named a committed index, and its format is unchanged.
- A member ignores one that lay unread for 300 ms. I had not thought of this. In 6 of 10,500 runs of a storm of drains and long stalls, a
  seat woke, obeyed a dismissal that was seconds old, and took the vote of a group that had lost another seat meanwhile.

## Making the simulator see it

A relay that had drained counted as dead, so a match that it abandoned had simply "lost its majority". The watchdog now asks, at each
exit, whether the seats are a majority with that one and none without it. Two wrong rules show that it speaks. It and a reading of the
code found these, and each has a story.

| Fault | Found by | Cure |
|---|---|---|
| A shard that was stalled when the drain began reported no seats, since it had not read the order and its seat seemed adrift | Seed 20036103 | A seat counts as held for the whole wait, draining or not, and a stall is not silence |
| A recruit that was cut off as its seating was sent expired after 10 s, and held up no drain. The others were then two of four for good | Reading | Any seat that has a snapshot waits as a member does |
| An unfit authority would not hand off to a fit seat that was draining, and the match ended as nondeterministic | Reading | It does, if it has no other heir |
| A drain gave up after 15 s, just before its own home looked for lost matches. After the restart that home counted 15 s again | Seed 20020660 | The wait is 17 s |
| A draining first heir ranked itself last as a voter and first as a candidate. It and the second heir backed each other: 748 ms to take over | Reading | One rule for both |

A drain still gives up on a group that stays apart for longer than the wait, and the match is then lost if it needed that vote.
Waiting the group's whole five minutes would outlast the service's time-out.

## A game that keeps diverging

The audit's diverging game kept two drains going for 34 and 72 s, through 630 and 316 epochs. A draining authority handed the match to a
standby that had just been reseeded and so called itself fit. That one replayed, found itself wrong, and handed the match back. The
simulator had missed it because its glitch gets one step wrong, and a reseeded seat then really is fit.

| Option | |
|---|---|
| A reseeded standby calls itself unfit until it has replayed a batch | A new recruit has never been wrong, so each would still get the match once |
| Once any member has been wrong, the authority trusts only a standby that has agreed for a second since its snapshot (built) | No new message, and a sound game never waits |

At first the drain then waited for such a match to end, since I would not destroy one that was playing. The audit's next run had drains of 46
and 56 s, and a long match would have outlasted systemd's patience and ended the same way, after a kill. It now ends as `nondeterministic`
after 10 s without an heir.

The audit then paused such an authority for 2 s, and the match ended although the promise allows 3 s (seed 1). The standby that won the election
knew that its state was wrong and waited for a fit seat. Meanwhile its steward replaced the silent one, which had the only right state. With no
site to spare that cannot happen.

| Option | |
|---|---|
| An unfit authority leaves the seats alone altogether | Its last committed state may be right, and then a recruit can take the match on |
| It adds seats and removes none | Four seats with one silent need all of the other three, and an unfit recruit brings nothing for that risk |
| For its 3 s it removes no seat, and seats only a fit recruit (built) | Other recruits catch up meanwhile, and are seated when the wait is over |

The price is that the group is one seat short for those 3 s. If the authority stays away and a second seat dies in that time, the match is lost
where it would have had a result that says `nondeterministic`. The authority that returns replays from its last checkpoint, so this saves a
game that differs between processes, as the audit's does. One that differs on every replay still ends. An outage of over 2.3 s that also lost the
datagrams still ended it, because the unfit authority had cut its log and reseeded the one right seat. It now cuts nothing while it waits.

Players learned of such an end 2 s late (seed 32000), since the client began its wait for the last frames when it heard the result. A broken
game has no last frames, so that wait now counts from the last one that came. Other results still get the whole wait: a player who returns from
an outage may hear the result just ahead of the final state.

## A drain whose match cannot be saved

The audit drained two of three sites, of two relays each (seeds 32003 and 32107). One seat had to stay for the majority. The match's homes on those
sites were the other two relays, which held no seat and left at once. When the match ended there was one home to save it to, the group lives until
it is saved, and so the drain waited until it was killed. With one relay a site this cannot happen, since the seat that stays is also a home.

| Option | |
|---|---|
| A draining home stays while a live match needs it | It could wait 45 minutes with no seat, and it is the homes' leaving and restarting that ends the hang under a service manager |
| A seat leaves once the end is committed | The result could then be on one disk, or on none |
| Choose homes among the seats' relays | Homes follow from the id, and seats move |
| Each seat writes an unsaved result to its own disk, and may leave once another site has it too (built) | No new message: any relay already answers `Ask`, and repair already collects copies from relays that are not homes |

I first meant this for draining seats alone. But a result that no home would take was in memory only, for as long as that lasted, so every seat does it,
after 5 s. A power cut in that state used to lose the result, and the story `Result.ThatNoHomeTookOutlivesEverySeat` shows that it no longer does.

One trap showed in reading. Repair called a copy *settled* when it came from another site. From a lodging seat, that would have reported a result as saved
with one home holding it, and "no such match" needs all homes *but one*. Only a home's copy settles it now.

## A wrong state that called itself right

The audit's seed 59011 showed a spectator a diverged standby's stale state as the final one. Any authority's checkpoint counted as fit once the match had an outcome,
so that a crashed game's authority would not be reseeded for ever. A later authority could have shown that state to players too. Only the outcome of a broken game does so now.
The same run timed two silent players out 0.07 and 0.15 s early, since a successor dates a silence from the last stamp. It now allows half a second for late stamps and
skipped ticks. A whole second failed the story in which the authority dies every 3 s.
