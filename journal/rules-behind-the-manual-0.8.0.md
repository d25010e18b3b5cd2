# Rules that left the manual for 0.8.0

These passages of the manual were cut or shortened ([why](a-shorter-manual.md)). They are given whole, as they stood at 3a2e421f, under their page and heading, so some sentences are still in the manual too.
They are not kept up to date. [An earlier file](rules-behind-the-manual.md) has those that left for 0.6.0.

## architecture.md

### The life of a tick

However many late inputs come, a tick costs at most one replay, of up to W + 2 steps. Standbys step only sealed ticks, so they
never rewind. The log is discarded behind the committed state, so a match's memory does not grow with its length.

Nothing comes of an input, or of a standby's answer, before the authority's next tick. So on a trunk each waits for the last datagram that is in time for that tick, and shares it with others.
The log saves most where a round trip is a little over a whole number of ticks, and nothing in the last 5 ms before one. A busy thread also gives matches that tick together the same standbys.

## games.md

### Write a module

Platforms has other ways to find the header. To host the game, name the module in the mesh file.

| Call | Runs on | What it does |
|---|---|---|
| `tw_game_entry` | loading | Reads the options, loads read-only assets, returns the table |
| `init` | relays | Builds tick 0 from the seed and the backend's setup, or says what is wrong with the setup |
| `step` | relays | Applies one tick's joins, leaves, inputs, commands and orders, and emits events |
| `view` | relays | Writes what one audience may see |
| `result` | relays | Says whether the match is over, and writes the outcome as JSON |
| `predict` (optional) | clients | Moves the local player in a view by one input |
| `public_view` (optional) | relays | For a game whose views differ: writes what any spectator may see |
| `bot` (optional) | the lab, `game check` | Chooses a player's next input |

### Rules

- The state holds no pointer, even to an asset, and no unset padding.
- Floating point is safe only if it gives the same bits on every relay. The C library's `sin`, `exp` and the
  like differ between versions and processors, so bring your own. Every call starts in the default mode (round to nearest, denormals kept),
  even in a module built with `-ffast-math`, and has the C locale and a stack of 8 MiB.
- A command (a loadout, a chat line) is any 0 to 1,024 bytes. Each comes once, in its player's order.

Physics engines and C++ containers can be built to keep these rules.

### Limits

A game may have up to 32 players, and 20 to 128 ticks a second. A view may have 16 KiB, and the outcome 4,096 bytes. A tick may emit 32 events of 64 bytes each.
**Every call must return within 50 ms,** including `init`, so load assets in `tw_game_entry`, which has no limit. Matches also have time limits.

A state may have 256 KiB, and is copied and hashed whole on every tick. For up to 4 MiB, supply `marking_step` in place of `step`. Above 64 KiB only what changes is then copied, and each match has its own process.
It must set `written[offset / TW_BLOCK_BYTES] = 1` for every write, which `game check` verifies.

### Orders from the backend

`tick->orders` holds what the backend did, each once and in order. Players cannot forge one. Take
them before the tick's inputs, as Lantern does.

| Kind | Means | `bytes` |
|---|---|---|
| `TW_ORDER_KICK` | `player` is out, and will be back only after a reissue | |
| `TW_ORDER_REISSUE` | `player` must join again, with a new ticket | |
| `TW_ORDER_COMMAND` | Whatever you define, such as a change of rules | Up to 1,024 |

A game may ignore orders, and gets none once it is over. If the player was present, the same tick also reports it as `TW_LEFT`, or after a reissue as `TW_TIMED_OUT`.

### Keep it small on the wire

- An input travels as the prefix that differs from the one before. Put its busiest bytes first.

### Engines with a heap

`tidewater-heap-game` builds a module from a game that uses `malloc`, `new`, pointers, virtual functions and globals.
The engine's source needs no change. Rubble is such a game, with 500 bodies in Box2D.

The number is each match's memory in KiB, up to 4,096, and the remaining arguments go to `clang`. The tool compiles the game to WebAssembly and from there to native code.
Its whole memory thus becomes the state, and its arithmetic is the same on every processor. This slows Rubble by a tenth.

- Each match's globals start as `tw_game_entry` left them. Nothing has to be freed at the end.
- Only `init` and `step` may change the heap or a global. `predict`, `bot`, and `result` when it is asked for the outcome,
  get a throwaway heap.
- Pointers have 32 bits. `-msimd128` allows SIMD, and needs `libsimde-dev`. There are no exceptions, threads or files, so compile assets in. Clocks and system
  randomness fail the build.

### Versions

A game's *version* is a hash of the module and its options, but not of its libraries or assets. All the relays of a match run the same version, even as you ship a new build.
Its *dialect* is a number in its table, which you raise when clients must be updated.

If a module fails to load, the relay refuses to start or reload, and says why. Leave a running version's assets in place, since the module is loaded again if its spawner is killed. If that fails, the relay logs `spawner_restarts` with the cause, and tries again every 1 to 5 s.

### Check a module

`game check` finds broken rules before a rewind or a failover does.

It exits with 0 for a pass, 1 for a failure and 2 if it could not check. *Unruly* players come and go, and send late, repeated and
random inputs. Choose a setup with which matches end soon, so that the end is checked too. The `plan` line is for sizing, so run the check
on an idle machine like your relays'.

`--help` lists the options, which set the setups, players, teams, seed and length. A check plays at most 500,000 ticks for each kind of player, or 128 MiB of recorded changes.

The check rewinds after every tick, and replays at another address and in another process. That finds hidden globals, clocks, pointers,
unset memory, unmarked writes, sizes declared too small and bad JSON. It misses code that its ticks never reach, and a call such as `sin` whose
results agree in them. A failure names the first tick that differs, the bytes, and that tick's inputs.

### When a game breaks

The match ends at the last tick that stepped well, and keeps every input, command and order that was acknowledged. The rest are refused, and so is a
late input whose rewind broke the game. Players still get their verdicts, their events and, unless it is `view` that fails, the final state.

| The call | Reported cause |
|---|---|
| Overflows the stack, divides by zero or traps | The same form, with that cause |
| Overruns a local array | `step went past the end of a local array at module+0x1204`, or whatever fault comes of it |
| Calls `abort()` or fails an `assert` | `step aborted` |
| Calls `exit()`, `_exit()` or `pthread_exit()` | `step called exit(3)` |
| Frees a block twice, or its state, a local or a global | `step freed memory twice at module+0x19c4`, or `freed memory that it had not allocated` |
| Runs or sleeps for 50 ms | `step did not return within 50 ms at module+0x1a52` |
| Breaks a limit of the header | `step returned the event count 33, and the limit is 32` |

Pauses of the machine and waits for a core do not count toward the 50 ms. Calls that are merely slower than a tick slow their own match: its clock falls behind, and players get their views in turn.

### Processes

No game code runs in the relay's own process. For each version, a *spawner* (`tw-spawner`) loads the module, and forks *children* (`tw-game`) that make
the calls. Up to 128 matches of one version share a child, on their thread's core. These processes ignore `SIGTERM` and die with the relay, which replaces any that is killed, stopped or debugged.

A fault ends its child, and the relay restores that child's matches from checkpoints. A seat for which no child can start keeps its log and its vote, and tries again. A child is given its work in a file in memory, so `ulimit -f` must allow twice a state and a MiB, or 17 MiB to be safe. The match that was running gets a child to itself for 10 s, and
**is blamed only if it fails there too.**

- Each state is checked whole against its hash.
- Inputs, views and events carry checksums, and whatever the module allocated or mapped while loading is read-only.
- A call that takes 20 ms loses its shared child. It is not charged for a new child's first touch of mapped files. A thread waits at most 10 ms for one version's steps, and 50 ms for a child to start, except during a standby's replay.

- **Every match** does if many need to, if the state is over 64 KiB and has a `marking_step`, or if the module starts threads as it loads. In the last case each process loads it again.

Data outside the state breaks the rules, and no relay can promise to restore it. For engines that fill tables on first use, each new process replays the first 16 stretches of the match (1 MiB at most) in which a global or thread-local first changed.
If a game hides more, the relay also keeps 2 MiB of its ticks, and replays those for up to 250 ms. An authority whose replay was cut short, or that was given its state by another relay, may lack a table, and the game may then fail or go wrong.
The result of such a match says `"doubtful": true`, and is never `checked`. `tidewater replay` steps its whole recording in one process, and so settles the doubt.

After loading, a child cannot open a file or a socket, close an earlier one, start a process or signal another: those calls fail with `EPERM`.
It can map 1 GiB more, but if memory runs short, the relay replaces the child that has grown most. Its `getpid()` names the relay. It has none of the relay's keys, sockets, capabilities or `TIDEWATER_` variables.
While it loads, a module has no capabilities but root's access to files, and from Linux 5.19 Landlock keeps it out of the relay's memory. This contains accidents. But assets may be anywhere, so it can
use the network and all the relay's files, secrets included: **run only modules that you trust.**

### When a game diverges

A game *diverges* if it is not deterministic, so that a standby's replay comes to another state than the authority's. The standby then logs `nondeterminism`, `tidewater_divergences_total` rises, and the
result says `"diverged": true`, unless it was already final.

The standby is sent the authority's state, and the match goes on, though its recording will not replay. The match ends as `nondeterministic` only if the one right state is lost. That happens if the authority
fails while no standby agrees with it, or if the game's process is killed or wrecked before the relay has a copy. Relays keep such copies once a divergence is known, for states of up to 256 KiB.

A drain does not end such a match. The authority pauses for a few round trips, sends its state, and hands off. If that takes 3 s,
play resumes, and the drain tries again later.

To find the cause, run `tidewater match states ID`. It saves both relays' states as files, and lists the offsets at which they differ. They parted after `agreed_tick` and by `noticed_tick`, and the files show `tick`, at most a few seconds later.
A match that ends or fails over sooner may leave none. The standby's relay keeps its last 256 pairs, up to 16 MiB, until it restarts.

A result says `"checked": true` only if every tick was replayed, to the same state, by a seat that was not leading at the time. It waits up to 1 s for the standbys to replay the final tick and compare the outcome.
A match is not checked if it had one seat, its standbys were short of time or out of reach, its game broke, or 0.4 saved it. `tidewater replay` can still check its recording.
Standbys start from the authority's tick 0, so only `game check` and `replay` check `init`.

## world.md

| | Views | The whole world |
|---|---|---|
| Suit | Shooters, fog of war, hidden hands | Sports, racing, fighting, shared physics |
| Other players are drawn | Exactly, but in the past | In the present, by a guess |
| Steps on the client | None | One a tick, and a round trip's worth after each wrong guess |

### Use it

The `offset` hides a correction: it starts as the distance between where the ball was drawn and where it should have been, and fades over a few frames.

- **Guesses.** Until another player's input arrives, the client repeats its last one. So have the game act when a button goes down, not while it is held. Commands and orders are not guessed.
- **Input delay.** Each tick of delay, up to 16, shows the player's own inputs a tick later, and saves a tick of guessing.
- **Joining.** During a match's first 600 ticks, a client replays it from its setup. After that it fetches a state, at up to 1 Mbit/s. Meanwhile it gets views, up to half fewer on a full line, and
  `world.status` says so. A failover costs a round trip of views, and a new state only if the successor had not been replaying.
- **Determinism.** The client must have the relays' source and options, and the same arithmetic, so compile with `-ffp-contract=off`. If its hash differs, it misses a round trip of frames, counts a mismatch, and
  fetches a state. If that keeps happening, it waits from 1 s up to 64 s between fetches.

### Measured

| kB a second down | Views | The whole world |
|---|---|---|
| 150 ms | 37.1 | 7.4 |
| 80 ms, 5% loss, a late player | 28.5 | **12.8** |

A latecomer's state takes 300 kB. If every input changes on every tick, a long round trip can reverse the gain: ten players at 240 ms got 45 kB a second, against 15 with views.

## fairness.md

### The rule

- The rule covers views and whole worlds, by any way in and with any client. Events and spectators show only confirmed ticks anyway.
- A client of 0.7.0 or earlier that sits out half a second while held back sets its clock by those heads, so its next inputs are a window late. Ship this library, or submit an input for every tick.

| Player | Mean age of its screen | Inputs for a tick that it had seen |
|---|---|---|
| Wired; Wi-Fi; mobile | 22; 44; 107 ms | None |
| Always 60 ms late, even if it lies about the frames that it has | 23 ms, or more for the liar | None |

### What a cheat can still do

- **Use a lag switch now and then.** It looks like a stall. Its foresight averages 4 ms at most: one tick for a sixth of the time, 60 ms for half a second in every ten, or the whole window for a fifth of a second in every ten. Any more, and it is held back and gains less or nothing. A change of authority gives one who is not held back a free second.
- **Wait in silence, unless most of the others send an input for every tick.** Then only its late inputs are charged. It sees every tick, and can undo about 120 ms of play once in 0.8 s. So have your client send an input for every tick, if only an empty one. Accomplices who make up half of the other players open this gap too.
- **React sooner.** A late player can play the tick after the one that it has seen, whatever its round trip. It cannot undo what it saw.
- **Be hard to hit.** Others aim at a place that its late inputs then change. At 130 ms late, under half of exact shots hit a strafing target.

