# F193: direct players lost their match when its seats moved to private relays

**Found by** an independent test of the real programs, with the script `private-relays-strand-players`.

**How it showed.** A mesh's public relays were replaced by private ones, one at a time. After the last drain, no player who went direct got another frame, and all eight matches ended as `abandoned`. The players had also been told the private addresses.

**Cause.** A Route gave every seat's `address`, which for a private relay is its trunk's. Only tickets kept private relays out.

**Fix.** A Route lists a private seat under its own id, which other relays go by, but with the address of an entry relay: a different one for each seat where there are enough. Released clients link to it as to any seat.
An entry relay's own Route had no seats, and a direct client ignores such a one. It now lists them when all are private, or that client would never hear of a takeover. Clients with entry relays in their tickets do not use the list.
A draining entry relay already waits for whoever has no other way in.

**Weighed.** Holding the last public drain for these players would have taken as long as their matches. Keeping such matches off private relays would have left them short of seats.

**Cost.** In a private mesh, an entry relay's Routes are about 20 bytes longer for each seat.

**Test.** `PrivateSeats.KeepTheirDirectPlayersAndTheirAddresses` fails without the stand-ins.
