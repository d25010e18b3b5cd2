# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Figures here are those of the day
on which they were taken. Today's are in [docs/](../docs).

Each bug that was fixed since 0.4.0 has a file named with its id, such as [F1](F1-guard-passes-with-no-holder-left.md): who found it, its cause, its fix, the
wrong guesses and its test. The ids of open bugs are in the [README](../README.md#known-issues).

## Replication and failover

| File | Decision |
|---|---|
| [F632-one-verdict-on-a-slow-machine.md](F632-one-verdict-on-a-slow-machine.md) | Judging a slow machine once, and the rules for one match that had to stay |
| [F641-inputs-without-a-link.md](F641-inputs-without-a-link.md) | Inputs that a restarted relay can take |
| [limits-attacked-again.md](limits-attacked-again.md) | A second reader's attempt on each proof of a limit |
| [authority-state.md](authority-state.md) | How an authority holds both the decided and the committed match, and what an unfit seat may do |
| [support-and-succession.md](support-and-succession.md) | One judge of health for each pair of shards, a fixed succession, and a notice of death |
| [limits-attacked.md](limits-attacked.md) | Which of five limits no design can remove, and the designs that were tried against them |
| [gate.md](gate.md) | Which gate lets a successor keep the window |
| [last-verdicts.md](last-verdicts.md) | How inputs that are still open when a match is saved get their verdicts |
| [a-hang-outlasts-support.md](a-hang-outlasts-support.md) | Keeping a hung game from costing its neighbours a takeover |
| [the-second.md](the-second.md) | Slack in the second within which play must resume |
| [starved-players.md](starved-players.md) | Players who get no frames while their match goes on |
| [failover-time.md](failover-time.md) | Where a takeover's and a handoff's time goes, and what makes their tails |
| [drains.md](drains.md) | When a draining seat may go |
| [drain-proof.md](drain-proof.md) | What a drain must know before it exits with 0 |
| [overload.md](overload.md) | Telling a relay that is short of CPU from a dead one |
| [full-links.md](full-links.md) | How a relay finds its own link's limit, and where it still fails |
| [false-limits.md](false-limits.md) | Why a stall passed for a full link, and how probes kept frames out |
| [narrow-links-again.md](narrow-links-again.md) | A herd on a relay that came back, and a stall as all matches end |
| [datagrams.md](datagrams.md) | Keeping within an allowance of packets, and finding one |
| [one-client-and-another.md](one-client-and-another.md) | What one client can do to another, and forwarded frames' leases |
| [an-heir-that-is-better-off.md](an-heir-that-is-better-off.md) | When a match may leave its relay |

## The match and the game

| File | Decision |
|---|---|
| [rewind-storms.md](rewind-storms.md) | Replaying once a frame, and who waits when a core is short |
| [deferred-replay.md](deferred-replay.md) | Replaying late inputs only every few frames |
| [commands.md](commands.md) | Reliable commands from players |
| [backend-orders.md](backend-orders.md) | Kicks, replacements and commands from the backend, each applied once |
| [game-isolation.md](game-isolation.md) | Containing a game that crashes or hangs |
| [game-processes.md](game-processes.md) | Running games in child processes, and [what testing that found](F270-F279-game-processes-tested.md) |
| [game-check.md](game-check.md) | Finding nondeterminism without a mesh |
| [skyline-brawl.md](skyline-brawl.md) | Keeping the measured game lean without making it small |
| [second-game.md](second-game.md) | What writing a second game from the docs showed |
| [simd-in-the-sdk.md](simd-in-the-sdk.md) | Vectors in games with a heap |
| [fair-window.md](fair-window.md) | Showing a late player no tick that it can still play |
| [a-feed-for-the-game.md](a-feed-for-the-game.md) | A design, not built, by which a game could tell its backend |
| [F1770-who-lagged.md](F1770-who-lagged.md) | What a result says of who lagged, and why |

## Clients and the wire

| File | Decision |
|---|---|
| [input-clock.md](input-clock.md) | When a client sends its inputs |
| [multipath.md](multipath.md) | Which paths a client uses, and when |
| [control-laws.md](control-laws.md) | One congestion controller, by delay and by loss |
| [players-lines.md](players-lines.md) | Frames and inputs on a line that is full, stalled, long or narrow |
| [smaller-frames.md](smaller-frames.md) | Frames that cost less than the line has |
| [entries.md](entries.md) | Entry relays |
| [client-ports.md](client-ports.md) | The client on Windows and ARM64, and in C# |
| [frame-encoding.md](frame-encoding.md) | Getting the head and the confirmed view into one frame |
| [links-and-forwarding.md](links-and-forwarding.md) | Where a player's encryption ends |
| [cipher.md](cipher.md) | Which cipher, from which library |
| [secret-rotation.md](secret-rotation.md) | Changing the mesh secret while matches run |
| [spectators.md](spectators.md) | Serving spectators from the log, at no cost to players |
| [whole-world.md](whole-world.md) | A client that predicts the whole world |
| [events-for-older-clients.md](events-for-older-clients.md) | Why older clients' events could not be dropped |
| [fewer-trunk-packets.md](fewer-trunk-packets.md) | Aliases for forwarded datagrams, and waiting for the last datagram in time |
| [one-blob.md](one-blob.md) | One way to send something large between relays |

## The mesh and its data

| File | Decision |
|---|---|
| [site-ids.md](site-ids.md) | Giving a site an id, in place of inferring its renaming |
| [idempotent-creation.md](idempotent-creation.md) | How a repeated creation gets the same match |
| [open-places.md](open-places.md) | Who chooses a newcomer's place, and why some refusals are logged |
| [tracing-trouble.md](tracing-trouble.md) | Replaying a failed call, and getting both states of a divergence |
| [tokens-limited-to-games.md](tokens-limited-to-games.md) | How a token is kept to its games |
| [placement.md](placement.md) | Placing matches on stale loads |
| [cells.md](cells.md) | Bounding a thread's partners, and what that costs |
| [where-the-redesigns-meet.md](where-the-redesigns-meet.md) | A full member of a cell, recordings without stand-ins, and a future `expired_through` |
| [admission.md](admission.md) | Admitting only what survives a failure |
| [false-refusals.md](false-refusals.md) | Why meshes with room said `no_room`, and why a burst is still refused |
| [watching.md](watching.md) | A cheaper watch, and two processes with one name |
| [names-and-secrets.md](names-and-secrets.md) | DNS names, and secrets in files of their own |
| [results.md](results.md) | Where results live, and how lost copies come back |
| [disks-and-dates.md](disks-and-dates.md) | Wrong dates, full disks and hung disks |
| [linear-repair.md](linear-repair.md) | Refilling a disk at the cost of its bytes |
| [endings-feed.md](endings-feed.md) | One feed of endings without a coordinator, and retention |
| [recordings.md](recordings.md) | Who writes a recording, and where it is kept |
| [http-server.md](http-server.md) | The API's HTTP server |
| [console.md](console.md) | The console and the playable demo |
| [short-downloads.md](short-downloads.md) | A short recording's round trips |
| [beacons-wait-for-the-beat.md](beacons-wait-for-the-beat.md) | What an idle joined relay costs |
| [rolling-upgrades.md](rolling-upgrades.md) | Upgrading relay by relay, and the rules for a later release |
| [backup-restore-and-give-up.md](backup-restore-and-give-up.md) | Commands in place of warnings |

## Matches per core

| File | Decision |
|---|---|
| [where-the-time-goes.md](where-the-time-goes.md) | A full house's cores and waits, beside their limits |
| [the-limit-that-held.md](the-limit-that-held.md) | 82% tried and taken back, and what collapses on `card` |
| [forks-in-a-takeover.md](forks-in-a-takeover.md) | A mean over 3 ms made takeovers fork |
| [what-a-burst-waits-for.md](what-a-burst-waits-for.md) | The link's probe, then the price. Its refusals are true |
| [the-plan-of-game-check.md](the-plan-of-game-check.md) | A plan from the relay's own limits |
| [figures-of-0.8.0.md](figures-of-0.8.0.md) | Every run of the release, beside 0.7.0 and the first version |
| [figures-before-0.8.0.md](figures-before-0.8.0.md) | Earlier releases' figures |
| [density-beside-0.5.0.md](density-beside-0.5.0.md) | Every run behind 0.6.0's densities |
| [what-the-fixes-cost.md](what-the-fixes-cost.md) | Every run of 0.7.0 beside 0.6.0 |
| [the-gap-to-0.5.0.md](the-gap-to-0.5.0.md) | Both builds profiled side by side |
| [full-house-on-xdp.md](full-house-on-xdp.md) | Why a full mesh on AF_XDP was late |
| [io-auto.md](io-auto.md) | A fast path that has to prove itself |
| [idle-threads.md](idle-threads.md) | Sleep for idle threads, and why it was taken out |
| [baseline.md](baseline.md) | The first version that ran, against which the others are measured |
| [relay-threads.md](relay-threads.md) | A relay's threads, and what passes between them |
| [packet-io.md](packet-io.md) | Sockets and AF_XDP |
| [xdp-on-real-hosts.md](xdp-on-real-hosts.md) | Making AF_XDP start where people run it |
| [F343-a-shard-starves-its-receiver.md](F343-a-shard-starves-its-receiver.md) | Real time and threaded NAPI |
| [F420-deaf-or-unspoken-to.md](F420-deaf-or-unspoken-to.md) | Keeping real time when arrivals are only bunched |
| [frames-by-exchange.md](frames-by-exchange.md) | Sending frames in the buffers of arriving packets |
| [touching-a-match-once.md](touching-a-match-once.md) | An inbox, so that a match's memory is visited once a tick |
| [cost-of-children.md](cost-of-children.md) | What games' processes cost in density and in admission's books, and why two goals are missed |
| [fetching-ahead.md](fetching-ahead.md) | Fetching the next match's memory during this one |
| [cost-since-the-controllers.md](cost-since-the-controllers.md) | What the players' controllers and admission add to a match's cost |
| [full-house.md](full-house.md) | Keeping frames on time through a kill at full load |
| [a-tick-by-the-percent.md](a-tick-by-the-percent.md) | Looking for a fifth of a match's cost |
| [flat-beat.md](flat-beat.md) | Where a tick's instructions are, and why the shard's code cannot reach the goal |
| [huge-pages.md](huge-pages.md) | The heap on huge pages |
| [warm-standbys.md](warm-standbys.md) | Standbys that give up replay for checkpoints when time is short |
| [engines-with-a-heap.md](engines-with-a-heap.md) | How a game with a heap, or a large state, is held |
| [once-for-a-match.md](once-for-a-match.md) | Doing a tick's work once for a match |
| [where-a-paid-core-goes.md](where-a-paid-core-goes.md) | From a busy core to a paid one |
| [one-row-for-each-player.md](one-row-for-each-player.md) | A player's hot state in one row, and the cipher in batches |
| [cold-memory-in-a-tick.md](cold-memory-in-a-tick.md) | What a tick waits for, in the log and the ledger |
| [the-way-to-the-child.md](the-way-to-the-child.md) | What a call to a game's process costs |
| [real-games.md](real-games.md) | What Box2D and a 128 Hz shooter pay beside their own steps |
| [keeping-time-on-a-full-core.md](keeping-time-on-a-full-core.md) | How full a core can be, and still keep time |
| [trained-build.md](trained-build.md) | Compiling a tick by a profile of itself |
| [raw-sends.md](raw-sends.md) | Sending with only `CAP_NET_RAW` |
| [limits-that-hold.md](limits-that-hold.md) | Why the limits came down again |
| [reading-only-sorts.md](reading-only-sorts.md) | What made a full house late after a death |
| [a-tick-by-its-stalls.md](a-tick-by-its-stalls.md) | A tick, by the instructions at which it stands still |
| [dirty-registers.md](dirty-registers.md) | A hash that slowed everything after it, on Intel |
| [one-stall-cost-three-seconds.md](one-stall-cost-three-seconds.md) | What a beat asks of the kernel |
| [datagrams-for-a-peer.md](datagrams-for-a-peer.md) | Why each trunk datagram leaves |

## Checking and measuring

| File | Decision |
|---|---|
| [stories-over-seeds.md](stories-over-seeds.md) | Stories that do not hang on their seed |
| [simulated-house.md](simulated-house.md) | A full house and a full cell on simulated time |
| [violations-on-starved-hosts.md](violations-on-starved-hosts.md) | What the checker finds on a starved host, and why |
| [tried-on-real-relays-operators.md](tried-on-real-relays-operators.md) | The mends since 0.7.0, tried as an operator |
| [tried-on-real-relays-players.md](tried-on-real-relays-players.md) | The same, as players and a backend |
| [tried-on-real-relays-hosts.md](tried-on-real-relays-hosts.md) | The same, on slow and crowded hosts |
| [tried-again-child.md](tried-again-child.md) | The way to the child, and fetched sheaves, tried by somebody else |
| [tried-again-full-cores-and-rows.md](tried-again-full-cores-and-rows.md) | The same for the scheduler and the rows |
| [tried-again-log.md](tried-again-log.md) | The same for the log, and the stories that changed |
| [tried-again-trunks.md](tried-again-trunks.md) | The same for aliases, waits and the blob |
| [tried-again-slow-machines.md](tried-again-slow-machines.md) | The same for slow machines |
| [tried-again-raw-sends.md](tried-again-raw-sends.md) | The same for raw sends |
| [tried-again-explanations.md](tried-again-explanations.md) | The same for explanations, and creation ids on failing disks |
| [tried-again-fair-window.md](tried-again-fair-window.md) | The same for the fair window |
| [tried-again-reading-and-trunks.md](tried-again-reading-and-trunks.md) | The same for reading, trunks and pinning |
| [tried-again-moves.md](tried-again-moves.md) | The same for moves, and what keeps a region from holding |
| [checks-changed-for-the-region.md](checks-changed-for-the-region.md) | Ten loosened stories counted again, and a narrowed promise that was a regression |
| [a-shorter-manual.md](a-shorter-manual.md) | What left the manual for 0.8.0, and where it went |
| [last-check-of-0.8.0.md](last-check-of-0.8.0.md) | The last check of 0.8.0: scripts, upgrades and records under faults |
| [seeds-of-0.8.0.md](seeds-of-0.8.0.md) | Its fresh seeds, and the code's size |
| [rules-behind-the-manual-0.8.0.md](rules-behind-the-manual-0.8.0.md) | The finer rules that left it then |
| [two-builds.md](two-builds.md) | Measuring a tick with its child and kernel, and comparing two builds |
| [card.md](card.md) | Delivering players' packets as a network card would |
| [fleet-one-command.md](fleet-one-command.md) | A fleet as one command on each machine, and one region on 20 real ones |
| [a-test-that-raced-the-first-sweep.md](a-test-that-raced-the-first-sweep.md) | A test that failed only at one speed |
| [simulator.md](simulator.md) | Where the simulator watches from, its faults, and what it found |
| [last-seeds.md](last-seeds.md) | The rarest failures of the simulator: lost frames, slow repairs and a misleading baseline |
| [model.md](model.md) | Making the model small enough to search completely |
| [checker.md](checker.md) | Checking provisional states from hashes |
| [audit.md](audit.md) | A second checker that knows only the promises |
| [independent-check.md](independent-check.md) | Checking 0.3 from outside |
| [last-check-of-0.6.0.md](last-check-of-0.6.0.md) | Checking 0.6.0 from outside |
| [last-check-of-0.7.0.md](last-check-of-0.7.0.md) | Checking 0.7.0 from outside, and the seeds that fail |
| [reading-the-docs.md](reading-the-docs.md) | What a newcomer got wrong from the docs alone |
| [rules-behind-the-manual.md](rules-behind-the-manual.md) | The finer rules of failover, placement and results, which the manual leaves out |
| [measuring-trials.md](measuring-trials.md) | Measuring a trial without blaming the relays for the lab |
| [cheap-bots.md](cheap-bots.md) | Running 25,000 bots beside the relays |
| [benchmark.md](benchmark.md) | Making the benchmark fair |
| [scale.md](scale.md) | Trials across machines, and what limited them |
| [launch.md](launch.md) | Running the launch, and what real machines found |
| [control-among-a-thousand.md](control-among-a-thousand.md) | Probes and results among 1,000 bad machines |
| [wires.md](wires.md) | Joining a machine's bots to its relays without the kernel's UDP path |
| [scale-runs.md](scale-runs.md) | Runs across machines with releases 0.1 and 0.2 |
| [figures-of-0.2.1.md](figures-of-0.2.1.md) | What release 0.2.1 measured |
| [figures-of-0.3.0.md](figures-of-0.3.0.md) | What release 0.3.0 measured, beside 0.2.1 and the baseline |
| [figures-of-0.7.0.md](figures-of-0.7.0.md) | The full house of 0.7.0, beside 0.6.0 |
| [holding-the-launch.md](holding-the-launch.md) | A region and the launch, on real machines |
| [F422-guests.md](F422-guests.md) | Why one full region drained the others |
| [judging-the-launch.md](judging-the-launch.md) | The launch's terms, and its bill |
| [one-region.md](one-region.md) | One region on real machines, by those terms |
| [the-region-again.md](the-region-again.md) | The same beside 0.7.0, and with the moves mended |
| [the-preferred-relay.md](the-preferred-relay.md) | A match comes back to the relay that it prefers |
| [tried-the-preferred-relay.md](tried-the-preferred-relay.md) | The same, tried on real relays, and what it leaves |
| [a-wavering-queue.md](a-wavering-queue.md) | How a trunk's rate cost players seconds |
| [the-launch-at-0.8.0.md](the-launch-at-0.8.0.md) | A crossing, five regions and one run at full size |
| [the-storm-at-full-size.md](the-storm-at-full-size.md) | Why that run collapsed, and stayed so |
| [what-the-full-launch-convicted.md](what-the-full-launch-convicted.md) | Its 14 convicted frames, and five lost matches |
| [tried-again-narrow-links.md](tried-again-narrow-links.md) | Narrow links and slow machines, tried by somebody else |
| [scale-before-0.8.0.md](scale-before-0.8.0.md) | Earlier releases' figures of scale |
| [small-summaries.md](small-summaries.md) | Summaries that can be fetched from 256 machines |