### Acting on it

While a match runs, `GET /v1/matches/ID` says `"keeps_late": true` of a player who has been late for a second's worth of ticks past its allowance, or who
is present and has sent no input for 6 s. A stall or two never does that. It ends within 10 s of the last late input.

### Hit-scan

| Bound | Without it |
|---|---|
| At most 200 ms | A victim is shot long after it has reached cover. |
| Less the input's `late_ticks` | The window adds another 150 ms to that. |
| Within two ticks of the player's usual claim, which changes slowly | A cheat picks, for each shot, the past in which its target was under the sights. |

For fast targets, send `from_tick`, `to_tick` and `fraction` in place of `tick`, and interpolate as the client did. The whole state is copied on every tick, so remember places and not hitboxes.

## client.md

`libtidewater_client` is one player's side of a match. It sends inputs until they are acknowledged, keeps time with the match, and follows it through failovers.
Your game calls it once a frame, at any rate, and passes the time in. It starts a thread only to look up a gateway's name.

`tidewater/client.h` is the reference, and the README shows a whole loop. Platforms says how to
link it, and Architecture defines words such as *view* and *verdict*.

### From lobby to result

1. **Time the sites** with a ping ticket from your backend: `tw_ping_open`, `tw_ping_update` and `tw_ping_sites`. This takes at most 2 s, or a few more where UDP is blocked. The backend needs these round trips to create the match.
2. **Join** with `tw_client_open` and the player's ticket. After a crash, open the same ticket again, which replaces the old client. Say which builds you can read with `tw_client_understand`.
3. **In each frame,** call `tw_client_update`, and then `tw_client_poll` until it returns 0. If your loop sleeps, `tw_client_next_call_ns` says when to wake.
4. **Send inputs.** `tw_client_tick_to_stamp` gives the tick that needs an input next, and `tw_client_submit` sends it. Loop, since a frame may span several ticks.
5. **Send a command,** such as a loadout or a chat line, with `tw_client_command`. Commands are applied once and in order, at ticks that the authority picks.
6. **Draw** with `tw_client_screen` and `tw_client_predict`.
7. **Leave** with `tw_client_leave`, or wait for the result. Either ends in `TW_EVENT_CLOSED`. Then call `tw_client_close`.

**Keep calling `tw_client_update` while a level loads.** A player that is silent for 5 s is timed out. Its next datagram joins it again, but a match
with nobody present ends after 60 s by default.

### Events

`tw_client_poll` returns these, with the prefix `TW_EVENT_`.

| Event | What is promised | Use it for |
|---|---|---|
| `JOINED` | It comes once, before anything of the match. | The next input's sequence number, and verdicts that an earlier connection missed |
| `FRAME` | Frames rise by (epoch, number). They are provisional: late inputs can correct them for 150 ms. | Effects that can be undone. `corrected_from` says how far back. |
| `VERDICT` | Each input gets one, in order. It follows a frame that reflects the input or, if none can come, is taken from the saved result. | Showing refused actions |
| `COMMAND` | Each command gets one, in order. | Its tick, or its refusal at the end |
| `MATCH` | The match's events come once and in order, through loss and failover. | Kills, joins, leaves: whatever must not be shown twice |
| `LEAD` | About once a frame, it says how early an input arrived. | A network graph |
| `NO_WAY_IN` | It comes within 10 s, or ten updates of a slower loop, if the standard transport reaches no relay. The client goes on trying. | Telling the player why |

| Cause of `CLOSED` | When |
|---|---|
| `SAVED` | The result is durable, and either the final state has come or the authority has been silent for 2 s. If the final state is missing, `message` says so, and the last confirmed tick is below `final_tick`. |
| `LEFT` | You called `tw_client_leave`. Inputs and commands first get up to 1 s for their verdicts. |
| `REVOKED` | The backend kicked or replaced the player, or reissued its ticket. It is not told the outcome. |
| `WRONG_BUILD` | The program does not understand the match's build. It has sent nothing, and `message` says which side is too old. |
| `PRESUMED_LOST`, `NO_SUCH_MATCH` | A relay said so, and for 3 s none said otherwise. |
| `DATAGRAMS_TOO_LARGE` | For 8 s only scraps of frames came, even at the smallest size of datagram. |
| `UNREACHABLE` | Two minutes of updates found no authority. Time in a debugger does not count. |

### Builds

A game's table has a `dialect`, which numbers the layout and meaning of its views, events, inputs and commands. It starts at 0. Raise it in any build that the clients in
your players' hands would misread. A fix that they need not know of keeps the number, and needs no new client.

| The client | Plays |
|---|---|
| Names a game and its dialects | Only those. With any other it closes with `WRONG_BUILD`. |
| Has the library of 0.7 or earlier | Dialect 0 of any game. It cannot open a ticket for another, which "is for protocol version 2". |

Relays of 0.7 and earlier run only dialect 0, and their tickets name no game. Nothing notices a changed layout whose dialect was not raised.

### Smooth play

Draw other players from `tw_client_screen`, which gives two views and the fraction by which to interpolate between them. It runs one frame behind the newest
tick received, plus the path's jitter, and never runs backwards. Put its `tick` in each input, so that the game can test shots against what the player saw.

Draw the local player from `tw_client_predict`. It copies the newest view, and applies the game's `predict` for each input
that the view does not include yet. Corrections need no handling. For a ball that reacts at once, predict the whole world.

### The clock

An input's *lead* is how long before its tick it reaches the authority. The library
aims for 2 ms plus the path's jitter, and at most 28 ms, since the authority rewinds for an input that is late. It corrects small errors by stretching ticks,
and those over 40 ms at once.

### Paths

The library keeps an encrypted link from each network interface to each of the match's seats, and normally sends one datagram a tick on one of them. Any relay can forward
to the authority, and such a path is a *detour*.

| When | The library |
|---|---|
| A detour is over 6 ms quicker than the direct path | Takes it until the direct path is as good. |
| An input takes unusually long to arrive | Duplicates inputs on the second interface. After repeated trouble, it moves there for a while. |
| The trouble lasts 500 ms | Asks every relay in the ticket where the match is. |
| The authority is overloaded, or frames stay away | Sends inputs less often, in batches. |

The option `multipath` can make it duplicate always, or never.

### Thin, long and narrow lines

Each end sends only as fast as the other acknowledges, so play adapts to the player's connection.

| If the connection | Then | In `tw_client_get_stats` |
|---|---|---|
| Stalls | Both ends send only probes, and resume when one is answered. | `uplink_limited` |
| Cannot carry a datagram a tick upward | Inputs share datagrams. | `uplink_limited`, `uplink_queue_us` |
| Loses datagrams, but has room | Nothing is held back. | `downlink_loss_permille` |
| Carries large views, and another player is late | `CONFIRMED` comes about 20 times a second, or 7 if bandwidth is short. | |
| Drops large datagrams | After a few seconds the relay sends at most 548 bytes, and then 256, until larger ones pass again. | `datagram_bytes_max` |

`tw_client_set_frame_rate` asks for fewer frames, to save data and battery. Inputs keep the tick rate.

A connection must be able to carry one whole view in about a second. If it loses or cannot buffer part of a large view, the first frame takes seconds, and so can any that changes as much.

### Spectators

`tidewater/spectator.h` is the client for a spectator's ticket. It needs no ping, since `tw_spectator_open` takes the first of the ticket's relays to answer.

In each frame, call `tw_spectator_update` and `tw_spectator_poll`, and draw from `tw_spectator_screen`. The events are `CONFIRMED`, `MATCH`, `GAP` and `CLOSED`, with the promises above.
`tw_spectator_get_status` gives the game's sizes, and says whether the spectator is seeking a relay, waiting out its delay, or watching.

A latecomer gets a `GAP`, and then the last 10 s of events. The causes of a close are `SAVED`,
`PRESUMED_LOST`, `NO_SUCH_MATCH`, `UNREACHABLE`, `WRONG_BUILD` (see `tw_spectator_understand`), and `NO_VIEW` if the game has no view for the ticket's audience.

### Your own sockets

The standard transport is a dual-stack UDP socket, with a fallback to WebSocket. For UDP on two interfaces, name both: `tw_udp_open` with `{"wlan0", "rmnet0"}`.
It does not map IPv4 addresses for NAT64, so IPv6-only players without 464XLAT need relays with IPv6.

To use your engine's sockets, supply a `tw_transport`, which is two functions, `send` and `receive`. The library authenticates every datagram, so it needs no source address.
If you can, report how long each datagram waited to be read, or round trips will include the wait for your next frame.
An engine that reads the network itself can leave out `receive`, and call `tw_client_receive`.

### Limits

| What | Limit | At the limit |
|---|---|---|
| Rate of inputs, across rejoins too | Twice the tick rate, in bursts of 128 | They are ignored until repeated. |
| A player's joins from new clients | 2 a second, in bursts of 8 | They are ignored until repeated. |
| Datagrams on one link | 600 a second, in bursts of 400 | The relay drops and counts them. |
| Events that a match remembers | The last 10 s, up to 1,024. While a player who is present lacks more, 60 s, up to 40,960. A newly filled seat starts with 8,192 at most. | The client reports a `GAP`. |
| Events not yet polled | 32 MiB, which is 250,000 or more. States that newer ones have replaced do not count. | Only the final state is taken until all are polled. Match events that the match forgets meanwhile become a `GAP`. |

## browsers.md

### Turning gateways on

Give relays at two or more sites a `gateway` in the mesh file, restart them, and open that port for both TCP and UDP. Tickets then name
up to four gateways, by the player's round trips. A gateway must be able to send UDP to every relay's public `address`.

On your own machine, `gateway = "127.0.0.1:7443"` needs no certificate, and speaks only WebSocket. For a port below 1024, add
`CAP_NET_BIND_SERVICE` to the systemd unit's `AmbientCapabilities` and `CapabilityBoundingSet`. To renew a certificate, replace both files and reload.
Nobody is dropped. The key must be plain RSA, or ECDSA on P-256 or P-384, and the chain at most 16 KiB. The certificate may not be signed with EdDSA. A reload that changes to any other is refused. A certificate that breaks this, has expired, or is for another name, is logged as `browsers_will_refuse_gateway`.

### Playing from a page

| Also in the package | |
|---|---|
| `Spectator.open(ticket)` | A spectator, with `update()`, `screen()` and `status()`. |
| `await ping(ticket)` | The player's `rtt_ms`. A site without a gateway is timed through the nearest that has one. |
| `{transports: ["websocket"]}` | The second argument of each. By default WebTransport is tried first, and WebSocket 300 ms later. |
| `client.gateway()` | The gateway and transport in use. |
| The event `no_way_in` | No gateway can be reached, and `message` says why. The client goes on trying for two minutes. |

A player keeps connections to two gateways, and learns of others from them. While neither leads to its match, it tries those in turn. A hidden tab stays in its match. A frozen one times out, and rejoins when it wakes.

### Where UDP is blocked

A native player or spectator on the standard transport moves to WebSocket by itself, in mid-match too, and returns to UDP when that works again.
It waits for a gateway's name as long as the system's resolver does, and dials the last good answer again while it seeks the next.
A player also does so where only datagrams of 256 bytes or less get through, if that stops its play. A spectator does so about 6 s after it begins to miss states or events that way, and then keeps to its gateway.
An unanswered ping is repeated through the gateways. The library checks no certificate, since its datagrams are already encrypted. It speaks TLS 1.2 and 1.3, and uses no HTTP proxy. A transport from `tw_udp_open`, or your own, has no fallback.

### The gateway's process

A gateway runs in a child of its relay, `tw-gateway`, so that a fault in the code that reads strangers' bytes ends no match. The child holds its certificate's key and no other secret.
Once it listens, it has no capabilities, can open no file and can signal no other process. It serves until its relay exits, through a drain too.

If it dies, or hangs for 10 s, its players move to their second gateway. The relay starts another, at most once a second, logs `gateway_restarts` with the cause, and counts it in
`tidewater_gateway_restarts_total`.

### Limits

A gateway has as many threads as its relay's `threads`. A connection is *pending* until a relay accepts its ticket, and is then a *tunnel*.

| For each thread | Limit | At the limit |
|---|---|---|
| Tunnels | 2,048, and 60% of the thread's time. One address gets no more than it leaves free. | The client tries its next gateway. |
| Pending connections | 1,024, half of the thread's time, and a quarter of its share of open files | The oldest of the address with most is closed, unless the newcomer's opens over 20 a second. |
| Spares: pending connections that a relay has greeted, as a spectator's second one | The room that tunnels leave, within five eighths of its share of open files | They count as pending connections. |
| A client's TLS handshake | 32 KiB | It is closed. |
| A tunnel's messages | About 1,000 a second | It is closed. |
| A connection that no relay answers | 10 s at first, then 20 s | It is closed. |
| Frames for a line that is full | None wait. | They are skipped and counted. |

