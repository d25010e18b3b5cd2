# F1205: spectators bounced between relays while a delay wandered

**Found by** a tester of 0.7.0 (`wandering-delay-freezes-spectators`).

**How it showed.** Trunks with room to spare kept their order, and took 5 to 59 ms. Spectators waited 4 to 7 s for a state, and players 0.2 s.

**Cause.** Such a delay passes for a queue (F728), so every relay leaves its spectators only the floor of 8 kB a second. That would have served each about three times a second. But at under ten, every relay shed a quarter of them each 500 ms and refused newcomers. They found no better relay, and cost a whole view at each.

**Fix.** While the link leaves under 32 kB a second, a thread keeps as many spectators as can get a scene each second, and 16 in any case, unless a round takes over 2 s. A round also stops when the bytes are spent, where it used to run 16 datagrams into debt. Shedding for want of time, or for `egress_mbit_s`, is as it was.

| A spectator's longest wait, on real relays | Before | After |
|---|---|---|
| 24 at four relays, 400 bytes a state | 7.5 s | 0.6 s, and none changes its relay |
| 80 at four relays, 100 bytes a state | 3.9 s with a fixed 16 kept | 0.8 s |

**Cost.** If only one relay's link is that full, a few spectators stay there with one to three states a second, though another relay has room. With 100 at a simulated relay whose line fell to 300 to 800 kbit/s, 4 to 16 stayed, against 1 to 6 with nobody kept. The longest waits were 2.7 to 6.0 s both before and after, and 1.2 s longer at one of the six rates.

**Tests.** `Spectators.F1205...` was seen to fail without the fix. `Spectators.StillLeave...` guards the shedding, and is not meant to fail without it. Keeping more than 16 was shown only on real relays: the simulated game's scenes grow to 400 bytes when they are slow, so 20 at each relay are already too many, and wait 2.5 s.

What is left is F1210.

**A further cost,** by a tester on real relays: where one relay has only 300 kbit/s, 3 to 13 of 12 to 16 spectators were still there after 30 s, with waits of up to 7.2 s. 0.6.0 had moved nearly all. Players were unharmed. The fix stays, since the bug froze them for up to 33 s at every relay.
