# F15: endings were dropped, and the reader was told `"missed": false`

**Found by** the independent test of results (`feed-hides-missed-endings`). Its other half, a dead disk that hid lost matches, was mended with [K10](K10-presumed-lost-without-proof.md).

**How it showed.** A reader was away for over seven days, and the keepers' disks were replaced meanwhile. Its page was `rewound`, and not `missed`.

**Cause.** A log knew only of its own trimming, and a refilled one had never been trimmed.

**Fix.** A keeper that pulls from a log which was trimmed, or is *partial*, notes on disk that its own is partial. A reader who is rewound in such a log is told `missed`.

**What I dropped, on paper.** Treating the start of a partial log as trimmed. While the log is empty a reader's cursor stays at the start, so every poll would have said `missed`.

**Not covered.** A reader whose cursor no keeper knows, and who reads a new keeper in the moment before its first pull.

**Cost.** `missed` says "may have", so it is also true for a rewound reader who had read everything. That was already so on a keeper's first disk.

**Test.** `Expiry.AReaderLearnsThatItMissedEndingsThoughEveryDiskWasReplacedSince`.

## A new keeper before its first pull

In a mesh that has or had a retention, a keeper now tells backends that its log is partial until it has stored a first page from every relay that holds results.
Answering 503 until then was dropped on paper: one dead relay would stop the feed.

**Cost.** A reader who is rewound by a keeper that has restarted while some relay is down is told `missed`, perhaps needlessly.

**Test.** `Retention.F15...` failed without the fix.
