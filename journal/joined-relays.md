# Relays that join and leave by themselves

## The problem

Going from 4 relays to 12 and back took 5 edits of the mesh file, 32 reloads and 4 waits, and moved stored results each time. Ids had 16 bits and
could not be reused, so 1,000 machines that come and go would use them up in three months. And four mechanisms waited for "every relay that can hold a seat":
repair, the search for a recording, the roll call of a seat that has lost its group, and the proof that a match is lost.

## Ids

| Option | Verdict |
|---|---|
| Listed relays lend 16-bit ids, and take them back | Two lenders across a partition, or one with an empty disk, lend one twice. A paused borrower wakes under another's id. It needs consensus and leases. Not built. |
| Random 16-bit ids | Among 1,000 relays, one start in 65 collides. |
| Long ids, and a table of short ones in each match's log | Entry relays, spectators and tickets name relays that hold no seat, and so have no place in such a table. |
| **Long ids whose first 16 bits are what clients see** | Built. |

An id has 52 random bits, and is drawn at each start. Trunk keys, seats, votes and every message between relays use all of it. A listed relay
has an applicant draw again if its first 16 bits are in use, so two share a number only if they apply in the same quarter of a second, or across a partition,
and then once in 32,768. A client would take both for the authority, which costs it a detour at worst.

A joined relay's trunk header is 5 bytes longer. Its pieces are as much shorter. A listed relay's datagrams are as they were.

## Membership

| Option | Verdict |
|---|---|
| Gossip of records with incarnations and tombstones, as in SWIM | Tombstones must expire at about the same time everywhere, or the dead come back. And one relay's bad line would remove others from everybody's mesh. |
| A log of changes, pulled from a mark | A relay that forgot another by itself would never be told of it again. |
| **Pull what the source sees for itself** | Built. |

Four times a second each relay sends one other 64 digests, and gets the pages that differ. A page has only the relays that answer the source's own probes. So hearsay goes one
step, a dead relay cannot be passed back and forth, and there are no tombstones to agree on. A relay is forgotten after a minute with no answer to us or to our source.
It comes back by introducing itself, as it did at first. With no listed relay in touch, joined ones forget nobody, since nobody would introduce them again.

The same poll brings a joined relay the mesh file's settings. These datagrams do not use trunks: an applicant knows no id to derive a key from, and in a rotation
the answer must be sealed with the asker's secret. Builds come by the transfer that F238 made.

At first any holder of the old secret could fetch the new one, so a rotation no longer shut out a leak, even in a mesh with no joined relay. Now both are told only to a holder of the new one, or
to a relay that had joined before, at its recorded address. One that slipped in as the rotation began drains and exits. A listed relay that restarts amid a rotation knows neither
which secret is new nor who came first: it admits no applicant, and trusts the relays that it hears in its first minute, if the mesh has had any.

A relay that was cut off for a whole rotation ran on alone, ready, with the old tokens (F301). The refusal of its polls cannot be authenticated, so it is obeyed only after a minute
with no listed relay, and by a drain, which gives up nothing that SIGTERM would not.
With seats that drain never ended, since nobody could answer their roll call. An exit on the bare refusal would let a forger end matches while the listed relays are down.
So the refusal now carries a hash of the retired secret, which only a holder can make, and none shows before the retirement. It opens nothing, and a replay of it is still true.
On that proof the relay exits, unless it has a result to save or plays with others like it. A listed relay that has restarted, or seen a later rotation, lacks the proof.
Keeping it in `layout` would cover only the restart. So a bare refusal is now enough after five minutes with no listed relay and no match in play. Players give up after two, so a forger could end only a match that they have left, and only while every listed relay is out.

## What forgetting may decide

- **Stored data** concerns listed relays alone, so repair, searches, the feed and hand-overs loop over `Mesh::listed()`. A joined relay compares once with each, as an entry relay does, since a
  founder must know the former rosters.
- **A result** that its authority has not saved goes from a listed seat to its own disk. A joined seat saves it to the homes itself, and does not drain until it has.
- **A loss is never proved** in a mesh that has had a joined relay in the last 25 hours. We first meant to prove it when every joined relay was in touch or had said farewell.
  But two relays can join beyond a partition and take a match's seats, and the listed relays that knew them can restart. Having the homes note each recruit first would make failover wait
  for them. So each listed relay keeps one bit in `layout`, and says it in its beacon. The feed reports the loss as before. The bit is lost only if every listed relay that
  heard of a joined one loses its disk.
