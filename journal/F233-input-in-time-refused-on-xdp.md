# F233: one input that was sent in time was refused

**Found by** the audit's check `in-window-keeps-its-tick`, in seed 250007 with `--io xdp --step-us 200`, on a busy machine.

**How it showed.** A late player's input for tick 16 of a new match was sent at most 138 ms after that tick was due, and was refused as 11 ticks late. One relay had just been cut off from players, and another had begun to drain.

**Likely cause.** The audit took sending for arrival. That holds on loopback, but a veth with XDP queues a datagram for a kernel thread, which may wait for a core. [F234](F234-an-input-left-out-held-the-rest.md) could also explain it. The run kept nothing that would decide.

**Change.** The audit records the relay's own time of arrival, from each input's lead, and prints it with a finding. Over veths it believes that time if it is within 50 ms of the sending, and it counts the inputs that were held up.

**Repeats.** Six runs of that seed on four cores, with no relay's word taken, kept every timely input on its tick. One showed [F268](F268-a-refused-input-in-the-final-state.md), and each had 10 to 95 creations refused for want of room.
