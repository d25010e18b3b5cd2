# F101: a `layout` that was never written counted as deleted

**Found by** a review of the guard, as a lead, and shown with real relays.

**How it showed.** A relay that could not write `layout` took a mesh file that left out every other home, with no refusal.

**Cause.** Deleting the file is how an operator gives results up, and the relay only looked whether it was there. It is also absent on a disk that has refused every write since the
first start, and for a moment after the folder is emptied or made again.

**Fix.** The empty file `layout-written` is made once a record has been there. Only a record that is absent beside it counts as deleted.

**What I dropped, on paper.** Asking the writing thread whether it is up to date. It is, in the moment after a folder is emptied.

**Cost.** One more file. An operator who deletes both has to restart the relay, and not just reload it.

**Test.** `Program.ALayoutThatCouldNotBeWrittenGivesNoResultUp`.
