# F941: records past a recording's end kept a drain from ending

**Found by** a tester, with `ended-recording-blocks-drain`, in plain use. 0.6.0 has it too.

**How it showed.** After a restart amid ending matches, a later drain waited 70 s for "another relay to take 8 of its recordings", and exited with 1. Nothing was lost.

**Cause.** A seat that comes as a match closes tapes records past the end. A sweep excused only what lay past another copy's last piece, and so owed it a gap between its length and that piece.
That disk needs nothing past its length, so it answered "held" and stored nothing, every time.

**Fix.** A sweep excuses everything from the other's length on, just as that disk does. The same disagreement was possible over a length that a disk [does not believe](F236-F240-reordering.md#f236), so both now go by the believed one. It costs nothing.

**Test.** `HandOver.F941*` failed without the fix.
