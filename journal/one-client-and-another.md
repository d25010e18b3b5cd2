# What one client can do to another

A kicked player sent one `Where` with the highest epoch to a relay with no seat, and an opponent's way through that relay went dead. The relay
kept one rumour of the authority for each match, and believed whoever spoke last. So we went through everything that a client or a spectator can send.

| Message | What it shared with others | Now |
|---|---|---|
| `Where` | The match's rumour | It counts for its own link. Only the homes' answer is shared |
| `Hello` | One bucket of 10,000 handshakes a second | Beyond 20 a second, a ticket draws on a second bucket |
| A forged `Hello` | One bucket of searches for reissued tickets | The same, by source address |
| Any datagram on a revoked ticket | The count of players who could follow a handoff | Revoked links are not counted |
| A copy of `Inputs` | Nothing before, and now the budget for copies | 12 kB a second for each link |
| `Join`, `Leave`, `Command`, `Probe`, `Response` | Nothing: each has a rate or a rule for its own player | Unchanged |
| A spectator's `Hello` or `Watch` | Two queues of 4,096 | A sender past its rate gets an eighth of a queue |
| The sources in a `Watch` | Sixteen places for each showing, where the newest won | None displaces another, and a spectator is heeded twice a second |

We did not try to verify a `Where` against the homes before forwarding. That costs a round trip at each failover, and a lie that only misroutes the
liar needs no check. A flood from forged addresses is still a flood: these shares stop one client, not a botnet.

## Forwarded frames and the lease

A frame for a player at another relay lost its deadline when it was put on the trunk, and the simulator excused every such frame. There were two
holes: the authority could be paused between making the frame and sending it, and the forwarder between hearing it and passing it on.

Frames now fill trunk datagrams of their own, which the socket layer drops after the lease, so no record or pulse is lost with them. They also
carry what was left of the lease, and the forwarder counts that from their arrival. Taking off half a round trip would be more exact, but a far
entry relay would then drop every frame, and time on the wire is no different from a slow line. The simulator judges each frame as it leaves its authority.
