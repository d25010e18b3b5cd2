# F181: a trunk that became slower for good held up a drain

**Found by** reading `PeerHealth`, and then shown in a story.

**How it showed.** In a mesh of three sites, the trunk between two seats became 280 ms longer. The third relay's drain did not end while the match ran, though the other two played well.

**Cause.** A seat is not let go on the strength of one behind a queue. A queue was a round trip 250 ms over the least that the pair had ever seen, and that never rose.

**Fix.** The least is now that of the last 1,024 to 2,048 echoes, or 18 to 37 s. They are counted, and not timed, so a pair that was idle does not take its first sample for the route. It rises no further than `kDistanceMax`.

**Cost.** A queue that stands for so long without once draining is taken for distance, unless the round trip is over 700 ms.

**Test.** `ANeededSeat.IsLetGoThoughTheOtherTwoHaveBecomeFarApartForGood` fails without it.
