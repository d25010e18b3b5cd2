# A rotten name in `layout` (F1872)

The audit's corrupt disk changed a byte of a site's name in `layout`. The file has no checksum, so it still parsed, and the guard for [sites' ids](../docs/operations.md) took it for a renaming and refused the start. 0.7.0 had no such guard, and caught up.

A checksum is the cure, but it changes a stored format on the day that its bytes were fixed, and 0.7.0 must still read the file. So a name that no mesh file could hold now makes the file unreadable, which is a case that relays already handle. A flip to another legal letter still refuses the start.

**My first mend was wrong.** It checked relays' names too. I had looked at where rosters are built, and missed that one which is learned from a peer names a removed relay `#7`. Such a relay's sound `layout` would have been unreadable at its next start, and its guards forgotten.
No test wrote that name, so all passed, and so did a second person's trial on real relays. A third person found it by reading. Only the site is checked now, and a test holds the `#`.
