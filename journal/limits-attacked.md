#Five limits, attacked

The journal said that no design can remove [K13](K13-window-under-overload.md), [K14](K14-deposed-authority-published.md), [F37](F37-close-without-gap.md),
[F118](F118-no-final-state-after-takeover.md), or the loss of a match while [two of only three relays](three-seats-on-three-relays.md#the-limit-and-why-no-design-removes-it) are out.
This is a second reading, which looked for a design that does. All of it is argument: nothing here was built or measured.

| Limit | The argument | |
|---|---|---|
| K13 | Holds, for a better reason than it gave | Stated in [the promises](../docs/promises.md#what-the-promises-assume) |
| K14 | Holds | The same |
| Two of three relays | Holds. Its commonest case could be removed | Stated in [failover](../docs/failover.md#with-only-two-relays) |
| F37 | Fails: it shows a cost, and no impossibility | [Mended](F37-close-without-gap.md#the-end-mark) by a smaller design |
| F118 | Fails likewise | [Mended since](F118-no-final-state-after-takeover.md#the-missing-flag), in another way |

## K13: inputs dropped unread

It said that only reading a datagram shows whether it holds an input's last copy. That is no longer so: since [F234](F234-an-input-left-out-held-the-rest.md) each send begins with the oldest
unheard input, so a newer datagram mostly makes the older ones needless.

| Design | Why it fails |
|---|---|
| The kernel keeps each link's newest datagram, and the arrival times of the rest. Memory is then bounded by the players. | The kernel cannot authenticate, so a forged datagram would displace a true one. Which input came at which time is the client's word. And the card's ring still overflows when the kernel is the one that is short of time. |
| Date an input from the first datagram that the sieve may have dropped before it. | Its tick must stay open until the player's next datagram is read. If the dropped one was the last, everybody waits for a silent player. Inputs that were truly late keep their ticks too. |
| Stop the match's clock while the sieve is on. | An overload becomes a standstill of every match on the thread, which is worse than a refusal. |
| Admit only what can always be read, and police each link's rate in the kernel. | It needs a core that nothing can take away, which is the fault in question. |

**The better reason.** Take two runs in which a relay drops the same datagram unread, and reads the same ones after it. In one it held input x, in time. In the other x was first sent in the next datagram, too late.
Promise 2 demands opposite verdicts, and the relay has nothing but the client's word to tell the runs apart. So some boundary must define arrival, and a design can only move it towards the wire.

## K14: a deposed authority's last frames

The argument shows that a relay cannot help *sending* such a frame. That leaves making it harmless.

| Design | Why it fails |
|---|---|
| The lease ends by the player's clock. Each frame echoes the client's last send, and is dropped if that is too old. A successor gives no verdict until every such lease has ended. | The journal dismissed this too soon: the client need not tell a stale frame from a slow one, since it can drop both. But every takeover's verdicts wait for the worst player's round trip, and a slow line shows nothing. Released clients would not do it. And it only moves the assumption, since the client can be stopped between its check and the screen. |
| No verdict until the old authority, or every player, has acknowledged the new epoch. | It needs no clock, and is safe. One unreachable player then stops the match, against promise 5. |
| The successor accepts no input for a tick that its predecessor can have shown. The gate gives that bound. A stale frame then lacks nothing. | It needs no clock either. But it closes up to a window of ticks early at every takeover, against promise 2. |
| The kernel drops a datagram that is past its lease (`SO_TXTIME`, or a BPF filter). | It would end the case of a stopped thread, given a privilege. A paused machine stops after that check as easily. |

So with a clock that stands still, one of promises 1, 2 and 5 must give. The product gives up the cheapest: a provisional frame that the player cannot tell from one on a slow line.

## Two of three relays

The three runs are sound, so only the premise can be attacked: that a restarted relay knows nothing for certain.

| Design | Result |
|---|---|
| **Keep votes where no backup reaches**: in `/run`, or systemd's store of descriptors. That is lost or current, never old. | This works for a restart of the *process*. A relay that drains once both other seats hold its log comes back as a voter that merely lags, and it and either survivor are a majority. It does nothing for a reboot, a new pod or a new machine. |
| A counter in a TPM shows a restored disk to be old. | The relay then knows that it must abstain, and the match is lost as before. |
| Players witness each epoch. They cannot forge one, only hide it, so seven of ten would outvote three liars. | Clients restart and forget, a duel has no such quorum, and promise 3 would rest on players. |
| Power the silent relay off before going on. | Whatever does that is a fourth machine. |

The first is a real gain for the smallest mesh, at each upgrade. It is not built: it would end the rule that a restarted relay can never vote twice, which the model and the roll call rest on, for what a fourth relay also buys.

## F37: clients of 0.4 that missed the end

The journal weighs two ways apart, and finds a fault in each. Together they have neither. Keep each audience's final view with the result. Answer a `Where` with a route to the relay itself, serve the final frame as an authority would,
and say `Closed` only when it is acknowledged. In 0.4.0's `Client::cause_to_close` the 2 s begin only with a `Closed`, so there is no race. And a client that had timed out still gets its result, after a frame.
One whose line can carry no view closes as `UNREACHABLE`, which is no wrong answer.

It is not small: up to 512 KiB more in each result, to be stored, repaired and expired, and a second source of frames on every relay. It would serve only libraries that 0.5.0's has replaced, which has no such fault.

## F118: a broken game's last state

Both halves come from one choice: that the match ends *at* the last tick that stepped well. Let it end at a later tick, with the game's state frozen from the fault on: the tick after the last good one, or after the
highest head that a predecessor can have shown, if that is more. That tick has not been confirmed, so it can carry `final`. Its head does not go back, so an ordinary frame can carry it, to clients of 0.4 too. It costs sound matches nothing, and the lone `Scene` could go.

The journal set this aside because it names a tick that was never stepped. That is a price, and no proof. The price is that `final_tick` would stop meaning the game's last tick, in results, recordings and `tidewater replay`, where 0.5.0's users rely on it.
Today's client gets the state and its tick, and `tidewater/client.h` says that the flag may be missing. So the change would gain it nothing but the flag, and is not made.

**A sound game lost the flag too,** in three of five runs of the audit, and I first took that for F118. The record showed a match that had finished, across a takeover. A successor that inherits the sealed final tick used to
conclude in its first record. Since [games run in child processes](game-processes.md) the outcome can come later, and a frame confirmed that tick meanwhile. Its gate now stays shut until the result has committed.
`SoundFinalState.*` lacked the flag at 26 of its 30 moments of death before, and at none since.