- Over WebTransport, loss lowers the rate that QUIC allows. Frames of 3 kB at 2% loss and a round trip of 150 ms come only a few times a second.

## platforms.md

The client library builds from one source for Linux on x86-64 and ARM64, for 64-bit Windows and for browsers. All can share a match. The library runs on any x86-64 processor.
Relays run only on x86-64 Linux, and need AES-NI, PCLMULQDQ and SSE4.2, which a hypervisor's plainest model, such as `kvm64`, hides.

### Linux

To build from source instead, `FetchContent_Declare(Tidewater GIT_REPOSITORY URL GIT_TAG main)` and `FetchContent_MakeAvailable(Tidewater)` give the same targets. That needs `pkgconf`, `libsodium-dev` and `nettle-dev`.
Add `libssl-dev` and `libwslay-dev` for networks that block UDP, and `libxxhash-dev` to predict the whole world.

### Windows and ARM64

Windows does not say when a datagram arrived, so update more often than once a frame there if you want the least input lead. Name a Windows
interface as the player sees it, such as `Wi-Fi`.

### What has been run

`tests/ports/run build` plays one match of the physics example with a Windows client under Wine, an ARM64 client under QEMU,
and C# under Mono and .NET. It kills the authority, and checks that all get the same states and result. Then they play without UDP.

These have never been run: Windows itself, Microsoft's compiler and linker, ARM hardware, Unity, Godot, macOS, the BSD
systems, Android and iOS. The socket layer is written for macOS and the BSD systems, but has not been compiled for them.

## api.md

| Call | Scope | What it does |
|---|---|---|
| `POST /v1/drain` | operate | Hands off every match, then exits |
| `GET /` | none | The console's files, which hold no data |

Send a token as `Authorization: Bearer TOKEN`. Bodies are
JSON in UTF-8. An unknown or repeated key in a body or a query is an error, and a key whose value is `null` is
absent; replies may gain keys. A match id is 32 hexadecimal digits. Relays and sites are given by name.

| Limit | |
|---|---|
| Body | 256 KiB, 8 levels, 256 objects and lists, 16,384 values |
| Request line and headers | 16 KiB, and 64 parameters. Past that, as for anything that is not HTTP, the error is not JSON, or the connection closes. Each header is on one line. |
| Connections | 8,192 to a relay, of up to about 35 KiB each with TLS; more wait. Keep them open: one is closed after 120 s idle. When all are taken, those that never showed a valid token make way, from the address with most, oldest first. Each has a second to show one, except in a flood, from an address that has never shown any. Only then do the others, longest idle first. |
| Time to finish a TLS handshake, to send a body, or to read a response | 30 s |
| Unfinished bodies and unread responses | 64 MiB in all, and another 16 MiB for requests without a token. Past their share, calls get `unavailable`, and clients that have stalled for a second are closed. |

A new TLS connection costs a relay 0.6 ms with ECDSA P-256, and 2 ms with RSA-2048. So that a proxy cannot be made to pass a hidden request, a connection is closed after any request that has no valid token, ends its lines with a lone LF, or is chunked and has `Via`, `Forwarded` or `X-Forwarded-For`.
Behind a proxy, send a `Content-Length` to keep it open. A chunked request without a valid token is answered from its head alone.

### Errors

| Status | `code` | Meaning |
|---|---|---|
| 404 | `not_recorded` | The match was created without `"record": true`. |
| 404 | `no_states` | That relay keeps no diverged states of the match. |
| 410 | `presumed_lost` | The match has no result, and its seats are not playing it. It may still come back. With joined relays, only the feed says this. |
| 410 | `recording_incomplete` | Some of it reached no disk, was lost, or was evicted and no disk remembers that. |

### Create a match

| Key | Default | Meaning |
|---|---|---|
| `reference` | `""` | Up to 256 bytes, which come back in the result. |
| `setup` or `setup_base64` | empty | The game's blob for the match, as text or as base64 in either alphabet. Up to 4,096 bytes. |
| `players[].rtt_ms` | required | The measured round trip to each site, from 0 to 60,000. For a site that is left out, it is estimated by way of one that is given. |
| `prefer` | none | A relay to ask first, if its site is chosen and it has room. Other names are ignored. |

- A `ticket` holds its player's key, so give it to nobody else. Players have `empty_timeout_s` to join.
- `seats` lists the authority first, and leaves out a standby that the answering relay does not know. A repeat lists only relays that are still in the mesh, which may be none if the match is not running.
- `whole` says that the match has all its seats, each on its own site and holding the log. If not, it gets them when a site returns.

### Look up a match

For the last three states, the reply has only `match` and `state`. `keeps_late` names a player who keeps ticks open. `network` is as in a result, and the reply has a result's figures about its authorities too.

### Read a result

`GET /v1/matches/ID/result` answers `200` only once the result is durable on two sites. It never changes. See also fewer than three sites.

- Both times are in seconds since 1970. They are `null` if the sites' clocks were over a minute apart, and nothing showed which was right.
- Why a player lagged explains `network` and the last four keys.

| `reason` | Meaning |
|---|---|
| `ended_by_backend` | By the call above. |
| `expired` | Nobody joined within `empty_timeout_s`. |
| `abandoned` | Everybody had been gone for that long. |
| `too_long` | It lasted 24 hours. |
| `game_fault` | The game crashed or hung. `outcome` has the `error` and, for a step, its `tick` and the `presence`, `inputs`, `commands` and `orders` that it was given (`complete` is false if they did not all fit in 4 KiB). |

### Download a recording

`GET /v1/matches/ID/recording` streams the file, as `application/vnd.tidewater.recording`.
Until the result is saved it gives the result's errors. It then says `not_finished` until every piece is on disk, or `unavailable` if a relay that may hold one is down.

The body is chunked. If a piece is lost meanwhile, the connection closes without the last chunk: ask again. A short file never passes for whole.

### Spectator tickets

| Key | Default | Meaning |
|---|---|---|
| `delay_s` | 0 | Up to 600. States, events and the end all come at least this late |
| `team` or `player` | neither | Whose view and private events it gets. By default, nothing that is hidden |

### Ping tickets

In a mesh with entry relays, it names only those, and other sites are estimated. For a player who will go direct, send `{"entries": "none"}`, which adds a public relay at each other site.
With `"nearest"`, the answer is `503` while the mesh has no entry relay. So it is by default in a mesh that hides its seats.

### Status

`GET /v1/status` describes the relay that you ask. openapi.yaml describes the keys that are not listed here. `counters` are totals since the process started, and `/metrics` explains each.
Times in microseconds are the machine's `CLOCK_BOOTTIME`.

| Key | Meaning |
|---|---|
| `ailing` | Empty, or why it is ailing: `line`, `stalls` or `clock`. Each of `peers` has it too. |
| `lacking_a_seat` | Matches that it leads which have not been `whole` for 3 s. |
| `slowed` | Matches that are sent fewer frames than ticks. |
| `link` | Its network link's use and limit. |
| `results.awaited` | The relays that are down, if they are all that keeps it from being caught up. |
| `results.trouble` | Why the last write to disk failed, or that the disk hangs. |
| `peers` | Every relay of the mesh, this one too, as last heard. `room` is how many more matches it offers to lead, and `spare_cores` is what would be left of it after the worst failure next to it. `complaints` are the alerts that a joined relay would raise. `mismatch` says why it is refused, if it is. |

A tick is late if its frames left over 4 ms after it was due, or never. Ticks that the gate held are counted apart.
`ticks_by_steps[n]` counts ticks that took `n` game steps, and its last entry (the 24th) is "or more".

### Activity

Pass `next_cursor` next time, or 0 if `run` has changed, which means a restart. The last 131,072 are kept in memory, and `missed` counts those that left unread.

| `kind` | This relay... | `other` |
|---|---|---|
| `took_over` | began to serve it after a takeover | led before |
| `inherited` | began to serve it after a handoff | led before |
| `nondeterminism` | as a standby, computed a state unlike the authority's | |
| `tally` | counts the match's ticks since its last tally: every 2 s, and within 100 ms of a late or gated tick (then `at_us` is when the first was due). `deep_ticks` replayed more than three earlier ticks. | |

### Drain

`POST /v1/drain` answers `202`. The relay hands off its matches,
gives up its seats, has other relays take what is on its disk, and exits. SIGTERM does the same.
With `?give_up_seats=1`, also during a drain, it does not wait for matches that have fallen silent.
In its status, `drain_waits_for` says what holds it up. `drained` is true for its last second. If `drain_waits_for` is still set then, the drain has failed.

### Another relay

Keys mean what they do in status.
`matches` has up to 25 of those that it leads, in order of id; `?after=ID` gives the next. `events` has the newest 25
of its last 8,192 events, without `born`, `whole` and `tally`. `?match=ID` gives only that match's events,
and leaves `matches` and `trunks` empty.

### Health

`GET /healthz` answers `200` while the process serves, and `503` once one of its `threads` or its control plane has been stuck for 5 s.
Restart such a relay. `GET /readyz` also answers `503` while it drains, and until it has heard the relays that are up: at least one, if the mesh has any other. Neither needs a token, and both answer `OPTIONS` alike.

## backend.md

### The life of a match

| After | What happens |
|---|---|
| **60 s** with nobody present, or the match's `empty_timeout_s` | The match ends as `expired` if nobody ever joined, and otherwise as `abandoned`. The time counts from its creation, or the last leave, kick or new ticket. Raise it if players take longer to load. |

### Creating a match once

| Answer | Meaning |
|---|---|
| `503`, or no reply | Repeat the request within its `empty_timeout_s`. An id has five homes, as a match does, and needs most of them up and caught up, on disks that write within about 2 s. A home that restarts while another is down counts again once it has copied from three others that count, or two of four. |
| `409 creation_id_reused` | The id was used with a different body. White space, the order of keys, nulls and `5.0` for `5` do not count. Or its match is of a game that the token may no longer see. |
| `410 result_expired` | The id is older than the retention, and cannot be used again. |

An id costs two more round trips to its homes, and two small rows on each, which the status counts as results. Requests that race or fail may leave a spare match, which ends as `expired` even if its game finishes.

### Orders

| `/v1/matches/ID/...` | Body, beside `order_id` | What happens |
|---|---|---|
| `reissue` | `player`, and optionally `entries` | The ticket is revoked, and the reply has a new one for the same player. This also lets a kicked player back. |

`order_id` is up to 256 bytes, and unique within the match. **Choose it once, and repeat the request until the status is below 500.**
The order is applied once. Any relay answers a repeat with the same `tick`, and a ticket with the same key, even after a failover or a reload. Only removing the mesh's old secret changes that key.
If one order must follow another, wait for the first one's answer.

| Answer | Meaning |
|---|---|
| `504 outcome_unknown`, or no reply | The match gave no answer within 3 s. The order may have been applied, or may yet be. |
| `409 match_over` | The match is ending, or its game was over before the order's tick. The order changed nothing. |
| `409 no_open_place` | No such place is open, within those limits. To try later, use a new `order_id`. |
| `404 no_such_player` | There is no such place, or it had never been filled. |

The answer waits until `tick` is confirmed, which takes up to the rewind window while a present player sends no inputs. From the `200` on, a revoked ticket can neither send nor receive, and its client closes with `TW_CLOSE_REVOKED`. Its accepted inputs keep their ticks, which are all before `tick`.
Until then that player's joins, commands and inputs from `tick` on wait, and so do other orders about its place. A late input that would be moved that far is refused.

A saved result remembers every order, so that a late repeat is still answered. It also remembers the first 1,024 refusals over open places, and as many over limits. Later ones then get `match_over`. Refusals, and orders before the last 64, are stored in rows of 256, which the status counts as results.

### Open places

The match itself chooses a place that fits the order's `team` and `player`, so fills that race never share one. It uses a kicked player's place last.
The newcomer's round trips decide which relays its ticket names. The match also moves if another of its six best sites is now clearly the best, and is in its cell.

### Limiting a match to sites

`"sites": ["frankfurt", "paris", "milan"]` in a creation keeps every seat of the match on those sites, for its whole life. If none is up and has room, the creation is refused. If they fail, the match is lost.

| Sites | The match |
|---|---|
| 4 or more | Survives the loss of a site, and replaces the seat. |
| 3 | Survives the loss of a site. Until that returns, a second relay of another site holds the seat, if there is one. |
| 2 or 1 | Has that many seats. Two survive only some failures, and one survives none. The reply says `far_flung`. A drain moves its seat to another relay of that site, or else waits for it to end. |

The limit stays with a site that is renamed. A request's names mean what they do in the mesh file of the relay that you ask.

### The feed of endings

1. Start with no cursor for the oldest ending, or with `cursor=now`.
2. Deal with the page, and then save `next_cursor`, since relays store nothing about readers. It is opaque, URL-safe and under 100 characters.
3. Ask again at once if `more` is true, and otherwise in a quarter of a second.

