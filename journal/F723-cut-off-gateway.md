# F723: a native player never left a gateway that was cut off from its match

**Found by** a tester, with `connectors/cut-off-gateway-strands-players`.

**Cause.** A tunnel judged a gateway only by whether it answered. The standard transport showed the client one of its two lanes, and kept the other as a spare for a gateway's death.

**Fix.** While it tunnels, the standard transport gives a player an interface for each lane, as a page has always had. The choice of paths then does the rest, and comes back to the nearer gateway afterwards.
That leaves both gateways cut off, and spectators, who have one interface. So while any client stays lost, its last lane goes round the other gateways, after 1 s, 2 s and so on up to 8 s. A channel is closed only once the next is open.

**Not chosen.** Only going round: a player would need over a second, and each slow failover would leave it on a further gateway for good.

**Cost.** A native player on WebSocket takes a tunnel at two gateways, where one connection was pending before.

**Tests.** `FallbackTest.ItTriesAnotherGatewayIfOneAnswersButTheMatchStaysLost`, which was expected to fail before, and `TunnelTest.F723*`, which failed without the fix.
A page's spectators were stranded too (`cut-off-gateway-strands-page-spectator`), and now wait 2.3 s.
