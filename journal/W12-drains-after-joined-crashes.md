# W12: the simulator let some drains wait for good, and lacked one fault

A seat waits for a joined relay that vanished with its match, until a new one answers at that address. The simulator never restarted a joined relay, and so excused such a drain.
It now restarts them under new ids at the end of such a run, minutes after they were forgotten, and gives the drain 20 s. If the relay never returns, no wait short of a day is [safe](F706-cut-off-joined-relay-counted-as-dead.md).

Long faults have a fifth kind, in which no standby can start a process. The wrong rule `no-process-no-seat` undoes [F707](F707-no-process-for-a-standby.md).

`drain-ignores-orphans` was caught by about one plain seed in 1,000. It needs a seat that is cut off and drains, which the long faults script, so their story now catches it.
