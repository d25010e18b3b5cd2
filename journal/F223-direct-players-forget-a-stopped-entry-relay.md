# F223: direct players of private seats forgot an entry relay that was down

**Found by** the independent test of the fix for [F212](F212-direct-players-keep-old-stand-ins.md), whose fault it was.

**How it showed.** One of two entry relays was drained, the other died 3 s later, and the first was started at once. No player came back to it, and six matches ended as `abandoned`. Before that fix all six played on.

**Cause.** Stand-ins were renewed as soon as one was unwell, and a well one was then named for all three seats. I had thought only of players learning of a relay, and not of what a new Route makes them forget.
Besides, an entry relay that had restarted took its first Route for what its clients knew, and so never asked for a renewal.

**Fix.** No entry relay stands for a second seat while the file has another, well or not. An entry relay asks for a renewal once after its first Route of a match.

**Cost.** In a private mesh, each match's Route is renewed about once for each entry relay that its players use.

**Tests.** `PrivateSeats.LetTheirDirectPlayersKeepAnEntryRelayThatIsDown` and `TellTheirDirectPlayersTheAddressesThatEntryRelaysHaveAfterARestart` fail without the fix.
The second now also guards F212's renewal, since F212's own story passes by the new choice alone.
