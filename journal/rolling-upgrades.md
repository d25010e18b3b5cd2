# Rolling upgrades

Every release from 0.3 to 0.8 refused its predecessor's relays, so an upgrade under play took two meshes. From 0.8.0 on a mesh is upgraded, and taken back, relay by relay.
0.8.0 reads only format 1 and still refuses 0.7.0. So most of what was built does nothing yet. It is there because the next release cannot add it to relays that are already running.

## The design

The mesh file's `version`, *the line*, names the format that relays write. A release reads its own format and the one before (`src/spec/format.h`). Until the line is raised a new release
writes only what the last one reads, so going back is a rolling restart. Raising the line cannot be undone.

| Part | Where | Why 0.8.0 must have it |
|---|---|---|
| Each beacon says what its sender writes and reads | `control/messages.h` | The next release must be able to parse the answer, and 0.8.0 the question. In format 1 both take no bytes. |
| A relay writes a later format only with proof | `control/peers/format_line.h` | It is tested now, on mock relays that are told to read two formats. |
| The format goes into each trunk's key | `trunk/trunks.cpp` | A relay that cannot read the format cannot open the datagram. |
| The file `layout` records the format | `relay/layout_record.cpp` | 0.8.0 must refuse to start on a folder that has seen format 2. |
| Applications, polls and listing checks say what their sender reads | `control/joining/` | A relay that is shut out learns why, and a joined one drains. |
| A match's format is in its spec and its invitations | `spec/match_spec.h` | Nothing is ever translated, and a relay refuses a seat that it could not fill. |
| A creation takes a build that enough sites have | `control/builds/common_build.h` | Going back ends on 0.8.0, whose bundled game is then the rare one. |

## What counts as proof

The plan said that a reload is refused while a relay *in touch* cannot read the new format. That leaves four holes, and each changed the design.

**A relay that is down.** It may be down because it is being taken back, so even its last word proves nothing. A reload that raises the line is refused until every listed relay is up or has left the file.
A joined relay has its id for one run, so its last word does hold. One that never said that it reads the format blocks the line until it is forgotten, after a minute.

**A start is no reload.** An operator who edits the line first and then restarts would have raised it with no check at all. The first upgraded relay would have cut itself off, and migrated its disk.
A start cannot be refused for this, since the relay has heard nobody yet. So the line is only a wish: a relay goes on writing what `layout` records until it has the proof. A new mesh begins the same way.

**A relay that has not reloaded** would hold seats and results of format 2 while its disk said 1, and could be taken back. So a relay that hears a peer write a later format follows it, and records that.
The first reload that is accepted raises the whole mesh. This also serves an empty disk while another relay is down, which could never get proof of its own.

**Proof goes stale.** A relay can come back on 0.8.0 with an old file and an old disk, and a joined one can be cut off and forgotten. No check at the reload can prevent that, so there must be a fence.

| Fence | Outcome |
|---|---|
| Each receiver checks what the sender reads | Dropped on paper. It needs a check in every path that sends, and the shards do not hear beacons. |
| The format in the datagram's first byte | Dropped after reading the code. 0.8.0 would name the mismatch for free, but the AF_XDP filter, the split port and the lab all match that byte exactly, and it has room for eight more formats. |
| The format in the trunk's key | **Built.** It costs no byte, and rekeying under play already exists for the secret. The stale relay hears nothing, which is a partition, and the promises already cover those. A release that reads two formats makes one more trial decryption for a run that it has not seen. |

A stale relay's own datagrams are still read, as they must be for a peer that is a beat behind. So the others can name it, and `mesh check` does.

The plan had a new message beside each probe, because 0.7.0 could not take a longer beacon. Since 0.7.0 is refused anyway, the words went into the beacon, where they are bound to a run and known to be fresh.

`layout` is written just after the format rises, and not before. A relay that is taken back in between starts, and is then fenced. It answers `unavailable` for a result that it cannot parse. Migrations go by what `layout` says at a start, so none is ever ahead of it.

## The bundled game

An upgrade replaces Skyline Brawl, so the first upgraded relay has a build that nobody else has, and it answered 503. Now a relay whose build too few sites have fetches those that the other relays' files name, before it says that it is ready.
A creation takes such a build if more sites have it, up to the size of a group. It must have the same name and dialect, and a backend that names a version gets that one.

Two first tries were wrong. A build counted as rare whenever fewer than three sites could host it, so any drain in a mesh of three made every relay fetch every build. It must also be no commoner than the other one.
And any build that the relay could run was a candidate. For a quarter of a second after a reload of all relays, while their beacons were stale, matches then got the build that the operator had just dropped. An existing test caught it.
So only fetched builds that some file still names are candidates, and a reload behaves as it did.

## Fixed bytes