A page has at most `limit` endings (1,000, which is also the default), and about 24 KiB. `limit=0` only asks whether there is `more`.

- **Some matches will be new to you**, if a creation failed or its reply was lost. They have your `reference`, and nobody joined them. Of those with one `creation_id`, only the one that a repeat gets can be `finished`.

Three relays on different sites keep the feed, and the status names them in `results.feed_keepers`. While all three are down, the feed answers `503`. Matches are still saved, and it catches up afterwards.

### Retention

Results and endings are kept for ever, unless the mesh file sets `retention_days`, which count from each match's end. After that, reading the result or its recording
answers `410 result_expired`. Its id stays on disk, at about 70 bytes. The rest of its space is reused, but the file does not shrink.

Endings stay in the feed for the same period, and at least 7 days. A reader who was away for longer gets `"missed": true`. So may a limited token, or a reader who is rewound by a keeper that cannot tell whether it lacks endings.

No one relay's clock or mesh file can expire a result, because relays go by the median of the sites' clocks. A relay dates and expires nothing unless it hears most sites, and enough to outvote wrong clocks.
Meanwhile results that are due are `unavailable`, and new ones do not age. With a retention, a restarted relay's results are all `unavailable` until it hears most sites, or a relay that has run since it did.

## spectators.md

### What a spectator gets

- **Confirmed states**, up to 30 a second. Without a delay they trail the players by the 150 ms window and the path.
- **Events**, once and in order, through any failover. After about 10 s away it is told of a gap. A busy game's events come in batches, and may trail its states by a few round trips.
- **The end**: the saved result, or that the match is presumed lost.

A relay's drain waits while spectators need a part of its spool that no other relay has. If all that have that part crash, the spectators get a gap.

### Audiences

| Ticket | If all share one view | If views differ by team | If they differ by player | Events |
|---|---|---|---|---|
| Default | The view | `public_view` | `public_view` | Those for everyone |

`public_view` is an optional call in `game.h`. Where it is needed and missing, or the match has no such
team, the spectator is closed with `TW_CLOSE_NO_VIEW`. If the call crashes, the picture stops there, and the spectator gets a gap and the result when the match ends. A ticket holds for the whole match and cannot be revoked. Each relay keeps at most
four links for one ticket.

### How it works

A relay sends a spectator elsewhere if it lacks the match's version of the game, is not among the match's `sites`, or is cut off and has nothing left to show. After a few refusals the spectator tries the seats' own relays.
Its new relay is given the last 10 s of events, so it misses none by moving.

### Under load

Spectators get only what matches leave over: a thread's time until it is 75% busy, and up to 85% of `egress_mbit_s`. Beyond that their states come less often.
Below ten a second, the relay sends some of them to their next nearest relay.
If its link leaves them under 32 kB a second, it keeps as many as can get one state a second, or 16 if they can get one in two seconds: a delay that wanders makes every relay's link seem that full.

| Limit, for each thread | | At the limit |
|---|---|---|
| Combinations of match, delay and audience | 1,024 | Spectators are sent elsewhere. |
| Spools | 4,096; 64 MiB each, 256 MiB in all | Spectators skip that stretch. |
| Log that is older than the longest delay asked for so far | Until a spool has 32 MiB, or all have 128 MiB | The oldest goes, and a spectator with a longer delay waits. |
| Recent events, and log that no relay has asked for in 30 s | Until a spool has 48 MiB, or all have 192 MiB | The events are replayed. A delayed spectator whose relay was cut off for that long may get a gap. |

`/metrics` has `tidewater_spectators`, `tidewater_spectators_shed_total` and the `tidewater_spectator_*` series.

### What it costs

A spectator of Skyline Brawl costs 225 to 245 µs of CPU a second, so one thread has time for about 3,000. It takes about 3 KB of memory, and 4.7 KB a second down. Each seat's spool grows by about 7 KB a second for the first 600 s. When a spectator's relay dies, it waits 1 to 1.6 s for its next state, or up to 2.5 s on a lossy link; in a busy game, longer.

## recordings.md

### Replaying

It needs the version that was played, so keep each module that you ship. Name it with `--module FILE` and
`--options TEXT`. Otherwise it tries the mesh file's games, and then Skyline Brawl.

| It says | Meaning |
|---|---|
| `tick N is the first that differs` | The game is not deterministic, or it crashed there. Where one record sealed several ticks, it names their range. |
| `every state matches, but ...` | The game's `result` gives another outcome for the same state, or the file was edited. |
| `it needs the game ... of version ...` | The relays had another module, or other options. |
| `it is truncated`, `it is damaged` | Download it again. The message gives the byte. |
| `its format is version N` | It comes from a newer release. |

### Where recordings are kept

While a match runs, its log is sent in *pieces* to two of its five homes, which store them in `recordings.db`. Neither ticks nor the result wait for that file. Pieces that are not yet on two sites
go to a new seat: the first MiB with its snapshot, and the rest from any seat that has them, while it plays. The match counts as whole only then. When the match ends they travel with the result, and are written in the same transaction. If they are over 768 KiB, or have not got through in a second,
the authority's own disk takes them first. After two seconds the result goes regardless.

| What happens | To the recording |
|---|---|
| Failover, handoff, the loss of any one site, or any crashes once the result is stored | Nothing. |
| A relay drains | Nothing. It first copies whatever no other relay has intact and will keep, to a home or else to any relay with room. If it cannot, it exits with 1. |
| A disk is emptied, pieces are damaged, or the mesh file moves homes | Second copies are made again. If one of the match's first two homes is down, that waits for up to five minutes. A home whose disk does not answer is passed over after 10 s. `tidewater_recordings_mending` is 1 during that wait, and until the copies have arrived. After a restart or a change of homes, no relay is caught up until it has made those of its own recordings. After a change of homes it also waits for every other relay to have done so, and after another's start for that one, which must first be able to read its file. |
| A home has no budget, or its disk is full, failing or slow | Its pieces go to the next home. If fewer than three homes store recordings, other relays take their places, each on a site of its own. Failing that, pieces go to a seat's own disk, and are copied again when there is room. If no disk takes one, the recording is incomplete. |
| One home evicts it early, for a small budget or a full disk | Another home gets a copy first. If a burst of matches or a filling disk outruns that, the remaining copy is doubled within seconds. |
| The result is presumed lost, or has expired | It cannot be downloaded, and stays on disk until it is evicted. |

A download gets `410` only after every listed relay has twice given the same account of what it holds, with no salvage unfinished. In a mesh with joined relays, `recording_incomplete`
also waits for 5.5 minutes after the last piece came.

### The disk budget

Recordings are not kept for ever, so **download those that you want to keep.** Each relay limits its `recordings.db` to `recordings_mib`. Ten players at 60 Hz come to about 8 MB an hour on each of two
disks, so the default holds about 270 match-hours for each relay of the mesh. Results come first, so the file also shrinks to keep 2 GiB of the disk free, or a quarter of a small disk.
On a full disk it does so in the 16 MiB that the file `recordings.reserve` held.

Beyond the budget, whole recordings are evicted, the earliest to end first. An evicted recording answers `recording_evicted`, or `unavailable` while a relay that might have a copy is down.
A relay remembers one eviction for each KiB of its room, and a drain passes the latest 262,144 on. One that no disk remembers answers `recording_incomplete`.
A full relay copies its oldest recordings, before their turn comes, to homes that would keep them for longer.
After a start, a relay knows the age of its recordings only once most sites agree on the date. Until then their copies go only into spare room, and are dated by the calendar that the relay last knew.

A draining relay counts no copy that is among the oldest eighth of a full relay's, while another relay would keep it for longer. Nor does it count one on a budget under 256 MiB and under three quarters of its own,
unless no relay has more. It waits for a larger one that is down, but not for one that drains with it.

In a full mesh a drain costs recordings, since the relay that reaches furthest back evicts its oldest for what it is handed. The draining relay lets one go only if every other relay is full too, and would have evicted it.
If relays of its site stop with it, the recording must also be among its own oldest eighth. While a relay that stores recordings is down, it lets none go and copies only into spare room, so bring that relay back or remove it.

A relay holds pieces that no disk has taken for up to 5 minutes and 64 MiB. It serves 64 downloads at a time, and answers more with `503`.

### Corrupt files

A relay sets a corrupt file aside, as `recordings-corrupt-N.db` or `results-corrupt-N.db`, and copies every row whose checksum is sound into a new one.
A bad page costs only its own rows. A file that lacks a transaction which `recordings.commits` or `results.commits` has counted is salvaged from its log. Pages that the disk will not read hold the store up for a minute, once, and are then tried again every minute. This salvage resumes after a restart. When it is done,
an empty file whose name ends in `-salvaged` appears beside the old one.

If there is no room for both files, the old one's pages are given back to the disk as their rows are saved, which needs a file system that can punch holes, as ext4, XFS
and Btrfs can. Salvaged files are kept while room lasts: the newest of each kind, and up to eight while they take at most a tenth of the disk.

### Cost

Recording a ten-player match of Skyline Brawl adds 2 to 6% to its CPU, and 4.3 kB a second to the trunks. About 15 kB a second are written to disks.
CPU and traffic are from two runs of `scenarios/failover.toml` with no faults, with and without `matches.record`, on a virtual EPYC. A match of 45 minutes takes up to
2 s to download within Europe, and 0.14 s to verify.

## lag.md

`tidewater match explain ID` says how each player of a match fared, and whose doing any lag was. It works while the match runs, and for as long as its result is kept.
The console shows the same on the match's page, and `GET /v1/matches/ID/explanation` gives it as JSON to a `read` token.

| `verdict` | Meaning |
|---|---|
| `fine` | None of the signs below. |
| `own_path` | The fault lay between the relay and this player alone: its machine, its line or its entry relay. It had a wait of its own, a disconnect, a round trip of 120 ms, or 2% loss. If nothing counts against the mesh, so do 2% of frames skipped, 10% of inputs late, or 0.5% refused. Where 2% of ticks were thinned or most players had 2% loss, its own waits count only if they are at least half of its waiting. |

Players who share a line, as at one venue, look like a fault of the mesh. An entry relay's fault looks like its players' own, and the sentences say that it may be either. The sentences are for people, and their wording may change. Programs should read the figures.

### Each player

| In `network` | Meaning |
|---|---|
| `rtt_ms` | The mean over time, and at least 1, or 0 if none was measured. It is timed on the newest frame that each acknowledgement names, so heavy jitter reads low. |
| `loss_permille` | Of its datagrams, on direct links to the authority. In a result of 0.7 or earlier, 0 may mean that it had none. |
| `downlink_loss_permille` † | Of the datagrams to it from the relay that it talks to, as its client counted, or `null` if nothing was measured. Clients of 0.7 and earlier report only spells in which 3 of 24 are lost, so their light loss reads low. |
| `skipped_frames` † | Frames that were not sent, since its path had no room. Those that its game declined do not count. |
| `waits` †, `waited_ms` † | Spells in which it acknowledged no new frame, though one was 100 ms overdue. Its line may have failed in either direction. A silence from which it never returned is only among the `disconnects`. |
| `longest_wait` † | Its `ms`, `after_tick` and `cause`, or `null` if there was no wait. |
| `unmeasured_ticks` † | What an authority measured in its last 2 s goes with it. Round trips, loss, skipped frames and waits leave these ticks out, but a wait that is the longest so far is logged as it ends. |

| A wait's `cause` | Meaning |
|---|---|
| `own_path` | Frames were made, and at least half of the other players had them, or there were no others. |
| `change_of_authority` | It ran from the last frame of one authority to the first of the next. |

### The match

| Key | Meaning |
|---|---|
| `authority_changes` † | The last 32 of both. `pause_ms` runs from the tick after `after_tick` until the new authority took office. A failover's `why` is `crash` (its process ended), `silence` or `cut_off` (it lost its standbys). A handoff's is as in the activity feed. |

### Across all matches

| Metric | Meaning |
|---|---|
| `tidewater_inputs_total` | With `tidewater_late_inputs_total`, `tidewater_moved_inputs_total` and `tidewater_refused_inputs_total`. |
| `tidewater_match_busy_seconds_total` | Match threads' time, by `game` and `version`. Divide its rate by that of `tidewater_match_led_seconds_total`, both summed over the mesh, for a build's cores per match. Sending and receiving are left out. |

## operations.md

A mesh is a set of `tidewater relay` processes that share one mesh file. It needs no database or other service. Each relay belongs to a *site*, a place
that could fail as a whole, such as a data centre. For production, run at least four relays on at least three sites.

### Installing

With gcc, `scripts/build` compiles a tick's code twice, the second time by a profile of the first. A plain `cmake --build` makes a slower relay.

The package `tidewater` has the programs `tidewater` and `tidewater-lab`, the game Skyline Brawl, the systemd units and the limits for socket buffers. Its alert rules
and dashboard are in `/usr/share/tidewater`. The package `libtidewater-dev` has all that you need to build a game and its client.
The copyright notices of compiled-in libraries are in `/usr/share/doc/PACKAGE/notices`.

