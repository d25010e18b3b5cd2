# One region on real machines

**The questions,** which one machine cannot answer, since it carries a fifth of a region's load and has one host and no tunnels:

1. What does a machine pay at the launch's load, now that ticks, bots and trunks are cheaper? [The estimate](judging-the-launch.md) is 64% of the cores, give or take four, from overloaded rehearsals. It must be under 60%, and only real tunnels can settle it.
2. Do the launch's terms hold through a slow machine and a site's death, among hosts that stall by themselves?
3. Do they hold when every player's datagram crosses a network at an MTU of 1,500?

The smallest clusters that answer: `region.toml` on 20 machines of 8 cores, since one slow machine must be under 5% of them, and `crossing.toml` on ten of 4.

## The answers

**None held.** No promise broke and every result was read back, but the region is not ready, and so neither is the launch. All three runs used 33d6e13d's trained build and one round trip of 20 ms. They took 32 core-hours.
I ran the second on the same machines, to tell overload from the rules.

| | `region.toml` | The same at half its load | `crossing.toml` at 180, with six players' machines |
|---|---|---|---|
| Live matches, of those asked for | **7,346** of 9,532 | 4,819 of 4,766 and the surge | 193 of 180 and the surge |
| Results read back | All 11,512 | All 7,402 | All 384 |
| Gray machine-seconds; 5% are allowed | **18.7%** | **13.6%** | **37.5%** |
| Waits of a second on sound machines | **195** | **3**, of up to 1.07 s | None |
| The longest on a gray machine's own wires | 39 s | 50 s | |
| Needless moves | **8,775**: `line` 6,236, `placement` 1,088, `ailing` 882, `players` 519, `way_in` 50 | **572**, all `placement` | None |
| Matches that moved over twice for a fault | **1,601** | **532** | None |
| Packets after a fault, over health | Up to 1.07 | Up to **1.42** | Up to 1.13 |
| Machines that stayed gray and kept their seats | **7** | **3**. The one that we slowed kept 1 of 599 | **2** |
| `own_late_pct` on sound machines | **1.43** | 0.033 | **0.116** |
| Gap at a takeover: median, p99, longest | 421, 688, 866 ms | 177, 256, 293 | 202, 289, 289 |
| Players' datagrams that crossed the network | None | None | All 18.6 million |

The hosts were too bad for any run to count as held, whatever the relays did. Four of Frankfurt's six machines lost 9 to 29% of their time in the first.

**1. The bill does not fit these machines.** They were Zen 3s, and the estimate came from Zen 4s and 5s.

| Cores, of 160 | At 4,819 matches | At 7,346 |
|---|---|---|
| Relays and entry relays | 37 | 57 |
| Bots and checker | 38 | 47 |
| Tunnels and the rest | 11 | 18 |
| Busy | 85 | 122 |
| Taken by hosts, beside that | 10 | 11 |

A line through those points reaches 152 cores, or 95%, at the launch's load, and 60% at about 71,000 matches in 256 machines. So the estimate of 64% was wrong for this kind of machine.
A relay's core did 128 to 132 matches, where the last launch's did 158 to 184. **I did not run 0.7.0 on these machines, so this cannot tell slower machines from a slower relay.** The next region should run both.
A thread counts its waits for a core as load, and they were 8 to 19%. Most logged refusals were for busy entry relays, which have two threads to a machine and take over all of an ailing neighbour's work.

**2. What the rules did.**

- At half load no match left a sound machine for its line. At full load 6,236 did, some there and back in 15 s. So busy machines, whose tunnels queue for everybody, set that rule off.
- `placement` moves a displaced match again when a nearer relay's quarantine ends, though that is not its home. That is all the needless moves at half load, and gives a match three for one fault.
- Players who can reach only the slow machine waited for most of its minute (F1610). The terms excuse that, but it was under 10 s on one machine.
- The lab calls a machine gray for 10 s after one stall of 50 ms, which no relay takes for a verdict. Some of those that "kept their seats" are probably such.

**3. Crossing** had no long wait and no needless move, at half as many matches again as before. It missed on late ticks, on hosts that were gray a third of the time.

One summary was 300 kB, and the rest 88 to 169. A launch can fetch about 250 kB from each machine.