- **A roll call** asks joined relays, and counts a silent one as alive, for its first minute. Then it asks the listed ones alone, since among 950 spot machines some have always just vanished.
  So a draining relay gives up the deciding vote of a match that has stood still for over a minute, and any other after five. Its players give up after two.

## Traps

- A join cannot simply be a reload of the mesh file. That probes every relay: a million probes a join, among 1,000.
- A relay that comes back has every recording checked against it. For a joined one that would be a sweep of every disk at each join.

## Tickets (F250)

A ticket that names a joined relay also names two listed ones. Listed relays can be replaced too, and then a restarted player heard nothing for two minutes.

| Option | Verdict |
|---|---|
| A client that reaches nobody closes after 15 s, and asks for a new ticket | Released clients gain nothing, and a player whose own line is down loses its two minutes. |
| **The last relay of a match's tickets drains only when the match has ended** | Built. A match's spec has the listed relays of its first tickets, and its authority's beacon names the last that is left in the file. |

It does not cover relays that are all drained before any is taken out of the file, since a drained relay may be about to restart, nor each player's own entry relays.

## What the simulator found

- Two ways from an authority to its own players passed whole ids, which 0.5.0's clients would drop. Nothing failed but three frames of a story, so the wiretap now checks every route.
- 3 of 3,000 seeds stalled for good, in an election that does not depend on joining. A deposed authority and the last standby both stood. They disagreed on who the last authority
  was, so both yielded. Now, of two rivals whose logs end in different epochs, only the older yields. The model lets any candidate yield, so this cannot cost safety.
  - The first story for it passed under the old rule too. `Loss.OfTwoCandidatesThatDisagreeOnTheLastAuthorityOnlyOneYields` replaced it, and fails without the change.
  - **Not explained:** why both stood again each time. We first blamed how each judges the other's lag, but that is the same for both. The three seeds were not kept, and other changes have
    since moved every seed: under the old rule, 12,000 seeds of this code and 3,000 of an earlier commit had no such stall.
- 1 of those 12,000 stalled for 5.3 s, until a listed relay came back. A relay was seated 0.3 s after it joined, having lost its pages on a narrow line. It and the other standby had never heard of each other.

  | Option | Verdict |
  |---|---|
  | A seating carries its relays' addresses | Every change of seats grows, and the shards would own membership. |
  | A recruit declines unless it knows every seat | It cannot know the vanished one that it is to replace. |
  | Wait until it has tried every relay | While many join, there is always one untried, so none would come into use when most needed. |
  | **It offers no game until it has all its source's pages, with itself on one** | Built. Of two that share a source, the later then knows the earlier, and introduces itself. Two that join within a round trip by different sources can still miss each other until the next poll. |

- Two more of the 12,000 missed the second. One is K21. In the other, one player of a large match waited 1.3 s with no takeover; it was not followed up.

- Dropping a site from the file was at first left out of these seeds. With it, 4,000 seeds broke no promise. In two, one of which had no such fault, a drain took a minute:
  a joined founder had died just after seeding its recruits, who cannot know that they were never seated. The checker had allowed for lost matches only if they were played.

## Why no loss is proved, a second time

Seats change with a quorum of the old seats and no word to the homes. So the only witnesses that a match has not moved on are its seats, which in a real loss are dead and, being joined, never return.

| Option | Verdict |
|---|---|
| Every relay of the match's cell is in touch or has said farewell | The dead seats themselves never will be. |
| Count a forgotten relay as dead | False beyond any partition of over a minute. `JoinedRelays.ThatAreForgottenProveNoLossAndComeBack` plays that. |
| A group stops when it has heard no home for a minute | Sound, but play would then depend on the listed relays. |

The feed may be wrong and take it back, so it alone reports the loss. The `unavailable` now says so.

## How many to run

A site wants the threads that its work and reserve would fill to 65%, by its scarcest resource. It is a total and not a change, since Kubernetes' autoscaler divides a total by the size of a pod,
and since relays that are still starting then need no accounting. A relay counts as at most 200% full.