### Deploying

`systemctl` returns once the relay serves, and fails if it cannot start. The relay runs as the user `tidewater`, which must be able to read your game modules and certificates.
It stores results in `/var/lib/tidewater/NAME`, can write nowhere else, and cannot read home folders.

### Commands

| `tidewater ...` | What it does |
|---|---|
| `mesh check [--offline]` | Reports relays that are down or have another mesh file, matches that lack a seat, failing disks, wrong clocks, exposed secrets, and too little room for a failure. |
| `match create FILE` | Creates a match from a request, where `-` is standard input. With `--creation-id ID` it retries through an outage. |
| `match show`, `end`, `result` | Makes that API call for a match's id, and prints the JSON. |
| `match fill`, `kick`, `replace`, `reissue`, `command` | Gives a match an order. If the outcome is still unknown after 30 s, it prints the `--order-id` with which to repeat it. |
| `match recording` | Downloads a recording. |
| `replay` | Plays one again, and verifies it. |
| `endings [--follow] [--cursor-file FILE]` | Prints the feed of endings, as lines of JSON. |

Commands take addresses and the token from the mesh file, which is `--mesh FILE`, or else `$TIDEWATER_MESH`, or else `mesh.toml`. They ask the first relay that answers,
unless you give `--relay NAME`. Without the file, give `--api URL`, which may include a proxy's path, and put a token in `TIDEWATER_TOKEN`. `--ca-file FILE` trusts a
private certificate authority. `--help` lists the other options.

Commands exit with 1 if they fail or find a problem, and with 2 for a bad command line. Orders, `endings`, and `--wait` for a
match keep trying through an outage of up to 30 s, which includes a proxy's 5xx answers, and pick up a rotated token from the file.

### Changing a running mesh

A relay records a change of the listed relays, or a shorter retention, in its file `layout` before it acts on it. If its disk cannot do that within 5 s, it refuses the whole file, at a start too. Other changes need no disk.

- **To rotate the secret,** make three reloads, each finished everywhere before the next. First add the new secret to every joined relay's file, and then to the mesh file as `other_secret`. Then swap the two. When the matches
  from before the swap have ended, and so has the longest delay of their spectators, remove the old secret from all the files. Only that ends a leak.
- **To renew a certificate,** replace it and its key, and reload. Open connections stay.

### Shipping a game build

If the build has a new dialect, older clients are refused from its matches. While both kinds of client are about, keep both builds listed, and have the backend
name each match's `game` by its version. `GET /v1/status` gives the dialect of each.

### Draining

Drain one site at a time, and restart each relay as soon as it has exited. In a mesh of only three relays, matches
meanwhile may not survive another failure.

| It waits for | Until |
|---|---|
| Its results, receipts and creation ids | A home that stays has verified its copies, or else a stand-in, even with another mesh file. |
| Its endings | A keeper of the feed that stays has them and has verified its log, or else another relay. |
| Delayed spectators, who need a part of a match that only it has | They have seen that part, which takes up to their delay, or nobody has watched for 5 s. |
| Matches whose tickets name no other relay that is still in the mesh file | They have ended, since a restarted player could not rejoin otherwise. It does not wait for tickets through entry relays. |

**Status 0 means that the disk may go.** During the drain, relays that stay have read back a copy of everything on it, and just before the exit they confirmed that they had lost none since.
That may be the only copy until the mesh has caught up. The reading takes time in proportion to what is stored. Meanwhile the relay stores nothing new, so in a mesh of two relays, results wait for its restart.

**Status 1 means: keep this disk.** The drain hands over what it can, and logs `drain_stuck` with what is left. It gives up after a minute with no progress, or once its own disk has been unreadable for 10 s. It also waits only 10 s for recordings that every other relay is too full to keep. In a mesh that is full of recordings, it may need every other relay to be up.
A damaged file with pages that it still cannot read also ends in status 1. `drain --wait` fails then too, and also if the relay vanishes before its drain has ended.

To stop a whole mesh, drain all its relays together, and keep their disks. Those that finish together copy nothing, and exit with 0, as does the only relay of a mesh. This is the one status 0 after which a disk is still needed. One that is left with last copies after the others have gone, or
that was started alone, cannot tell this from a partition. It exits with 1 within seconds, or after the minute if a relay is dead.

### Removing relays

A result may be on only two of its homes. So relays refuse a file, at a reload or a start, that leaves out two homes of a result, whether in
one edit or in several with no catching up in between. A relay whose disk is new, restored or damaged also refuses to lose those that have yet to refill it. One that has marks of 0.5 lets only drained relays go. The message names the relays.

- **If their disks are gone, or they never ran,** give up whatever only they held: delete the file `layout` in the folder of each relay that has refused, and reload or start it again. At a reload, the deletion overrules only that refusal.

A relay that is given a file which lists a removed relay again logs `going_back`. It saves nothing until most sites of its last file have that one too. If they cannot, give the returning relay a new `id`.

A relay cannot refuse the file if it starts with an empty folder, or has yet to find its disk's damage. It then waits for the removed relays,
so the mesh never catches up, and unknown ids are `unavailable`. `mesh check` names that relay. Either put the removed ones back, or give them up: stop the waiting relay, delete its `layout`, and start it.

### Upgrading from an earlier release

**These relays and those of 0.7.0 or earlier refuse each other,** so running matches must end on the old relays. The log (`version_mismatch`), `tidewater status` and `tidewater mesh check` name
each refused relay and both versions. Clients need no change.

### Older clients and results

- **A client of 0.4 or earlier** that watches, or plays through entry relays, knows only the addresses in its ticket, and needs a new ticket once all have changed. The last of
  such a player's entry relays cannot finish a drain until the match ends, unless another is back at its old address. These clients also close as `UNREACHABLE`, and not `SAVED`, unless the authority sees them receive the match's whole end.
- **A result of 0.4 or earlier** gives players no verdicts, and remembers only 64 orders. If its match had more, players are not told the outcome, and `409 match_over` has `error.maybe_applied` true.
- **A result of 0.5 or earlier** has `null` for its times. A retention counts from its save, or else the upgrade, and reads then need all its homes until they agree on that date.
  That takes minutes for a million results. Until `tidewater_results_dates_fixed` is 1 everywhere, a result that 0.5 wrongly emptied on one disk has a copy fewer. So a drain waits if it has the last, and relays with such marks refuse to let a dead relay go.

### Fewer than three sites

A mesh of two sites needs both for everything but reading saved results. While one
is away, matches may stand still, none is created, and reading the result of one that has just finished answers `409` or `503`.

- If the site was only unreachable, everything goes on where it stopped.
- If its relay was killed, matches go on, at the latest once it is back. Those that it led are lost if its machine died. A result that had reached one disk is saved then.

### Watching

A relay logs one line for each event to standard error: the time, the level, the relay, the event, and `key=value`
fields. No line holds a secret, a token or a ticket. If nothing reads the log, lines are dropped.

For an audit trail, a relay that is given an order, an end or a drain logs `order_given` with the token's name, or `-` for the main token. It logs `order_forbidden` if the token is limited to other games.

Have Prometheus scrape every listed relay's `/metrics` with a `read` token, as one job for each mesh. The series cover the relay, its threads and the sites, never single
matches or players. `deploy/dashboard.json` is a Grafana dashboard for them.
To judge a new game build, divide `tidewater_game_faults_total` and `tidewater_matches_diverged_total` by `tidewater_matches_ended_total`. All three have the labels `game` and `version`.
Others give players' round trips, late inputs and waits, and each build's cost.

### Alerts

| Alert | What it means, and what to do |
|---|---|
| `TidewaterMeshSilent` | No relay of a job answers, though one did within a day. The mesh is down, or Prometheus has lost its targets. |
| `TidewaterJoinedRelayLost` | A joined relay was killed or cut off, or its drain failed. `peer_down` in the logs names it. Give relays time to drain. |
| `TidewaterJoinedRelayComplains`, `TidewaterJoinedRelayStruggles` | A joined relay would raise the alert below that the label `of` names. Any relay's status has each one's `complaints`. Overflows, AF_XDP and a joined relay's own certificate show only if you scrape it. |
| `TidewaterTicksLate` | Frames leave late. If the relay's threads are busy, add threads or a relay. If not, drain it and find what else is using their cores. |
| `TidewaterSiteFull` | The site's players are being sent to farther ones. Add a relay there. |
| `TidewaterMatchesRefused` | `tidewater status` shows whether sites are full or down. Add relays, or slow the matchmaker. |
| `TidewaterMemoryFilling` | Give the relay more memory, or add one at its site. If its limit has fallen, see what else has grown on that machine. |
| `TidewaterDiskFilling` | At the last day's rate, results will fill the disk within a week. Enlarge it, or set a retention. |
| `TidewaterCalendarWrong` | The machine's wall clock is over a minute off. Set it. Meanwhile the other sites' clocks date results. |
| `TidewaterGameFaults` | The game crashed or hung. The match's result has the cause and that tick's inputs. |
| `TidewaterDatagramsOverflow` | The kernel is dropping datagrams. If the log has `small_socket_buffers`, raise the limit. Otherwise treat it as late ticks. |

## configuration.md

One TOML file describes the whole mesh, and every relay gets the same copy. It holds secrets, so let only its owner and the relay read it (mode 0600, or
0640 with the group `tidewater`), unless you keep those in
files of their own.

`mesh new` gives its relays the ports 7000, 7010, 7020 and so on (or from `--port`): UDP for play, and TCP for the API.

An unknown key, a wrong type, a repeated id or name, overlapping ports and a weak secret are errors that name
their line. Relative paths start from the file's folder. An address is `192.0.2.1:7000`, `[2001:db8::1]:7000` or a
DNS name with a port. The names of sites, relays and tokens have 1 to 48 ASCII letters, digits, `-`, `_` or `.`, and do not start with `.`.

### The mesh

| Key | Default | Meaning |
|---|---|---|
| `seats` | 3 | Replicas of a match, 3 or 5, each on its own site while enough are in reach. Five need five sites: with four, a match has three. A mesh of one or two sites uses them all. |
| `expired_through` | none | Results dated up to this past time, in seconds since 1970, have expired. Relays ask for it when the retention grows. Copy it whole: the digits after the underscore are a check. |

### Tokens

`games = ["lantern"]` limits a `read` or `matchmake` token to those games. It creates only their matches, and the feed and status leave the others out.
Another game's match is `404 no_such_match`, unless no disk names its game: it expired under 0.6.0 or earlier, or was lost before any token was limited. Activity, metrics and `/v1/relays` are `403`. Each of its orders takes one more look-up, to learn the match's game.

An ending that 0.5 logged names no game, nor does the loss of a match from before any token was limited. A limited token is not shown those, and that page of the feed says `"missed": true`.
So read the feed to its end before you limit a token, and start a new token at `cursor=now`.

### Secrets in files

Each names a regular file that holds only the value. Surrounding white space and a UTF-8 byte order mark are ignored.
The files are read again at each reload. The relay's log and `tidewater mesh check`
name any world-readable secret, and a world-writable mesh file.

### `[[games]]`

| Key | Default | Meaning |
|---|---|---|
| `path` | required | The game's shared library. |
| `options` | `""` | Text for its `tw_game_entry`. The library's content and this text together name a version. |

### `[[sites]]`

| Key | Default | Meaning |
|---|---|---|
| `id` | its `name` | What running matches know it by. It also decides which results the site stores. Write it out to rename the site. A new site that takes a name which another has had needs an `id` of its own, or it counts as that site. |

### `[[relays]]`

| Key | Default | Meaning |
|---|---|---|
| `entry` | `false` | It is only a way in for players, and holds no seats or results. |
| `trunk_address` | `address` | Where other relays reach it. They always send here, whatever a datagram's source. |
| `trunk_bind` | none | A separate address where it listens for other relays. `bind` is then only for players. |
| `tls_certificate`, `tls_key` | none | PEM files: the chain and its key. With them the API is HTTPS only, TLS 1.2 or later. |
| `api_plain_http` | `false` | Lets `api` be other than loopback without TLS, behind a proxy or on a private network. |
| `data` | `data/NAME` | The folder for results and recordings, created if missing. A running relay keeps the one that it opened. The package links `/etc/tidewater/data` to `/var/lib/tidewater`. |
| `recordings_mib` | 4096 | Its budget for recordings. With 0 it stores none, and other homes take its share. |
| `egress_mbit_s` | 0 (none) | The most that it sends to players. For a limit that it cannot find by itself, such as a bill. |

### DNS names

`address`, `trunk_address` and `api` may be a name with a port, such as `frankfurt-1.example.net:7000`. Use names where
a relay's IP address may change, as in containers. A name must stand for one relay, never a balancer.
A relay with a name and no `bind` listens on `[::]`, and so does an `api` with a name. `localhost` means 127.0.0.1.

Each relay looks the names up again every 5 s, or less often if there are over a hundred, and at each reload. It prefers an IPv4 address, so a relay
bound to one IPv6 address needs names without IPv4 records.

