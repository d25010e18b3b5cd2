# F772: the metric said that mending was done

**Found by** a tester's `storage/mending-metric-says-done`.

**Cause.** It was 1 only while a sweep ran, or was due within 2 s.

**Fix.** It is also 1 while a home that is down holds some recording up, and until copies are seen to have arrived. That second look came after a minute, and went through everything. It now comes after half a second, for those recordings alone.
To report 1 whenever any relay is down was dropped on paper, since a large mesh would never show 0.

**Cost.** None that was measured.

**Tests.** `Mending.IsReportedWhileItWaits...` failed without the fix. The script holds.
