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

## A second try

| Event | What was found |
|---|---|
| The mesh on generic XDP | Such a mesh lost datagrams on the lab's network, and refused most matches, in every run ([F192](F192-generic-xdp-on-the-labs-network.md)). That is the likely cause. The benchmark itself was not run again |
| The gap of 2,046 ms | Three runs of `restarts.toml` on four cores had longest gaps of 1,459, 1,230 and 1,242 ms, while their bots were up to 1,496, 1,207 and 1,198 ms late. So a stall of the lab gives such a gap, with no violation. The first one was recorded before the lab treated its stalls as faults (295d9a2), and may have been the same |
| The hang under the thread sanitizer | Not tried. Two tests of the guard are known to hang there (3b5a324), but nothing ties a story to that |
