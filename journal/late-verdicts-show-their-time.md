# A record called an input late, and said that its tick was only just due

**Found by** the simulator, in seed 670005256.

**Cause.** A starved thread stood still for 4.5 s in the middle of reading. It then read an input that had come 600 ms late, and wrote a record whose `lag` went by the other socket, which it had read less far.
The verdict was right. But the standbys set their clocks by that record, and the auditor holds a verdict to it.

**Fix.** A record's `lag` covers the arrival of every input that it calls late.

**Test.** `RefereeTest.ARecordThatCallsAnInputLate...`, which failed without the fix.