| When a name | A relay |
|---|---|
| Gets another address | Sends there from then on, and logs `name_resolved`. |
| Stops resolving, or lacks an IPv4 address that a `bind` needs | Keeps the last address, if any, and logs `name_unresolved`. Its status lists the name in `unresolved_names`, and `tidewater mesh check` reports it. |
| Has not resolved yet | Starts all the same, after at most 2 s. It cannot reach that peer, and players cannot reach it by this relay's tickets, until the name resolves. |

### Signals and reloading

| Signal | Effect |
|---|---|
| SIGHUP | Reads the file again. An error is logged, and the old file stays. In the first 10 ms or so, while the system loads the program, it ends the relay, unless that was started with it ignored, as by `nohup`. |
| SIGTERM, SIGINT | Drains, then exits with status 0, or 1 if it could not hand everything over. A SIGINT during any drain stops it at once, with status 1. A start or a reload that waits for a disk is abandoned after a second. |

`tidewater relay` exits with status 1 if it cannot start.

## joining.md

| Option | Meaning |
|---|---|
| `--secret-file` | A file with the mesh's secret, or during a rotation both. The relay watches it. |
| `--name` | By default, the site's name and eight random digits. If two relays have one name, the older joined one gets such digits added. Age goes by their machines' clocks. |
| `--api` | By default it has none, and `status` and `drain` reach it through a listed relay. It listens once the relay has fetched the games. |
| `--address`, `--trunk-address`, `--bind`, `--trunk-bind`, `--threads`, `--cpus`, `--entry`, `--api-plain-http`, `--tls-certificate`, `--tls-key`, `--egress-mbit-s`, `--datagrams-s`, `--io`, `--interface` | As in `[[relays]]`. Its own DNS names are resolved once. |

A mesh takes 4,096 joined relays, if its file lists under about 900. Among 998 idle relays on 12 virtual machines, a joined one's control thread takes 1.5% of a core (`lab/many_relays`).

### Settings and secrets

A joined relay takes its settings, games and the hashes of the tokens from a near listed relay, within a second of that one's reload. It fetches the game modules too, but you must install any libraries and assets that they need.

All of that is signed with the mesh file's `signing_key`, which joined relays never get. Without `--public-key`, a relay trusts the key in the first answer to its `--join`.
So give the option if somebody who has the secret could also see that relay's traffic as it starts. Running relays follow a new key that comes by a reload. If it comes only by restarts, they drain and exit with 1.

No secret is ever sent. Before a rotation, add the new one to every joined relay's `--secret-file` as a second line, and after it take the old one out. Meanwhile a relay needs both to join.
A running one that lacks the new secret logs `new_secret_missing`, shows in `mesh check`, and after two minutes drains and exits with 1. Listed relays refuse the swap until each joined one has shown that it has the secret, or is forgotten, for up to five minutes from the first step.
A relay that misses a whole rotation exits with 1 within five minutes, unless it has a result to save, or has the new secret and was cut off for under a minute.

### Leaving and failing

| Event | What happens |
|---|---|
| It restarts. | It gets a new random id, of which clients see 16 bits. |
| Most of a match's seats vanish. | The feed reports the loss. But a forgotten relay could still be playing the match, so look-ups say `unavailable`, and players close as `UNREACHABLE`. They are told `presumed_lost` only once the mesh has had no joined relay for 25 hours. A seat that is left waits for them, and holds up its relay's drain. |
| Every relay that a match began on has gone. | A restarted player comes back by one of the two listed relays in its ticket. Those are never private. For a player behind entry relays they are entry relays. If none is listed, it needs a reissued ticket. |
| A removed relay runs again with its old file, or wakes from a hang. | Once that one hears of a file without it, which all of its relays share, or as many as still list it, it logs `not_listed` and is not ready. It admits nobody, saves no result, and sends its joined relays to the others. |

## console.md

### The console

| Page | Shows |
|---|---|
| Mesh | A map, and each site's and relay's load, room, round trip and joined threads, trouble first. |
| Relay | Late ticks, rewinds, traffic, disk space, trunks, matches, recent failovers, and what its drain waits for |
| Match | Seats, failovers, each player's figures, who lagged and why, and at last the result |

The Find box takes a match id, or part of a relay's or a site's name. A site is on the map if the mesh file gives it a
`latitude` and `longitude`.

- A match's page lists the failovers that its present seats remember.
- A player's round trip and loss are means for the match so far.

### Playing

`scripts/demo --play` starts five relays, and prints the addresses of the console and of a match of Skyline Brawl against nine bots.
`--port N` fixes the match's port, for an SSH tunnel. Ctrl-C stops it all.

| Control | Does |
|---|---|
| Left click; right click or E; space | Blaster; rail; dash |

*Last gap* is the latest long wait between two frames, *Longest gap* the worst so far, and *Corrections* counts frames that changed a tick already shown. The page holds no
netcode: a bridge on 127.0.0.1 runs the client library for it.

## containers.md

A relay is one program with one mesh file and one data folder, in a container too. Read operations first.

**No pod or container has been run**, under Docker, Kubernetes or any cloud. The Helm chart has been accepted by a real API server, and its commands form a mesh when run as plain processes. A relay has been tested as process 1, with
changing DNS names and with few CPUs, but only in Linux namespaces on one machine.

### What a relay needs

| Need | Why |
|---|---|
| A lasting name and data volume | Its `name` and `id` are its identity, and its folder holds saved results. An empty disk is refilled from other sites, but losing every site's at once loses results. |
| `threads + 1` whole CPUs | A CPU quota stops every thread once it is spent, for longer than a tick. Prefer exclusive CPUs. Its room counts only the cores that its affinity and cgroup v2 quota allow. |
| Child processes | Games run in them: about 20 for each thread and version, or one for each seat of some games. Set any limit on process ids well above that. |
| A site that fails as a whole | Make each availability zone or region a site, and keep its relays there. |

### Kubernetes

The Helm chart in `deploy/helm` gives each site one listed relay, joined relays, and an autoscaler for those. Each relay takes a whole node, and has no real-time threads.
Its `values.yaml` explains the settings, of which `image` and `sites` are required. Begin with four sites, so that a match still has three relays while one restarts.
To rename a site, change its `name` and set `siteId` to its first one.

Add a `signing-key` to the Secret, and name it as `signing_key_file` in `meshFile`. Joined pods get neither it nor the token.
To rotate the secret, first give them a copy of it under a key of their own, `joined.secretKey`. For as long as the rotation lasts, that key holds both secrets, a line each.

A listed relay does not watch its files. Once a changed ConfigMap or Secret has reached the listed relays' pods, reload each with
`kubectl exec POD -- sh -c 'kill -HUP 1'`. A new image reaches those only as you delete them, so do that one site at a time.

### Stopping within a grace period

SIGTERM starts a drain, so no `preStop` hook is needed. Docker's default of 10 s is too short: use `--stop-timeout -1`, which waits without limit.

If it runs out, the kill is an ordinary failure, which a majority of seats survives. The relay's watcher dies with the container, so expect the pause of a silent death.

## network.md

By default a relay uses ordinary UDP sockets. For a light game, the kernel's network stack is then most of the cost. A relay can bypass
it with AF_XDP, or half of it with raw sends, and hold more matches with the same promises. `io = "auto"` takes the best that its capabilities allow.

| | Sockets (default) | AF_XDP |
|---|---|---|
| Needs | Nothing | Linux 5.18, `CAP_NET_RAW`, `CAP_NET_ADMIN`, `CAP_BPF`, `CAP_IPC_LOCK` and, on kernels such as 6.1 and 6.12, `CAP_PERFMON` |

`bind = "[::]:7000"` serves IPv4 and IPv6 on every address. Replies leave from the address that players wrote to,
so floating addresses may come and go. On sockets, binding one address saves about 5% of the kernel's work.

### AF_XDP

| When | The thread | Log |
|---|---|---|
| A peer answers only the socket, none answers though they are up, or four players in five hear nothing | Is back on sockets in one to three seconds, with less room. The next proof takes eight times as long, up to two hours. | `xdp_failed` |

| Mode | Meaning |
|---|---|
| `raw-sends` | It cannot have AF_XDP, and uses raw sends. |
| `sockets` | The faster way failed or is unproved, and the status says why. The metric `tidewater_xdp_refused` is 1. |

- datagrams that come by another interface, in fragments, with IP options or a VLAN tag, or to an address after the first eight;
- in `xdp-generic`, datagrams that the kernel has coalesced (GRO), or whose checksums are unfinished;
- what takes a multipath or encapsulating route, or an IPv6 gateway for IPv4;
- trunks whose route names no source, if the interface has several addresses;
- what a thread sends, if the card has no queue for it.

In `xdp-copy` mode, on Linux 6.3 or later, a busy thread sends small frames by *exchange*: each waits up to 3.2 ms for the buffer of an
arriving datagram. If late wake-ups make such frames late more often than once in five seconds, none waits through a sleep for a while. Only `ethtool -S` counts those that the driver then drops.

The metric `tidewater_unsteered_datagrams_total` counts the datagrams that took the socket after all. In any mode, the relay logs `datagrams_dropped` if the kernel refuses to send some, or drops some that a thread did not read in time.

### Raw sends

With `io = "auto"`, a relay that cannot have AF_XDP but has `CAP_NET_RAW` writes the headers of players' datagrams itself, and sends them by a packet socket.
That halves the cost of sending. It receives by ordinary sockets, and trunks use those both ways. The proof, the fall back and their log lines are those of AF_XDP.

Root has that capability in a default Docker container. The systemd unit and the Helm chart drop it. If it is all that the relay has, `mesh check` finds no problem in that.

| On the way to players | With raw sends |
|---|---|
| The interface's traffic control (`tc`) | Applies |
| Connection tracking in the relay's namespace, as for NAT or a stateful firewall | The relay goes back to sockets within about two seconds, and its status says why. This includes most hosts' own namespaces under Docker or Kubernetes, and containers on Docker's user-defined networks. |
| Other `output` and `postrouting` rules in that namespace, and IPsec | Do not see players' datagrams. The proof misses a few players who depend on them, as on a stateless rewrite of a port, so use sockets there. |

Routes that AF_XDP leaves to the socket are left to it here too. Raw sends have run only on veth pairs.

### Threads

| Name | Work |
|---|---|
| `tw-shard-N` | Matches, on UDP port `N` above the relay's address. It wakes about every 2 ms. |
| `tw-disk`, `tw-shelf`, `tw-layout` | Writing results, recordings and the file `layout` |
| `tw-leaks` | Watching the memory of games that keep some between calls |
| `tw-api` | HTTP, on one thread, or up to eight with TLS |
| `tw-memory` | Faults in up to 128 MiB ahead of a shard's need, so that no tick waits for a page |
| `tw-routes` | Follows the kernel's routes for AF_XDP and raw sends |

Shards run in real time (`SCHED_FIFO`) if the relay has `CAP_SYS_NICE` or an `RLIMIT_RTPRIO` of 2, as the systemd unit does. Otherwise any other thread can take
their core for 4 ms. A real-time shard leaves a sixteenth of its time to others.
A shard that is short of time serves its healthy matches first. Those that are resuming, rewind a lot or lack a seat come next, and then players' questions, takeovers and replays.

Where the kernel receives packets in ordinary threads (threaded NAPI or `ksoftirqd`), a real-time shard would hold those up. So shards take real time only while those threads are nearly idle. Otherwise they run at nice -3, take fewer matches, and more frames are late.
To prevent that, raise the `napi/` threads with `chrt -f 50`. A container hides those threads, so share the host's PID namespace, or raise the shards above priority 2, where they stay.

## entries.md

An entry relay keeps inputs that are early for their tick, for up to 17 ms, and sends a match's together. It measures the trunk four times a second, and waits less
where that jitters. Nothing waits while one of the match's players there is steadily over 100 ms late. An input's reported lead leaves the wait out.

### Using them

So that the player survives the loss of a site, Tidewater extends a list until it has live relays at two sites that are not draining. If the one site that you name has more entry threads than its nearest neighbour, the second site
varies among its neighbours within 60 ms, to spread that load. The client uses the quickest entry relay, and moves
when frames stop. A list may also name a relay that holds seats, which is used while it leads. The player then learns the seats' addresses.

### Replacing them

A draining entry relay offers its players the nearest other one. It exits when each has left or has a link to one that is not draining, which takes about five seconds.

If one of a player's entry relays dies or changes its address, the client replaces it within about 15 s, from those that its other one offers.
A spectator's ticket has one or two relays on every site, and its client hears of others as it watches. Older clients do none of this.

### Keeping the mesh private

A relay with a `trunk_address` and no `address` is *private*, and no ticket names it. Once a mesh has one, `"nearest"` is the default and `"none"` is refused. Players who joined directly play on if their match moves to private relays, because their clients are then given entry relays.
Their tickets still name only the public relays, so once those are gone, a restarted client needs a reissued ticket.

