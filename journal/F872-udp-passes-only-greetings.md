# F872: no fallback where UDP passed little more than a greeting

**Found by** a tester, with `policed-udp-strands-player`: behind a firewall that passes 100 bytes, a player got nothing and was told nothing.

**Cause.** A Welcome, of 38 bytes, was taken as proof that UDP works.

**Fix.** `UdpCheck` keeps the links that its greetings open, and follows a Welcome with a `Shrink` that tests 257 bytes in both directions. After ten in vain the player tunnels, or is told `NO_WAY_IN`. It returns only once tests pass.
Relays of 0.6.0 answer these already.

**Not chosen.** Tunnelling whenever the match has been lost for a while: an outage would send every player to the gateways.

**Cost.** 257 bytes each way every 150 ms while a player is lost. The greeting's link is now proven, so a relay keeps it for 20 s and not 3.

**Tests.** `FallbackTest.ItTunnelsIfUdpPassesLittleMoreThanAGreeting`, which was expected to fail before, and `ItSaysSoIfUdpPasses*`. Their stand-in for a relay now answers tests of size, as a relay does.

## Spectators

Behind such a firewall a spectator got the answer to each `Watch`, and no scene. So it never even counted as lost.

**Fix.** The numbers of those answers show what is lost between them. If over a third is lost for 5 s, with no state and no datagram of 256 bytes, the spectator tunnels, or is told `NO_WAY_IN`.

**Not chosen.** Tests of size, as for players. Each needs a link, and the crowd of a dead relay would open three more apiece.

On real relays behind a limit of 200 bytes, a spectator had its states through a gateway after 5 s. With no gateway it was told after 9 s.

**Left.** Under about 70 bytes the answers are lost too, which a relay that is silent also explains. One test of `Starving` was expected to fail for that.

**Cost.** Such a spectator keeps to its gateway for as long as that works.

**Tests.** `Starving.*` and `FallbackTest.F872*`. They use the new calls, so they were not seen to fail. The test that was expected to fail took the spectator for lost, and is replaced by them.

**What a tester found next** (`starved-spectator-never-turns`). One that joins behind the firewall turns only if each scene's short last piece gets through. It stayed in 2 of 2 runs at 200 bytes with one size of scene, of eight sizes, and in 8 of 8 at 80 to 160 bytes with another.
Where small scenes pass, it can get states but no events. 0.6.0 never turns. No further fix was tried.

## Spectators test the size

The guess from losses is gone. A spectator that has lost a datagram, or had no new state for 600 ms, and then no datagram of 256 bytes for 2 s, sends a `SizeTest` with each `Watch`.
The relay answers with 256 bytes and then with 23. Sixteen small answers with nothing large between them are the proof. The test goes on the spectator's own link, which answers the objection above.

**Not chosen.** One answer, as players get. A dead relay, or one of 0.7.0, would then look like a firewall.

| On 0.7.0 | Now |
|---|---|
| Not found at a limit of 255 bytes, with any of eight sizes of view | Found at 59, 82, 200 and 255, within 10 s |
| At 160 bytes, 289 states, no event, and not found | Found |
| Not found if only the answers to its `Watch`es are lost too | Found |

**What failed.** A `SizeTest` with no field is byte for byte a player's `Leave`, which a guard's test noticed. It now names its size.

**A wrong test.** The one that was expected to fail passed 48 bytes each way, and a Hello has 59. That spectator never reaches a relay, so it is *lost*, and the fallback's unanswered greetings lead it to a gateway, as they did in 0.7.0.
Two tests replace it: one says just that, and one drops everything from the size of a `Programme` up.

**Cost.** Nothing for a healthy spectator. On a lossy line with small scenes, 300 bytes every 2 s at most. One whose states and events would all have crept through under 256 bytes now turns to a gateway too, or is told.

**Left.** Relays of 0.7.0 do not answer, so with them the new library finds nothing, where the old one sometimes did.
