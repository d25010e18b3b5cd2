# Datagrams as a resource

Clouds allow a machine only so many packets a second, and that is what the fleet of 252 machines ran out of (K27). Relays measured only bytes. A busy peer costs a thread
about 480 datagrams a second whatever they hold, so a fault that added peers passed the allowance, which made more faults. [Cells](cells.md) bound the peers. This is the other half.

Real figures are from 16 relays of two threads at eight sites on one machine, with 1,950 matches, of which eight are played. Each relay's trunks are allowed 10,000 datagrams a second,
in and out together, where the busiest uses 6,650. One relay is paused for 2 s. A run holds if under 1% is dropped in its last 10 s, and under 10% of the matches are missing.

## The design

| Part | Rule |
|---|---|
| Players | Need two datagrams a tick. Admission books them like cores, with the reserve for a site's loss |
| Trunks | Take what players leave, by letting messages gather for up to 8 ms. Four bits of each header ask the peer to do the same, since half of the datagrams come in |
| Trouble | May cost 1.2 times what health did, or 1,800 a second |
| An allowance that was not told | Is found with empty padding, which costs a datagram and 61 bytes. It is believed once it has been met twice |

That replaced two rules: a thread with over twelve peers rested three times as long once an eighth of them queued, and a full link flushed every 6 ms. With cells the first could never apply.

Stricter pacing alone had been tried on 0.5.0, and left 17% of the matches missing. One paced, reliable stream for all transfers was not built.

## Where the excess is queued, it was easy

With cells and the budget, the busiest relay went from 6,658 to 6,881 a second, and nothing was dropped. I did not run cells without the budget on real relays, so the budget's own gain
there is unmeasured. Its case is an allowance *below* what trunks would send, which `Collapse.NorWhere...` play at 80%.

## Where it is dropped, the probes were the fault

If trunks and players share a card, a relay also probes for *bytes*, as far as its absent players would need. That was 40 times its traffic, in full datagrams, which count too.

| Step | Dropped in the last 10 s | Missing |
|---|---|---|
| The design above, two runs | 7.9%, 1.6% | 16%, 4% |
| And 1 to 5, one run | 3.0% | 0 |
| And 6 to 8, five runs | 0, 0, 0, 0.9%, 1.4% | 0 |
| And 9, four runs | 0 | 0 to 10.7% |

1. A probe for bytes that ran out of datagrams left a limit of 4 MB/s on a relay that sent 0.3. Admission refused by it, and it counted as a narrowed link, so the relay padded 40% of the time, for good.
   Empty padding now goes half as far again as that probe did. If it meets an allowance, the limit of bytes is forgotten.
2. A first finding was up to a third too low, so the second probe, which went a fifth past it, met nothing and threw it away. It now repeats the first one's range.
3. A probe's own losses had been learnt as the paths' usual loss, which hid the next one's.
4. A peer's padding uses our allowance too, and passed for a full link.
5. Padding that is dropped takes the receipts with it. With no evidence the probe was void, and began again at once. Silence in a probe now counts as loss.
6. That needed loss to have shown first. But a probe began at 70% of what was once proven, which could be twice the allowance, and then nothing was ever heard. Any silence now counts.
7. And a probe begins at no more than eight times the traffic.
8. One thread found the allowance while the other went on padding for bytes, which wore the first one's finding down to half. The control plane now keeps every thread's probe within the least of them.
9. What was left was each relay's first meeting, up to 30 s after the fault. Its cause was a probe that could prove only a third more than was known. A probe must now promise 1.7 times.

In the simulator's story of this, with a fifth less allowance, no step by itself brought most of ten seeds under 1%. At the story's own allowance, 5 of 10 held with steps 1 to 4, and 9 with step 5.

**Wrong guess.** I first took the drops for the takeovers' own traffic. A line for each review showed that only two relays of sixteen had found a limit, and that both kept padding.

## The last runs

Other work shared the machine. No run that was set up dropped anything in its last 10 s, broke a promise or stalled a player. Every miss was by refused matches.

| Case | Held | Missed | Could not be set up |
|---|---|---|---|
| As above | 2 | | 1 |
| One card, and the excess dropped | 3 | 1, with 10.7% missing | 2 |
| A site killed, one build earlier | 3 | | |
| A site killed | 1 | 2, with 12.9% and 54% missing | |
| Sites of 3 to 6 threads, relays of 1 to 3, and 1.5 times the busiest one's datagrams | 1 | | 2 |
| The same with two thirds of the matches | 3 |  | 2 |

In the run that missed 54%, the whole machine slowed: the cores went from 36% busy to 78%, and a fifth of the ticks were late. The one that missed 12.9% was never over 41% busy, and I did not trace its refusals.

Four relays on links with a quarter to spare held through a pause. When one link dipped to 40%, three or more matches shared a stall 25 s later, about when all of them end. [That is old](full-links.md#moving-matches).

## Two stories that the change of traffic broke

Both were faults of the system that a seed had been hiding.

| Story | Cause | Before | After |
|---|---|---|---|
| `Links.ALimitGoesSoonAfter...` | Padding leaves in bursts, and a datagram that was only overtaken counted as a loss of 5% for one review. That ended the probe as if it had met a limit | 1.8 s on one seed of 40 | At most 1.4 s |
| `Punctuality.NorDoesOneByStandbys...` | A warm standby sized its first job by a step time from before it went warm, and replayed for 2.3 ms across a beat | Late frames on 9 seeds of 40 | None |

For the second I blamed the budget for trouble, and then the batching of new authorities' steps. Taking either away changed not one seed.

## What is left

- Padding looks ahead by 10,000 datagrams a second for each thread, and takes a second or two. Four relays with an untold allowance of 20,000 that drops were offered 60 matches in 6 s.
  They took 58, with one relay at 24,000 a second, before they fell back to between 28 and 38. Players had 56.7 frames a second. `datagrams_s` avoids that.
- An allowance that drops is found up to a quarter too low, and only later probes raise it.
- An allowance that trunks alone have met does not limit admission, since players may use another card.
- Where 32 matches fit, 60 offered in 3 s leave 40 to 42, and in 1.5 s or less 58 to 60, with 47 to 76 frames a second of 120 (F313; four simulated seeds each).
  Two cures were dropped on paper. Always waiting for proof would hold every mesh to about eight new matches a second for each thread. Proving a thread's whole load at its start would flood busy peers whenever a relay joins.
