# Tests for the bugs that depend on a real machine

Each is expected to fail. None needs a privilege, so most show the cause and not its effect on players.

| Id | Test | What it shows | What it does not |
|---|---|---|---|
| F343 | `DeafShard.KnowsIt...` | A shard that falls deaf does not know it within the 5 ms that the lab allows. | Late stamps: see [the runs](F343-a-shard-starves-its-receiver.md). |
| F420 | `DeafShard.IsNotOne...` | With the kernel's work unknown, bunched senders pass for deafness. | Late ticks |
| F356 | `ProcessHost.MatchesThatKeepMemory...` | Eight such matches take eleven processes. | How many fit a core |
| F371 | `LinkTable.AFastPathThatLosesHalf...` | Half of the players may hear nothing unnoticed. | `io = "xdp"`, or large packets |
| F694 | `ProcessHost.AHangOnACrowdedCore...` | A hang that gets little of a core is not convicted in a second. A slower machine only shows it more. | It is skipped above nice 5. |
| F708 | `Neighbourhood.SmallLeaks...` | With no memory left, no small leak is ended. | One huge allocation |
| F724 | `SlowStart.AChildThatIsAskedFor...` | The next child after a spawner's death needs a load. | |
| F890 | `ProcessHost.AWriteThatHits...` | A game that is given a neighbour's address changes its state unnoticed. | The odds |
| W12 | `Excuses.ARecordingIsOwedWhole...` | The audit's excuse for a lost disk | The row's three other weaknesses |

F371 and F694 had no new attempt. With `io = "xdp"` a card may be in zero-copy, from which sockets are no way out, and [a lower share of players](io-auto.md) would let a few convict a sound path.
A hang is [CPU time](F905-hung-game-convicted-slowly.md), and to count waiting would blame sound games on a busy machine.
