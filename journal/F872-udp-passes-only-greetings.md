# F872: no fallback where UDP passed little more than a greeting

**Found by** a tester, with `policed-udp-strands-player`: behind a firewall that passes 100 bytes, a player got nothing and was told nothing.

**Cause.** A Welcome, of 38 bytes, was taken as proof that UDP works.

**Fix.** `UdpCheck` keeps the links that its greetings open, and follows a Welcome with a `Shrink` that tests 257 bytes in both directions. After ten in vain the player tunnels, or is told `NO_WAY_IN`. It returns only once tests pass.
Relays of 0.6.0 answer these already.

**Not chosen.** Tunnelling whenever the match has been lost for a while: an outage would send every player to the gateways.

**Cost.** 257 bytes each way every 150 ms while a player is lost. The greeting's link is now proven, so a relay keeps it for 20 s and not 3.

**Tests.** `FallbackTest.ItTunnelsIfUdpPassesLittleMoreThanAGreeting`, which was expected to fail before, and `ItSaysSoIfUdpPasses*`. Their stand-in for a relay now answers tests of size, as a relay does.

**Left,** by reading. A spectator's link answers no test of size, so a spectator behind such a firewall still gets no scenes. No fix was tried.
