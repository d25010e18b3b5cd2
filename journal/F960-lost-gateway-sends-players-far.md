# F960: the loss of one gateway sent players to a far one

**Found by** a tester, with `lost-gateway-sends-players-far`. Gateways were 20, 40 and 300 ms away. When the first restarted, players went by the third for seconds and had inputs refused, though the second was open.

**Cause.** A lane that has lost its channel borrows the other's, and dials the next gateway. Once that opened, the lane moved to it, under the link that carried the play.

**Fix.** If the new channel took over 100 ms longer to open than the borrowed one, the lane that carries most keeps the borrowed one, and the other lane gets the new.

**Cost.** None known.

**Test.** `TunnelTest.F960TheLaneInUseDoesNotLeaveANearGatewayForAFarOne`, which failed without the fix.