### Limits

- Admission goes by what entry relays have measured, so it misses players still loading. It also misses those who are connected directly for the moment.
- An entry relay's busy share leaves out most of the time by which its threads wake late, since that does not grow with its load.
- After a series of severe faults, play through entry relays is sometimes slow to recover.

### What they cost

`scenarios/entries.toml` has 300 matches on five sites, and kills
a relay and then a site. Each column gives two runs, on sockets and 12 cores of a busy virtual EPYC. No promise broke, but only the second direct run held the service level: in the others the lab fell behind, and 99.8% of frames were on time.

| | Direct | Through entry relays |
|---|---|---|
| The same, at the 99th percentile | 40, 36 ms | 52, 48 ms |
| A match's datagrams a second between players and seats | 1,240 | 0 |
| Its datagrams a second on trunks | 73, 74 | 207, 210 |

Performance gives the trunks' bytes.

## failover.md

A match is held by three relays on three sites, or by five if you set `seats = 5`. Each of these replicas is called a *seat*. One seat, the *authority*,
runs the match. The others are *standbys*, which receive its log of inputs. When the authority fails, the standbys elect one of
themselves to carry on. No acknowledged input is lost, the game needs no code for this, and there is nothing to tune.

### What a player sees

The client is already connected to every seat, and sends its inputs to the standbys too as soon as frames are overdue, in a form that even a restarted relay can read. The new authority
simulates up to 52 ticks of the pause at once, and applies those inputs at their own ticks. If the pause was longer, the match's clock *slips*:
it falls behind real time by the rest.

### Support and the lease

Two authorities must never publish at once. So an authority sends frames only while it holds a *lease*, which means that a majority of the
seats, itself included, have promised not to vote for anybody else yet. Such a promise is called *support*.

Threads that share matches exchange a heartbeat, or *pulse*, about sixty times a second. Each pulse renews the sender's support for one round trip
plus a margin. The authority counts that time a little short, so it falls silent before its standbys may vote. Support is renewed only while pulses
pass both ways, so a relay that can send but not receive counts as dead.

The margin is 60 ms on steady machines. After a thread or the network has stalled, it grows, up to 600 ms less three round trips. A noisy host
therefore gets slower failovers, not false ones. Nor does a stall of every machine at once cause one. Threads that are starved of CPU allow each other up to 1.2 s more, since a new authority would be no quicker.

A crash needs no such wait. The kernel wakes the watcher only when its relay dies, so a paused relay is never announced as dead. The notice
comes from an ephemeral UDP port. If it is lost, the lease runs out as usual. A watcher that is killed is replaced, at most once a second, and the relay logs `watcher_restarts`.

### Succession

1. A standby that stops hearing the authority tells the others of its doubt. Like a pre-vote in Raft, this binds nobody, so a standby that is
   cut off alone disturbs nothing.
2. When a majority doubts and their support has run out, they enter the next epoch and vote for the first heir. They pass over a seat
   that is shutting down, lags behind, or has a bad connection, a wrong state or fewer players connected.
3. Each vote carries the match's clock and the end of the voter's log, so the winner has every committed record.
4. The winner publishes once a majority holds a record of its own. From then on, seats and clients ignore older epochs.

If an election fails, the next seat has its turn. Seats keep nothing on disk, so a restarted relay has none, and can never vote twice.

### Handoffs

In a handoff the authority promises never to publish again, so the standbys vote at once. It hands a match off when its relay
drains before stopping, when the match should move, or when its own thread or connection
is too poor to serve the players. It first waits up to 400 ms for them to connect to the heir. If it cannot serve them, it waits only for an heir that has just restarted, for up to a second.

| It stays if | Unless |
|---|---|
| The heir is ailing, or its link is full | |
| The heir has no room | The heir only lacks cores, and its own line is *broken*: it was steady within the last ten seconds, and now loses on every trunk, with no long queue |
| 3% of the heir's probes were late or lost in the last ten seconds, as on a busy machine | Its own line is broken; or nothing has committed for 600 ms, or 250 with heavy loss; or its line was steady until now, and a player has waited 600 ms; or its own relay is ailing or far behind |
| Its players have no way in but through its own machine | That machine's clock is wrong |

A poor line is left once a player has waited 250 to 400 ms, the sooner the farther the heir. One that queues for 250 ms, or loses over a fifth, is left at once.

A match remembers why it has moved. If the same trouble shows at the heir, the relay was not the cause, so it does not move for that again until it has been free of it for 3 s.
It also keeps away from the relay that it left for 7 s. Both times double with each such move. A verdict on the machine overrides that, and so does a poor line that the relays' own probes find at the authority and not at the heir.

### Replacing a seat

The recruit comes from a site that the match does not use yet. If none is in reach, a second relay at the site with the fewest seats fills in
until one is. Meanwhile the match survives the loss of any one relay, but not of that site, even if the seat that it replaced was only cut off.

A seat that answers is given up, in a move or a drain, only once the seats that stay have acknowledged a record written after that was decided.

If no relay is in reach at all, a silent seat keeps its vote, since it may come back. A seat that drains gives its vote up. Five seats then become three, and three become
two, until there are relays enough again.

A match is *whole* while every seat answers, is on an allowed site of its own, and holds the log up to the last half second or so. Its standbys must also have heard each other directly in the last 5 s. With three seats
or more, a whole match survives the loss of any one site. The API reports this as `whole`, and the alert `TidewaterSeatsLacking` watches it.

If several of a match's relays drain at once, they take turns. Each leaves behind a majority, on two sites so that the result can be saved. With `seats = 5` it leaves three seats.

### Dead and lossy trunks

A *trunk* is the encrypted channel between two relays. If one fails while both relays live, they look for a third relay that reaches them both,
which takes a few hundred milliseconds. That relay, the *courier*, forwards their traffic until the trunk works again. They ask near relays first, and the whole mesh once a match has stood still for 5 s.

A standby behind a courier still votes, stores the log and forwards its players' datagrams. But the match is not whole, so the seat is replaced if an unused
site can take it.

### When a majority is gone

A match stands still while no majority of its seats can reach each other. If they meet again, it goes on where it stopped. Its clock never runs more than
52 ticks past the last committed record, so no input's window ends while it stands. A relay's own pause times no player out.

Silence alone never makes a seat give up, since it may be needed when a partition heals. After 5 s it begins a *roll call*, which asks other relays
what they hold of the match. The seat is no longer needed once every relay that can hold a seat has answered, and none of their seats could be elected with its help.
It is then dropped after 17 s of silence if its relay is draining, or else after five minutes. It is also dropped if the match has been saved, or plays on without it, or once the homes have forgotten it, a day after they last heard of it.

A mesh that has had joined relays cannot give that proof, since one that is cut off may be unknown to all the rest. There the last seat of a lost match stays for that day, and holds up its relay's drain. A creation that failed leaves no such seat.
If you know that the match's other relays are dead, run `tidewater drain --relay NAME --give-up-seats`. The drain then drops each seat whose match has been silent for 17 s, and goes on as usual.

### With only two relays

The survivor has the only copy until it has seated another relay.

A mesh of fewer than three sites, or a match that is limited to so few, has one seat at each site, and so always has this risk.
A match of one seat has two while it moves within its site. It outlives the crash of either relay then, and the silent death of the one that is not its authority.

## congestion.md

### When a core is full

| When the thread is | It | Players notice |
|---|---|---|
| Short of time in a beat | Skips the frames that would be late, of each match in turn | A missing frame |
| 93% busy with a fifth of its frames late, for half a second | *Thins* frames, down to one in three, the costliest matches first, for as long as it would otherwise be 98% busy. Every tick is still simulated | Fewer frames |

A flood of junk datagrams counts as load when matches are placed or moved, but thins no frames while matches need under half the thread.

### Standbys that stop replaying

A standby is normally *hot*: it replays every confirmed tick. On a thread that stays busy for 0.4 s it turns *warm*: it fetches
compressed checkpoints from the authority, and replays the rest only if it must take over. Both kinds hold the whole log.
The time spent on replay is thus a reserve, which a relay can free when a neighbour dies.

| | Hot | Warm |
|---|---|---|
| Its state lags | Up to 16 records | About 0.5 s if it is next in line, and otherwise 2 s |
| It costs | A step for each tick | Trunk bytes for what changed |
| It notices a diverging game | Within those records | When it next replays, as it does at the end. The result may say `"checked": false`. |
| The counter that rises | `standby_steps` | `checkpoints_sent`, at the authority |

A standby stays hot if its game has diverged, or is cheaper to step than to copy, like Skyline Brawl. Each thread times both.

### When a link is full

A relay's *link* is its own connection to the network. When that is full, sending things twice only adds to the loss. So the relay gives up traffic in this order.

| Traffic | When the link is full |
|---|---|
| Repeats, and inputs on second paths | Stopped. |
| Snapshots, checkpoints and spectators | Given what is left, though each always gets a little. A busy thread sends snapshots faster only by degrees, so that they do not overflow the link. |
| Frames | Thinned evenly, down to 10 a second, and clients batch their inputs. Below that players take turns, and their probes go unanswered. |
| The backend's commands | Logged 2 KiB at a time for each match. |
| Records that a seat missed | Sent a datagram at a time, in at most 15% of the link. |

A trunk with a queue of 96 ms or more gathers messages for an eighth of that delay, up to 32 ms, so it sends fewer datagrams.

The relay also takes no more matches, and after half a second moves some away. Once its queue passes 250 ms, all but pinned matches leave for standbys whose links are not full. For one player's full line, see Client.

### How a relay finds its link's limit

When all its paths show a queue or a loss at once, a relay takes what gets through as its limit, and raises it once the queue goes. It thins frames at once, but refuses
matches only for a limit that it has met twice. Jitter that shuffles datagrams is not taken for a queue.

It gives way only while that helps. A queue of under 75 ms that keeps coming back though it sends 30% less, such as a file transfer's, is put down to somebody else.

### An allowance of datagrams

Otherwise the relay probes for it with empty datagrams as its load grows. It believes an allowance that it has met twice, retests it at least every minute, and forgets it after passing it twice.
These probes reach only 10,000 a second beyond a thread's traffic, and cost some frames where the cloud drops the excess.

Admission books two datagrams a tick for each player, with room for the loss of a site. Traffic between relays gets what is left, and to fit it gathers messages for up to 8 ms at each end.

### What you will see

`GET /v1/status` has these figures too, under `link`. Rates include IP and UDP headers.

| Metric | Meaning |
|---|---|
| `tidewater_link_use_ratio` | The first over the second. Above 1, frames are thinned |
| `tidewater_link_use_datagrams_per_second`, `tidewater_link_limit_datagrams_per_second` | What it needs, and its allowance or 0 |

### Limits

- With every link at a third of its traffic, players of Skyline Brawl get 2 to 6 frames a second, and wait up to 1.9 s for one (four relays, 16 matches, `tc tbf`).
  Where the inputs and the log alone do not fit, as in a few small matches at half, play stalls until the links return.
- A burst admitted before a relay knows its link may get fewer frames, until some matches move or end.

## mesh.md

A mesh has no coordinator. Each relay has a *control plane*, a thread that watches the other relays, decides where new matches run, and stores results.
A running match never waits for it. Architecture introduces the words used here.

### Creating a match

Outside its players' region a match costs more, so other regions take it only until they are about two thirds full. They keep the rest for their own players.
A thread takes such matches from the entry relays of three sites, or of more if no other thread will and it is under a third full.

The answer is `unavailable` if for 3 s the relay reaches no second site, or no two homes with room on their disks. A new mesh also says that while relays at
two sites, over 5% of all, have never been heard, since they might be an older mesh that has yet to reload its file.

### Admission

Each relay measures what each game costs, and *books* every match at its cost with all players present. It also keeps a *reserve*, for the matches
that it would inherit in the worst failure of a neighbouring site. A refusal says what is short. One a second is logged,
and `tidewater_no_room_total` counts them by `short_of`.

- A match with a `pin` is taken however busy cores and links are. Memory and processes are never overbooked, since that would end other matches: while its site lacks those, another site leads it.
- A relay with less memory than its neighbours does not hold them back. While a site is lost, the matches for which it has no room may lack a seat.
- It cannot foresee a host slowing down, or matches growing much more costly. After a slow spell it may refuse matches for some seconds more.
- A thread that is pinned with `cpus` may count other programs' kernel time as its own load. An unpinned one overlooks some of its own.

### Cells

Each busy peer costs a thread 120 to 480 datagrams a second, by their round trip more than by the matches that they share. To keep peers few, relays divide the sites into *regions*, of up to
eight sites within 60 ms of each other, and each region's threads into small groups called *cells*. All relays work out the same cells, and there is nothing to set.

A match keeps its standbys and handoffs inside one cell, however slow its members are, so a fault moves no match of another cell. If a region has too few sites,
its cells borrow threads from the nearest others. A match takes a seat outside its cell only while too few members are up and have memory, or if its `pin` or
`sites` require that. Adding or removing a relay changes the cells of about two others, and a restart at the same address changes none.

