# F41: a spectator froze on a seat that was cut off, or never started

**Found by** the independent tests of a record of requests (`spectator-stuck-on-cut-seat`) and of the clients (`far-spectator-never-starts`).

**How it showed.** A spectator at a seat whose trunks were cut stood still for the whole cut, while other relays could have served it. One that was 140 ms from the seats of a game with a 2 MiB state never got a scene.

**Causes.** A spool counted as growing while its relay had a seat, even one that heard nobody, so the client was told that all was well. And a key came at 32 KiB a round trip, while the spool dropped it by its age alone.

**Fix.** An offer says whether its seat is adrift. With no spool that is in touch or has more to give, the relay says that it is seeking, and the client moves on. An adrift seat still counts against passing on a presumed loss.
A key that is being fetched stays, with the records after it, until 10 s after the last request. A fetch doubles up to 128 KiB while all of it comes.

**Cost.** While a match has no majority, its spectators go from relay to relay. After two minutes of that with no word from the homes they close as `UNREACHABLE`, as its players do.

**Tests.** Both `StuckSpectators` stories, which were expected to fail until now.
