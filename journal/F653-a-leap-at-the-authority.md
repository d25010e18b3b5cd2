# F653: a leap of the authority's clock cost timely inputs their ticks

**Found by** reading, beside [F652](F237-following-a-slewed-clock.md). A leap of 500 ms cost 2 of 126 inputs their ticks.

**Cause.** The next turn found 30 ticks due, and closed most of them. A relay cannot tell a leap from a pause of its whole machine.

**Fix.** It need not. In both, the shard takes no turn and nothing at all arrives, so no player could have used the time. `BlankWatch` finds such a blank of over 50 ms, and the clock of every match that the shard leads slips over it.
After a real pause the players' clocks have run on, so stamps that the old clock would have taken are not too far ahead. A paused process or a starved thread has no blank while anybody sends, since the kernel goes on stamping arrivals.

| Tried, or weighed | What failed |
|---|---|
| Slip over every long gap between turns | Real pauses are far commoner, and cost no input. After a slip every client is ahead, and must stop giving ticks. |
| Tell a leap from a pause by the peers' pulses | Only a fresh round trip tells them apart, so after every stall no tick could be closed until one had been made. |
| Slip as soon as an arrival ends a blank | `TimelyInputs.F769...` failed. Sockets are read one after another, so a silent trunk looked like a blank that the players' socket then filled. Inputs now wait until both are read. |
| Take any blank within a stall | The same story failed. Players who have run out of ticks send seldom, so a paused process of a pair does see blanks. One counts only if it ends as the thread resumes. |
| End the slip at the first arrival | In seeds 1047 and 1972, starved relays slipped some tens of milliseconds before the turn. The simulator, which takes a slip to end at its turn, found inputs called a tick less late than they were. This slip now ends there too. |

**Left.** A leap of under 50 ms shortens the open windows by as much. So does one at a standby that takes office before five more records have come. The promises assume that clocks do not leap.

**Cost.** A comparison for each datagram. If an authority keeps office through a pause of its machine, its players are then ahead by the pause, and give no ticks for as long. Before, their inputs of the pause were late.

**Test.** `AClockThatHasJumped.F653...` leaps by 70 ms to 3 s, with a player who is 100 ms late. Its case of 500 ms was expected to fail, and did, until this fix.