`examples/autoscaler` (`--calm-s 10`) ran beside 4 listed relays of one thread, on loopback. Ten-player matches of 12 to 25 s rose for 75 s, held for 15 and fell for 50. Nothing was edited or reloaded.

| Limit | Relays | Peak matches | Saved | Refused | Longest wait for a frame, p50 and worst match |
|---|---|---|---|---|---|
| Links of 3 Mbit/s, all on 4 shared cores | 4, 24, 4 | 68 | 305 of 305 | 0 | 33 and 119 ms |
| Steps of 300 µs, on 32 cores | 4, 23, 4 | 129 | 554 of 554 | 0 | 17 and 35 ms |

No relay was started twice over: 20 starts and 19. A first run with links of 5 Mbit/s reached 19 relays, and its script then lost the players' figures.

## `scenarios/elastic.toml`

Every run had no violation and saved every match. Joined relays led 43 to 47% of play.

| Machine | Wait for the host's CPUs | On time | Refused | Regret p99 over 10 ms | Service level |
|---|---|---|---|---|---|
| 32 cores, nothing else | 0.7 s | 99.994% | 0 | no | held |
| The same | 4.3 s | 99.897% | 0 | no | missed |
| The same | 5.6 s | 99.700% | 0 | no | missed |
| The same | 139 s | 64.7% | 1,682 | 18 ms | missed |
| 16 cores of a busy machine | | 99.79% | 399 | 24 ms | missed |
| The same | | 99.65% | 4 | 18 ms | missed |

In the first three, 0.001 to 0.007% of ticks were late with no stall of the machine to explain it.

## The cost of a large mesh: a miss

The aim was under 1% of a core for a joined relay's control plane, among 48 listed and 950 joined. These are real idle processes on loopback, and the `tw-control` thread's time from `schedstat`.

| Relays | Machine | At rest, mean and worst | With a join and a death every 5 s | Listed |
|---|---|---|---|---|
| 98 | 4 shared cores | 1.12%, 1.58% | | |
| 148 | 4 shared cores | 1.03%, 1.45% | 1.11% | 1.17% |
| 998 | 32 cores, nearly full | 1.63%, 2.28% | 2.29% | 3.39% |

We had expected the work that grows with the mesh to be the cost. Two thirds of it does not grow: the thread wakes 154 times a second, for 40 beats and for probes and echoes, at about 70 µs each with cold caches.
Half is the kernel's, and no function of ours has over 2%. So the aim needs fewer wake-ups, and those set how soon a failure is known.

Later we tried three ways, each once, among 48 listed and 100 joined relays on 4 shared cores.

| Change | Wake-ups a second | Of a core | Why it is not in |
|---|---|---|---|
| None | 137 | 1.15% | |
| No routine probe of a neighbour that has just probed us | 124 | 1.15% | Few neighbours are mutual. |
| That, and the rest probed 5 times a second and not 20 | 94 | 0.91% | A round of 1,000 relays would take 200 s. |
| Every datagram read on the beat | 41 | 0.66% | Each hop of a creation or a save would wait up to 25 ms. |

The last is the way on, for beacons alone: they mostly take effect on the beat anyway. That needs a mark in the trunk's header, and a second socket that `SO_REUSEPORT` steers them to.
Among 998 it would leave about 1.15% by our estimate, so the work that grows with the mesh must be halved too.

All 950 joined, at 20 a second, and none exited. But they filled the machine, and each called about 480 of its peers down at some time. All were up 25 s after the last start. That should be seen again with a machine to each.
`mesh check` took 1.6 s and printed six lines, and a status is 260 kB.

`mesh_scale elastic` times the logic alone, here on a busy machine. A joined relay took 0.41% at rest and 0.60% in churn among 240, and 1.06% and 1.37% among 998, where it sent 131 datagrams a second
and a newcomer was up for all in 1.3 s. So the 0.6% that grows is logic: probably the view, the cover and the members, each walked whole four times a second. The run at 998 takes 17 CPU minutes and 17 GB.

## The chart

`kubectl apply --dry-run=server --validate=strict` refuses a misspelt key that `helm template` passes. No pod has run, so the test starts the commands of the pods that the server returns, and they must form a mesh
and serve the metric that the autoscaler names. It takes 4 s, and 26 s with the installing of its tools.
