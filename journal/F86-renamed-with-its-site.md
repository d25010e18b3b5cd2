# F86: a relay that was renamed with its site still started on an empty folder

**Found by** the independent test of the fixes to homes and drains, by reading [F61](F61-renaming-leaves-results-behind.md)'s. All 40 saved results answered `no_such_match`, in two runs of two.

**Cause.** The old folder counted only if its record had the relay at a site of the same name. That was meant to spare two meshes that share a folder. But relays are
usually named after their sites, so the two are renamed together.

**Fix.** The id and the folder's own name are enough. A needless refusal names its cause and loses nothing.

**Test.** `LayoutFile.IsFoundInTheOldFolderOfARelayThatWasRenamedWithItsSite`, which failed before the fix.
