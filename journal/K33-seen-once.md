# K33: four events that were each seen once (not explained)

**Found by** the project's own runs, none of whose records was kept. None has a test that is expected to fail, since none could be made to recur.

| Event | What I tried |
|---|---|
| A handoff that met a paused standby stopped play for 1,723 ms, on trunks of up to 140 ms ([audit](audit.md)) | 380 simulated runs, with three or five sites up to 30, 70 or 140 ms apart. The heir or another relay was paused for 3 s, at every 50 ms from 300 ms before the handoff to 600 ms after. The longest wait was 812 ms in a drain, and 616 ms in a move to a better site |
| A gap of 2,046 ms in `restarts.toml` ([measuring trials](measuring-trials.md)) | Nothing new. Which of its six faults it followed is not known. The checker has since come to hold that scenario to the second |
| A story hung under the thread sanitizer | Nothing. Which story it was is not recorded |
| A mesh on generic XDP never finished a benchmark ([packet I/O](packet-io.md)) | Nothing. It happened on one kind of machine |

So the first seems to have gone when handoffs were reworked. That is no proof, since the simulator has no threads or sockets.

**Tests.** `AHandoff.*` in `tests/stories/paused_handoff_test.cpp` keep 80 such runs, as ordinary tests.
