# The launch at 0.8.0

Each question was written down before its machines were taken.

## The first question, for 10 machines

Trunks, placement, the way of sending and the client have all changed since players' datagrams last crossed a real network. **Does `crossing.toml` still hold at an MTU of 1,500, and does it at twice its load?**
One machine has no tunnel, and no path that drops what is too large. The scenario's ten machines of 4 cores are the fewest that it runs on.

It ran 5782fb59. **No promise broke,** with 129 matches live and all 12.6 million of the players' datagrams on the network. All 261 results were read back, the longest gap was 335 ms, and no move was needless.
It missed one term: its hosts were gray for 25% of the time. 99.42% of frames were on time, under the service level's 99.9. The run at twice the load was void, since I started it before two machines had ended the first.

## The second question, for 20 machines

A displaced match now [goes back to the relay that it prefers](../docs/mesh.md), and a wavering queue no longer drives a trunk's rate down. Those were the two heaviest causes in [the last regions](tried-again-moves.md).
**Does a region now hold, at the launch's load or at half of it?** Only real tunnels have that queue at 40,000 packets a second, and `region.toml`'s 20 machines are the fewest that make a region.

It ran 7a2740b0 on Zen 4s. **Neither held.** Every result was read back, and the only broken promises were slow resumptions.

| | Full load | Half load |
|---|---|---|
| Live matches, of those asked for | 7,282 of 9,532 | 4,794 of 4,766 and the surge |
| Gray machine-seconds; cores that the hosts took, of 160 | 42%; 25 | 59%; 34 |
| Busy cores | 103 | 76 |
| Needless moves; of those, for `line` | 3,219; 2,910 | 711; 617 |
| Waits of a second on sound machines | 2,353 | 678 |
| Resumptions of over a second | 59 | 274 |
| The largest summary, kB | 188 | 165 |

## The third question, for 20 machines

The half load is far worse than it was on 0aa5f055, but its hosts were gray three times as long. **Is that the hosts, or the new rules?** Only both builds in turn on the same machines can tell.
