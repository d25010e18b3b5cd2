# F766: a full relay's drain dropped newer recordings

**Found by** a tester's `storage/full-drain-drops-newer-recordings`.

**Cause.** Once any full home had evicted a recording, it went only into spare room. Relays told how far back they reach only for a match that they had evicted.

**Fix.** Every answer tells it. A recording goes to any relay that holds older ones, home or not.

**Cost.** A drain in a full mesh copies more, and that evicts older recordings. Each `Seek` reads an index three more times.

**Tests.** `DrainProof.LetsNoRecordingGo...` failed without the fix. The script holds: its full mesh still loses a quarter with a quarter of its room, but those are the oldest.
