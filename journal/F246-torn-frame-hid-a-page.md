# A torn frame of the log hid a good page from a salvage (F246)

A salvage took each page's last committed version in SQLite's log, judged by the frame's salts alone. After a power failure a frame's header can be on disk while its page is not.
In the test, which zeroes the pages of the last transaction, 3 of 2,050 results that had been synced earlier were lost.

| Option (only the last was built) | What it loses |
|---|---|
| Stop at the first bad checksum, as SQLite does | Every later transaction, if the damage is one flipped bit in the middle. The old code kept those. |
| Skip only the bad frame | A split moves old rows to a new page. If that page is torn and the old one is not, the rows are in neither. |
| Skip the bad frame's transaction | Its rows, which may have been confirmed before a bit flipped. |
| **From the first bad frame on, also read the versions that transactions supersede** | Nothing that is intact. |

Every row has its own checksum, and a salvage already had to expect old versions of rows on freed pages. So the frame's checksum need not decide which version is right, only when to read both.
