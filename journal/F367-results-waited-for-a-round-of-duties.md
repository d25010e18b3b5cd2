# F367: a result waited for the next round of duties

**Problem.** An authority sees to its duties every 200 ms, and every 30 ms once it has noticed there that the match is ending. A game's fault concludes a match within a tick or two, so its result lay for up to 200 ms.

**Mend.** The commit of the result makes the duties due. A shorter period would have cost every healthy match.

**What that uncovered.** `Closing.HidesNothingWhenTheAuthorityDiesOnceTheMatchIsSaved` then missed its 6 s by 14 ms. That was no bad luck, since the waits add up to 6 s. A standby keeps its closed seat for 3 s, and a client waits 2 s for a last frame.
In between, the relay that had just given up its seat forgot that the authority was silent, and took a second to find out again. The seat now leaves that knowledge to the forwarder. On eight seeds the close comes after 5.3 to 5.7 s.
