# F104: a lost match became `no_such_match` when its homes changed

**Found by** a review of the guard, as a lead, and shown on the mock mesh.

**How it showed.** After a mesh grew from three sites to twelve, 60 of 400 lost matches were unknown. So were all of them after each disk had been replaced in turn.

**Cause.** Repair moved only results. New homes learn of a match from its authority, and a match that is lost, or whose seats are apart, has none.

**Fix.** A relay whose homes or disk have changed asks, in its first comparison with each relay, for the matches that have no result. It notes them as it would after a restart. The comparison
is what lets it deny anything, so it never denies first. All such matches are passed on, and not only silent ones: an authority may have died a moment ago.

**What I dropped, on paper.** Having former homes push what they know. Nothing would wait for that, neither a denial nor the removal of the former home.

**Cost.** A new home answers `unavailable` for such a match for its first 15 s, and remembers it for a day from then.

**Tests.** `MidChange.ALostMatchIsStillCalledLost...`, two of them.
