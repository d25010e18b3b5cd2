# F189: one closed port failed creations, and `mesh check` found nothing

**Found by** the independent test of the operator's tools (`closed-port-passes-mesh-check`).

**How it showed.** A relay went from one thread to two, and its firewall dropped the new port. Ten of 20 creations near it got 503 after 8 s, half the running matches lacked a seat, and `mesh check` said "no problem found".

**Cause.** Only the control port was probed. The deaf thread had no load, so it was given every new match, and failed each after 4 s. At the next relay half of them waited 4 s more for a seat on that same thread.

**A fix that was built, and is not in.** A shard that hears no trunk for a second knocks at other relays' shards. If ten knocks go unanswered while some relay is up, it leads no new match, and the status and `mesh check` name it.
The script then got 20 of 20. Watching only the traffic of matches would have cost no datagrams, but would say nothing on an idle mesh, which is when an operator checks.

The knocks draw every simulated run again. One seed then took 1,071 ms to resume, and two stories failed, one of them for [F200](F200-thin-uplink-loses-ticks.md). None of the three is traced, so the fix waits.

**A second try,** on later code and with no check eased. CI's 2,200 seeds passed, and every story but `LongWait.WhenTheFirstHeirIsBehindALongQueue`, which took 1,156 ms.
The knocks are not its cause. The queued seat began to doubt 0.3 s before the crash, when its idle trunks to the other standbys had shown no queue yet, so its doubts bore no handicap. They arrived as the authority died, and it got the votes.
Of 100 times for the crash, 18 took over a second, and none over 1.3 s. That is two faults, for which the promise is 5 s.

To count a standby that does not answer as a sign of a bad line left 6 of the 100, the story's own among them. The rest would need a handicap before there is any evidence, which could split the votes when the authority's line is the bad one.
That is a worse risk than a closed port, so neither change is in.

## The fix

That code was not kept, and the new one differs. A thread that knocks opens its own flow, so a firewall that tracks flows would let the answer in and hide the fault. It would also keep idle threads awake.

A thread now reports when no relay has reached it: for a second while it has seats, or for a minute. Its relay's probes then ask neighbours at other sites to greet that port from their control ports.
After 20 rounds in vain, about 2 s, the port is closed. It founds no match and is given no seat. Others found theirs in a cell without it, if they have one. The status lists it in `closed_ports`, and `mesh check` names it.

At first every thread was greeted as it started, and each probe had one more byte. That drew every story again. Two marks of known bugs passed by luck, and two stories met open bugs:

- `Links.NoMatchStalls...` waited 2.2 s (F366). 344 ms after all links had narrowed, b1 blamed its own line, and handed three matches to a1, which was as full. They then got four frames a second.
- `Allowance.OneThatAProbeForBytesMeets...` found a limit of bytes (F907), and failed on 4 of 12 other seeds too. On later code, with no such greeting, none of 29 seeds found one, so the greeting is not cleared as its cause.

Greeting only threads that were still idle after 2 s upset two others: `PlayersLine.ThatIsTooThinOnTheWayUp...` (F200, on four of seven seeds), and `Overload.AnEgressBudget...`, which passed when its second was timed exactly.

None is mended. A healthy thread now costs no byte in its first minute, so those stories run as they did before, and pass by the same luck.

**Cost.** An idle thread is woken once a minute, and then polls for a second.

**Left.** An idle thread's port is found to be closed 3 s into its first match, or within a minute, so a `mesh check` just after a restart can miss it. A cell that has no other relay for that site gives its matches two seats, as if the relay were down. A mesh of one site checks nothing.

**Tests.** `FindingsTest.F189...`, and `AClosedPort.F189...`, which asks more than the story that was expected to fail.

## A thread that only cannot send

A thread counted as reached once it had heard anything. It must now be answered: by a receipt, or by a neighbour that says that the thread's reply to its greeting came.
`AClosedPort.F189SoIsOneThatOnlyCannotSend` shows it. It failed without the fix.

## A check at the start, again

It is one line: a thread that has never been answered is quiet. With it alone, a closed port is found soon after a restart, but seeds 1229 and 1475 [fail](link-fixes-tried.md), and so do seven stories.
Those are three of `LargeBirths`, two of `Allowance` that keep a lifted limit, `Links.FramesDoNotFallAgainInTen...` and `FarEntry.ItsDistance...`, and a mark of F641 passes by luck.
Only the last of the seven was traced. The others may be chance: without the check, the story of four births fails on 14 of 96 seeds (F157), and `Allowance.OneThatWasFoundIsForgotten...` on 5 of 16.
That one allows 6 s, and probes of a known allowance come ever more seldom, up to a minute apart. The check stays out, since those would have to be mended first, and seed 1475 needs another player protocol.
