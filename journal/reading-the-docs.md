# Reading the docs without the code

**Problem.** The docs were right in their details, but written by those who knew the code. So a model that had seen none of it explained
failover, overload and sizing back from `docs/` alone, and its answers were then held to the code.

| Question | What it got wrong, or had to guess | The mending |
|---|---|---|
| Failover | It had the mechanism, but had to guess what a player sees and how a client finds the successor. Seat, shard, epoch, head and route were not defined on the page. | `failover.md` opens with the three cases as a player meets them. |
| A full core | It had to gather the order from several pages. It left out that spectators go first and second paths third, and could not say what starts the thinning. | `congestion.md` has one table for a core, beside that for a link. |
| Sizing 10,000 matches with a step of 100 µs | Three pages gave three methods, which came to 240, 385 and 446 cores. The sum in `game check` gives 347. The operator's page did not mention links. | `sizing.md` has that sum, a worked example and the bandwidth. |

Checking every link, flag, metric and test name against the tree found little. Reading the code beside the prose found more:

- The protocol's page lacked `Report` and `Shrink`, and each player's own frame numbers.
- A game's hang of 60 to 70 ms was still said to be shorter than the shortest lease, which has shrunk to a round trip and 60 ms.
- The simulated launch's figures had been measured under the old rules of admission and probing.

The manual did not get shorter. Past runs went to the journal, but the missing explanations took more room than that saved.

## The second reading, for 0.4

Another model that had not seen the code did the same. It had all three mechanisms right this time. What misled it was detail: pages that
disagreed, and rules that hid the one fact it needed.

| Question | What it got wrong, or had to guess | What the code does |
|---|---|---|
| What does a full core give up first? | `architecture.md` said the standbys' replay, and `congestion.md` said spectators. | Spectators go at 75%, and replay at 80%. The order is now given once. |
| How long can a silent death go unnoticed? | The margin grew "twice as much longer as the silence was", and its cap was only in the table of constants. | At most 600 ms less three round trips. The prose now gives the two ends and why it grows. |
| When is a lost standby replaced? | It guessed that this happens when support runs out. | After 400 ms without an answer. |
| What do players see when a majority is gone? | It guessed that they wait for five minutes, as the seats do. | The homes presume the match lost after about 17 s, and clients close. |
| How many matches fit on a core? | The README said 100 and `entries.md` 144 to 159, both "per core". | The first is admitted for each core that is paid for, and the second is for each busy core. They are now named so. |
| How near must a standby be? | One page said 14 ms and another 12. | Placement counts 12 as near enough, and expects the gate from 13. |
| How much memory? | Nothing said. | It follows the game's state, and a trial reports it. |

The sizing sum and its constants matched `game/check/cost.cpp`, and the thresholds for a full core matched the governor's.

**What made it shorter.** The first time we explained more, and the manual grew. This time we left things out, by one test: would a studio act
differently for knowing it? Most thresholds of admission, moves, probes and paths failed that. Each is a named constant with its reason beside it,
and a copy in the docs only goes stale. Notes for those who work on the lab, the pages and Skyline Brawl went to READMEs in their folders. The
reference for the API, the mesh file and the protocol hardly shrank, and is now about a quarter of the manual.

### Reasons that only the docs had

- The last byte of a match's id picks its shard on every relay. So a shard talks to few others, and its trunk datagrams are full.
- A thread sends each peer a datagram on every beat, so many peers cost many datagrams. It therefore limits those that are not full, and limits
  them further while its peers show a queue or a loss. Messages then wait for a few beats.
- Results and recordings travel between control planes, outside the classes of a full link. A shard sees them only as less room, so the control
  plane bounds its own repeats.
- A relay whose link is full sends `Hold`, because a client whose frames stop would look for another way in, and send twice as much.
- An AF_XDP port has the kernel run its program on a packet for each thread before it attaches it, so that a fast path that cannot work falls
  back to sockets at the start. It also reports players' datagrams that keep arriving by another interface.

## The third reading, for 0.6

**Problem.** Since 0.4, each mended bug had added its rule to the manual, and the length had been held by shortening sentences. Pages opened with exceptions, used
*seat*, *home*, *mark*, *show* and *spool* before defining them, and had tables whose cells were halves of sentences. The three limits that every studio meets (5 s, 60 s and 24 h) stood at the foot of
the page on architecture, below a map of the source.

**What we did.** Each page now says what its subject is for, then how it works and what to do, and only then the exceptions. Whole sentences cost about 2,300 words. These paid for them:

| What left `docs/*.md` | About how many words | Where it is now |
|---|---|---|
| Rules on which no studio would act | 1,300 | [rules-behind-the-manual.md](rules-behind-the-manual.md) |
| The index of pitfalls and their tests | 740 | `tests/README.md` |
| The table of failover's durations | 430 | Only in `src/group/timing.h`, which had the same reasons |
| The map of the source | 450 | `src/README.md`, with a glossary of the code's metaphors |
| The meanings of rarely used status keys, and of `game check`'s options | 250 | `openapi.yaml` and `--help` |

So most of the saving is text that moved nearer to those who need it. The repository as a whole has more words than before.

**What running it found.** The tutorial's nine steps, and the examples of a module, a recording, a fill and the smallest scenario, all worked as printed. So did joining, rotating the secret, and shortening and lengthening
the retention. The manual had left out two steps: a site that loses its last relay must leave the file too, and turning a gateway on needs a restart. The tutorial's trial of Rubble misses the service level on four busy cores,
which it now says.

**Figures that were older than the games' processes** were measured again at 75a9dafc, on a shared EPYC at a load of 35. The old ones came from other days and hosts, so the differences are no comparison of releases.

| | Before | Now |
|---|---|---|
| `entries.toml`, matches a busy core: direct; through entry relays; only relays with seats | 144, 159; 88, 107; 214, 269 | 111, 121; 82, 87; 164, 175 |
| Frames on time in those runs, % | | 99.80, 99.90; 99.84, 99.86 |
| A spectator's µs a second (now by `spectator_busy_microseconds`) | 160 to 180 | 245, 223, 233 |
| The same, from all relays' CPU with and without spectators | | 288, 237, 224 |
| A spectator's longest wait when its relay dies, s: near; lossy and delayed | About 1; 2.6 | 1.4, 1.5, 1.6; 2.5 in all three |
| Recording: trunk kB a match-second; CPU | 3.7; 5% | 4.4, 4.3; 2%, 6% |

All three runs of `spectators-failover.toml` missed the service level on four cores, with 99.84 to 99.88% of frames on time. So did one of three with no spectators and no fault.
Not measured again: a spectator's memory, a spool's growth, a recording's writes and download time, and a TLS handshake.

Two trials of 0.5.0 left the manual. Both had ten relays on five sites and 30 matches of Skyline Brawl, on four virtual cores, and neither broke a promise or lost a result.

| Fault | Longest gap | Takeovers | Afterwards |
|---|---|---|---|
| For 10 s, each relay gets SIGSTOP for 100 to 600 ms and SIGCONT for 2 to 20 ms, in turn. Two runs | 3.6 and 3.9 s | 11 and 14 | No late frame a second later |
| On lines of 4.2 Mbit/s, about 1.6 times their traffic, a site is killed | 0.3 s | 7, all due | Some frames are late for 11 s |
