# A test for each open bug

Each of these has a test that is marked as expected to fail. No fix was built for any of them: the causes are the testers' readings, which the tests bear out, and the directions are untried.

| Id | Found with | Cause | Direction |
|---|---|---|---|
| F717 | `hidden-tab-loses-events` | `EventQueue::is_full` counts states that `poll` would skip. | Drop those first. |
| F720 | Reading | `Builds` wants any version that a beacon says is in play. | Take only versions that a mesh file has named. |
| F721 | Reading | `Terms` holds the new secret, and is sealed with the asker's. | A key exchange. |
| F723 | `cut-off-gateway-strands-players` | Any answer keeps a gateway hopeful, and the client has one lane. | Show it both lanes. |
| F872 | `policed-udp-strands-player` | A Welcome of 38 bytes proves UDP. | Prove it with a full datagram. |
| F728 | `jitter-freezes-spectators` | Jitter passes for a full link, which leaves spectators nothing. | A least share for scenes. |
| F729 | `restart-refuses-creation-ids`, `stopped-entry-relays-refuse-ids` | A restarted home waits to compare with absent relays before it votes. | Vote once it has met every majority, and leave entry relays out. |
| F732 | `own-name-misleads-joined-relays` | A listed relay passes on the address that it resolved for itself. | Pass on no loopback address to another machine. |
| F739 | The data of 0.2.1 | Every fetched copy counts. The test moves homes instead. | Count only those of slots that the relay already had. |
| F760 | `slow-spectator-never-starts`, `slow-loop-late-no-way-in` | Fixed waits, and a tunnel's clock that gains at most 200 ms a call. | Add the round trip, and forgive only long pauses. |
| F761 | Restarts among 24 builds | A build is evicted unless this relay plays it. The test sees 795 loads of 24 builds. | Keep those that beacons still name. |
| F773 | `expired-line-keeps-contents` | Tidying goes by the retention alone. | Not by the line too: `Expiry.TheLineEmptiesNothing...` keeps a mistaken line harmless. Spread the marks. |
| F632 | `f632-starved-entry-hands-matches-around` | The authority is blamed for players behind a starved entry relay. The story has nine handoffs in 18 s. | Leave those players out, and back off. |
| F854 | `absent-keeper-hides-missed` | `partial` is heeded only for a cursor that has no place. | Note where each gap is. |
| F870 | `prediction-applies-input-twice` | One count cannot describe a view that holds no prefix of the inputs. | Exceptions in the frame. |
| F871 | `old-ticket-blocks-entry-drain` | A drain counts links whose match nobody seeks. | Seek each. |
| F873 | `ping-ticket-names-seats` | A site with no entry relay is named by a seat's relay. | Let the call take `entries`. |
| F737, F738 | Chromium | Several faults each. One of each is marked. | |
| F734 | `first-process-keeps-zombies` | Only spawners are waited for. The test is a subreaper in place of process 1. | Reap orphans. |
| F31, F103, F152, F230, F252, F263, F330, F612, F620 | Their own files' remainders | | |

F890 and F891 only give ids to what the manual and the journal already had: the wild write of [game processes](game-processes.md), and the failures that were never traced.

Each test on the mock mesh, and each story but those of F717, F721 and F760, which turn on fixed limits, was run on 20 other seeds. All held but F870's, which failed to show it on 12, and now tries seeds until one does.
So does F152's. F728's waits were 2.7 to 4.4 s against a limit of one, and F620's traffic 11 to 19% over the usual against 3%.

## What did not show

- **F326.** Two pauses of every relay, of 400 ms each and 2 to 8 ms apart, misled no joining client. That story was not kept.
- **F693.** One failover just before a silent player's timeout put it off by under 1.5 s, and three in turn by 1.0 s in all. The audit's case was longer, so its guessed cause may be wrong. That story was not kept.
- **F854** among five relays: the keeper was a home of every result, and its reader got all 40 endings. Among eight it gets 31, and is not told.
- **F870** when all inputs may be moved, on trunks of a few milliseconds. The test has the tester's mix of inputs, and its round trips.
