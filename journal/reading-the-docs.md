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
