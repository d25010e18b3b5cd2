# F913 (narrowed): events crowd the frames out of a line that they about fill

**Found by** a tester of [the stream of events](event-streams.md). At 256 to 280 kbit/s, 625 to 800 of 2,100 inputs were applied, with waits of 5 to 20 s. 0.6.0 applied 1,546 or more, and lost events.

**Cause.** The floor sent twice what arrived, whatever the queue and however long no frame had come. Without frames a player has no verdicts, and soon no room for inputs.

**Fix, in part.** Behind a long queue the floor sends less than arrives. So it does once no frame has arrived for 0.4 s, while the events are under 2.5 s late.

Of 26 simulated lines, 19 now apply more inputs. The longest wait fell from 6.2 to 3.6 s; the tester's 20 s never showed there. Five had gaps before and six do now, all nearly filled by the events alone.

**What failed.** Making room however late the events are, or stopping them altogether: lines that have room for the events got gaps.

**Left.** With frames of several kB, up to four fifths of the inputs are still missing. Beside 0.6.0 on those 26 lines, 18 apply more inputs, 6 are within 8%, and 2 apply far fewer: both buffer only 3 kB, and there 0.6.0 lost the events. It had gaps on 22 lines.

**Test.** `EventStreams.F913*`. It was seen to fail without the fix, with 653 inputs where it now has 1,284. Its last check is expected to fail.