`tests/format` has a sample of every trunk, control and joining message, log entry, snapshot part, stored result, recording section and datagram, with both databases' schemas and `layout`. `format-1.txt` holds their bytes. A kind of a variant that has no sample fails the test.

The samples are written by hand. Filling them by walking `fields` was dropped on paper: values would be dealt in the order of the wire, so two fields that changed places would give the same bytes.
Compressed parts are fixed as they unpack, since another Zstandard may compress differently.

The test cannot see a new optional field that its sample leaves empty, a new value of an enum, the order of the five parts of a seat's snapshot in `committed_state.cpp`, or a new meaning for the same bytes. Only the mixed audit can.

## Rules for a later release

1. Never edit a released format's file in `tests/format`. To change what relays send or store, raise `kOurFormats.newest`, once for the release, and give the new samples that format. Leave `kTrunkVersion` and `kMessageVersion` alone.
2. Add kinds at the end of a variant, and fields as marked parts. Send them only if `Mesh::format` allows. The same goes for a new value of an enum, and for a new meaning or rule that both ends must share, such as homes, cells or hashes. Players' messages cross trunks too, and a relay of the last release drops a kind that it does not know.
3. Whatever belongs to a match goes by `MatchSpec::format`: its entries, snapshots, spectators' keys, result and recording. A recording with new entries needs a new `recording::kFormatVersion` in its sections, so that an old `tidewater replay` asks for a later release.
4. Migrate a disk only at a start at which `Lineage::format` allows it, and make new files in the old schema until then. A relay must work on the old schema until that start.
5. Every release must still read the envelope, `Application`, `Poll`, `ListingCheck` and `Refused` of format 1, and keep the `version` line of `layout` where 0.8.0 finds it. They are how a stale relay learns why it is refused.
6. Raise `kOurFormats.oldest` only in the release after. Stored results and recordings stay readable for good.
7. The last release's relays fetch the bundled game once enough sites have it, so it must keep to a game ABI that they load, and to its dialect.
8. Before the release, run the audit from the last one with `--go-back --raise-to N`.

## Tried on real programs

[The patch](tried/a-next-release.patch) makes a next release. It has a new control message, a new log entry, a longer snapshot and result, and a migration of `results.db`, all behind the line.
Building it and one audit take over five minutes, so CI does neither. CI raises the line on mock relays, and under play in the simulator.

Each run of `tidewater-audit --program NEXT --upgrade-from THIS` had two cores of a busy machine, 24 matches at once, and its usual faults between the steps, among them old, empty and corrupt disks. Each ran once, and every check held.

| Seed | Mesh | Steps | Matches | Inputs applied |
|---|---|---|---|---|
| 1979 | 3 sites | In and out | 532 | 586,000 |
| 1981 | 4 sites | In, out, in, raise | 1,182 | 1,314,000 |
| 1985 | 5 sites | In, raise | 633 | 676,000 |
| 1978 | 5 sites of 2 threads, and 2 entry relays | In, raise | 974 | 1,084,000 |

The audit plays its own game and has no joined relays. So a script rolled four listed relays and a joined one, with Skyline Brawl in another build and no players. It created two matches through each relay as soon as that was ready, and none was refused.
All 36 results read back from every relay, and all 36 recordings replayed under the next release.

| Step | What happened |
|---|---|
| Rolling in | The first two relays created matches with the old build, and the third with the new. `results.db` kept its schema. |
| Raising the line with an old relay up, with it down, and with an old joined relay | Each reload was refused, and named the relay. The old relay refused the file itself. |
| Raising it on one relay once all were new | All five wrote format 2 within half a second. `results.db` was migrated at each relay's next start. |
| Lowering it, at a reload and at a start | Both were refused. |
| 0.8.0 joining, and 0.8.0 on its folder with the old file | Both exited with the reason. |
| 0.8.0 on a backup of its folder, with the old file | It started, was never ready, took no seat, answered 503 for a result, and logged why. `mesh check` named it. Upgraded, it came back. |
| 0.8.0's `tidewater replay` on a recording of format 2 | It called the file damaged, because the patch does not raise the sections' version. That is where rule 3 comes from. |

The simulator ran with the patch too, changed so that the line rose at a random time amid each seed's faults. It broke no promise in 1,000 plain seeds, 200 with joined relays and 200 with entry relays.

Not tried: AF_XDP, gateways, more than one real joined relay, a large mesh, and a release that drops format 1.

## A test that raced

`OverwrittenModule.IsPlayedOnlyOnceEnoughSitesHaveIt` failed once under the address sanitizer. It expected the old build after two of three relays had restarted. But the third then has the rare build, and fetches the new one: its log showed that 80 ms after the second relay began to serve.
From then on three sites have the new build, and a creation rightly takes it. So either build is right at that step. The test now demands at every step that the match becomes whole on all three sites, and still demands the old build at the first and the new one at the last.