A thread has at most 8 partners, or 12 with five seats or beside a site with 3.5 times its neighbours' threads. Standbys are spread evenly within a cell, but no load moves a thread to another, so the busiest may hold about 1.6 times the region's fair share.
Entry relays, `sites`, a partition or the loss of most of a cell can take it past these bounds. Scale has the measurements.

### Moving a running match

- it is away from its `pin`, or from the site that serves its players best, if that is in its cell and would save its worst player 5 ms. While that site is out or full, the match stays where it is;
- its relay's core or link is full; or

Matches move a few at a time, and only to relays with room. A relay that keeps giving matches up waits ever longer before it takes any back, up to ten minutes.
A pinned match stays at its site while that is up.

### Slow machines

A relay that is up, but much worse off than its neighbours, declares itself *ailing*. That takes 3 s for a grave symptom, and longer for a mild one. Any symptom is enough if most of its matches have just fled its line.

| Cause | What it measures | Borne for good |
|---|---|---|
| `line` | Its probes that are lost, or held up by 25 ms, whomever it probes | 15% more than twice its neighbours' share, now or over ten seconds |
| `stalls` | The tenths of a second in which its machine stops a thread for 20 ms | 4% more than twice its neighbours' share |

Distance, load and a neighbour's own pauses are no symptoms. Each site counts as one neighbour, however many relays it has. At most a third of a neighbourhood is ailing at once, so a mesh needs three relays for any to be.

- **Matches** leave it within 3 s, for standbys that have room. A pinned one goes only to another relay of its site. One stays if its players can reach no other machine, or once the symptoms have been gone for 9 s.
- **Standbys** are replaced by relays that have room. Each stays until its replacement is in. A match that can get no other seat still takes one there.
- **New matches** start elsewhere, unless their `pin` or `sites` leave no other relay.
- **Players** leave an ailing entry relay within about 5 s, if they have another. Clients of 0.7 and earlier leave at their next missing frames.

It is tried again after a minute, if its symptoms have gone. Each relapse doubles that, up to 16 minutes. The first time, it does not wait if most of its neighbours are full or near their limits.

### Watching

Relays probe each other's distance and load: eight neighbours often, and the rest in turn. A relay counts as down after two round trips and 250 ms of
silence. That only guides placement, since failover has a quicker test of its own.

Relays refuse a peer of an incompatible release, and a second process that uses a running relay's name.
`tidewater mesh check` reports both.

### Homes

With fewer than five sites, a match has one home at each, or up to five in a mesh of one site. Adding or removing a relay or a site moves only
the results that it gains or loses.

### Results

When a match ends, its authority sends the result to all the homes. If many end at once, results begin at a tenth of the link, and speed up while that shows no queue.
The result is *saved* once two of them have synced it to disk. Until then the seats keep it,
so a slow disk or a dead home costs only time. After about 6 s the seats also write it to their own relays' disks, from where repair takes it home.

### Looking a match up

A relay that is asked about a match asks the homes, and answers only when it is sure.

| Answer | The evidence that it needs |
|---|---|
| `result_expired` | Two homes have deleted the result, or it is due to expire. To learn this, a read waits up to 1 s for the homes that are up. |
| `presumed_lost` | A majority of the homes have not heard of the match for 15 s, and all but one are caught up and have no result. All its seats say that they do not lead it, and every relay that can hold a seat is in touch. The mesh has had no joined relay for 25 hours. |

A loss needs so much proof because a dead relay looks just like one that is playing the match beyond a partition. So a silent match stays `unavailable` until
each missing relay is back or has been removed. The feed of endings can correct itself later, and so does not wait for proof. It
reports a loss once a majority of the homes have heard nothing for 15 s, or two homes for 30 s.

### Repair

Homes compare what they hold after a start, after a change of the mesh file, and routinely, and fetch the results that they lack. This is how an empty or
outdated disk is refilled. Repair gives way to all other traffic.

A relay is *caught up* once it has compared with every relay that could hold its results. Until then it cannot be sure that a match does not exist, so an unknown
id may be `unavailable`. `tidewater status` says "catching up" meanwhile, or "waiting to compare" with relays that are down. It also says so until its recordings have their second copies,
and while another relay cannot read its `recordings.db`. `mesh check` names that relay: mend its disk, or remove it.

### Stand-ins

A drained relay is still a home while the mesh file lists it. If drains leave some matches fewer than two homes, other relays *stand in*: they track those
matches, and take their results and recordings. A result still needs two sites to count as saved.

Results that are already stored are copied to one stand-in when their last home drains. A home that returns denies no match until it has compared with every relay,
and stand-ins drop a result once all its homes have it.

### When the homes change

A mesh file with other relays or sites gives some results new homes, and repair moves them there. Until it has, each relay remembers the earlier lists of relays, in
the file `layout` in its `data` folder. That is how it knows where else to look, and which removals are unsafe.

The change is finished when every result has two homes that have compared with every relay under the new file. A relay that is down delays this until it is back or
removed. Meanwhile unknown ids may be `unavailable`, and creations with a `creation_id` are.

A relay that hears from one that its file lacks logs `unknown_relay`: reload it. A relay that has no `layout` learns it from the others. If the file is damaged, it logs `layout_unreadable`, and needs a relay that still has one.

### Expiry

With a retention, all copies of a result fall due together, because the result holds the date on which its match ended. Each home then deletes
the contents, and keeps the id and a hash of the game's name as a tombstone, or *mark*. If a home is silent, a result that is due is `unavailable` until it is overdue by a sixteenth of
the retention, or at least a minute.

The `expired_through` that relays ask for ends in a check, made with the mesh's secret, and homes delete by that line alone. A line that fails its check hides results, but deletes only what a home has deleted or found due.
So does one from before a rotation of the secret: relays then log `expiry_line_unproven`, with the line to write.

A result that ended in such an outage carries the last date that its authority had agreed with the other sites, so it can be read while that date is within the retention. If neither that relay nor a peer
knew one, the result is saved, but `unavailable` until all its homes are back.

### The store

| Trouble | What happens |
|---|---|
| A row is damaged, or the file is deleted, or is older than the count of its transactions in `results.commits`. | Repair fetches what is missing. |
| The file or its write-ahead log is corrupt. | It is set aside, and its intact rows go into a new one. Meanwhile this store answers nothing. |
| Reads fail. | The store counts as failing, and keeps trying. If only some pages still fail after a minute, it counts as corrupt. |
| The write-ahead log is deleted. | Its contents move into the file, and a new log begins before the next save. |
| The disk is full. | New results go to the other homes. Reads and expiry go on, in the space that the file `results.reserve` held. If another program takes that too, only reads do. Btrfs has an exception. |
| The disk hangs, or its file system shuts down. | After 10 s the store counts as failing, and the relay plays on. After a shutdown, restart the relay. |
| The folder is renamed or mounted over, or a link to it changes. | The relay goes on with the same folder, and logs `data_folder_moved` at a reload. Make `data` lead to it again before a restart. |
| The folder is deleted. | The relay makes it again, and repair refills it. |

### Limits

| At one relay | Limit | At the limit |
|---|---|---|
| Results being saved | 20,000 | The rest wait in their matches. |
| Jobs waiting for the disk | 8,192 | Later ones fail. |

## lab.md

| Command | What it does |
|---|---|
| `trial SCENARIO --out DIR [--rtt-table FILE] [--io IO] [--medium MEDIUM] [--relay PROGRAM]` | Plays the scenario, and writes `DIR/report.json`. `--relay` names another release's `tidewater`, 0.7.0 or later, which brings its own games from `../lib`. |
| `up [SCENARIO] --out DIR [--rtt-table FILE]` | Runs the same mesh, with no bots or faults, until SIGINT or SIGTERM. The default is five European sites. |
| `play SCENARIO --out DIR [--port N]` | Lets you play against bots. |
| `check DIR`, `sim` | Checks a recorded history again; runs the simulator. See verification. |
| `compare OLD NEW --json FILE` | Compares two builds. |
| `bench --json FILE` | Measures Tidewater beside its baselines. See performance. |

The exit status is 0 if no promise was broken, 1 if one was, and 2 if it could not run. For the service level,
look at `held`. Several labs can run at once, each with its own `DIR`. No relay outlives
even a killed lab.

| In `DIR` | Holds |
|---|---|
| `report.json`, `history/` | The report, and what each bot sent and received: about 3 kB a player-second. |
| `report.html` | The report with charts, as a standalone page. |
| `relays.json`, `token` | Once the mesh is ready: `{"name", "site", "pid", "api"}` for each relay's first process, and the API's bearer token. |
| `failed/N/` | A new run replaces the last one's files, unless that did not hold or did not finish. Those move here, and stay until you delete them. |

### Scenarios

Times and percentages may be fractions. An unknown key is an error. Paths start from
the scenario's folder. The seed fixes every match's players, length and links, but not the machine's timing.

| Key | Default | Meaning |
|---|---|---|
| `warmup_s` | 5 | Load ramps up in its first three quarters. It is checked but not timed. |
| `mesh.relays_per_site`, `mesh.threads_per_relay` | 1 | For one site, `mesh.extra_relays = { frankfurt = 4 }` adds relays, and `mesh.threads = { frankfurt = 3 }` sets their threads. |
| `mesh.entry_relays_per_site` | 0 | Entry relays, named `CITY-entry-1` and so on. With any, each player comes in at its nearest site. `mesh.extra_entry_relays` and `mesh.threads_per_entry_relay` are like those above. `mesh.joined_entry_relays = true` gives each joined relay one. |
| `mesh.line = { mbit_s, datagrams_s, buffer_ms }` | no limits, 50 | Each relay's own link, shared by its players, spectators and trunks: bytes each way, and datagrams both ways together. With `buffer_ms = 0`, datagrams over the allowance are dropped at once. Relays are not told. |
| `matches.length_s` | `[30, 60]` | Lengths are drawn uniformly from this range. Skyline Brawl ends at its time limit; other games are ended through the API. |
| `matches.pin` | | A site that leads every match while it is up. |
| `matches.record` | `false` | Every match is recorded. |
| `[[lobbies]]`: `share`, `cities = { name = weight }` | one site's city | Where a match's players live. Each player's city is drawn separately. |
| `[[players]]`: `name`, `share` or `per_match` | `player`, share 1 | A kind of player. Entries with one name are reported together. With no shares, a match has only its `per_match` players. |
| `clock_drift_ppm` | 0 | Its clock runs up to this fast or slow. |
| `late_by_ms` | 0 | It holds inputs back, to arrive this long after they are due. |
| `hidden_frames` | 0 | It lies that it lacks so many of its newest frames, up to 30. |
| `reconnect_every_s` | | It restarts and rejoins from a new address, at this mean interval. |
| `command_every_s` | | It sends a reliable command of random bytes, up to 1,024, at this mean interval. Skyline Brawl ignores commands, so with it only their verdicts are checked. |
| `[[spectators]]`: `name`, `per_match`, `matches` | `spectator`, 1 match | A kind of spectator: so many on each of so many matches at a time. They come within a second of the match's start. Only `trial` runs them. |
| `delay_s`, `team` or `player` | 0, the public | What their tickets grant. |

Bots use the public client library. They stamp every tick, and ask for one input in fifty to be moved if late.

### Links

A link, such as a player's Wi-Fi, shapes each direction separately.

| Key | Meaning |
|---|---|
| `up_kbit_s`, `down_kbit_s`, `buffer_kb` | A rate, behind a tail-drop queue of 100 ms by default. IP and UDP headers count. On the backbone each pair of relays gets the lower rate; in a `degrade`, up is from the target. |
| `trace` | A CSV file with the columns `time_ms` and `rtt_ms` (empty for a loss). Half of each round trip applies each way, looped from a random start. |

### Faults

Each `[[faults]]` has `at_s` (from the end of the warm-up), `kind`, `target` and `for_s` (by default,
for good). A target is a relay, a site (all its relays, entry relays too), `"busiest"` (the relay then leading the most matches) or `"random"`. Faults may overlap, and any `for_s` ends with the timed part.

| `kind` | What happens | Further keys |
|---|---|---|
| `kill` | The machine dies: SIGKILL for all its processes, so nobody is told. It restarts after `for_s`. | `disk = "keep"` (default), `"empty"` or `"old"` (as at the end of the warm-up) |
| `crash` | SIGKILL for its main process alone. | `disk` |
| `slow` | Only in a fleet, with `for_s`. The machine's relays lose time in slices of 2 to 30 ms, and stand for 60 to 140 ms about every 3 s. Its card carries a share of the packets that it just did, behind a queue of 250 ms, which needs `tc`. | `stolen` (0.4), from 0.2; `packets` (0.45), or 1 for no limit |
| `drain` | SIGTERM, and a restart once it has exited and `for_s` has passed. | `disk` |
| `grow` | More relays join at the target site. After `for_s` they are drained together, or killed if they `vanish`, which counts as another fault. | `relays`, `vanish` |
