# The control plane among 1,000 bad machines

**Problem.** 1,000 relays ran on 500 nearly saturated machines of one core. A site of 21 was killed, and 30 disks were emptied. One of 3,611 saved results was not read back, and the
control plane took a median 5.2% of a core, where 2% is allowed. The logs were gone.

`mesh_scale upheaval` is a guess at that run. Every relay stalls for up to 0.6 s every 5 s, 1% of datagrams are lost, 0.5% of links are broken, and 5% of the relays are cut off half of the time.
Each row is one run, on seed 1.

| Build | Relays | Datagrams a second, median relay | Results on 3, 4 and 5 homes after 10 s | Lost, denied or unavailable |
|---|---|---|---|---|
| Before | 240 | 365 | 0, 12, 277 | None of 1,080 |
| After | 240 | 205 | 0, 5, 283 | None of 1,088 |
| Before | 1,000 | 355 | 1, 17, 259 | None of 1,086 |
| After | 1,000 | 227 | 0, 5, 280 | None of 1,085 |

A calm relay sends 127. The time that the mock prints includes waits for a core, and on a busy machine like runs gave 0.7% and 2.3%. The two whole runs of 1,000 took 930 s of CPU, under the profiler, and about 575.

## The result that was not read

The mock did not reproduce it, so its cause is not known. A part gives up 8 s after its last success, and two calls to a congested relay take that long, so it may have been the lab again.
A part now says what its last reading answered. Reading the code found two ways for it to be the product, and each has a test.

**A missed result stayed missing for up to 300 s.** The sender gives up on a home that seems down once two have the result. Repair then gave each of 999 peers an equal turn, though about 80 share a slot. A result
could so stay on two homes, and be lost with one killed and one emptied. Fellow homes now come first, and every 16 s. The rest come every 460 s, so a result that only a dead match's seats hold is found more slowly than before.
Sending for longer would not help a home that is really down, and a home that fetches what it looks up helps only if it knew of the match. Neither was built.

**A saved result could be denied.** Three homes that missed a result remember its match. If the asker could not reach the other two, it answered `presumed_lost` at once, or just as detours began. It now
gives the detours a second. With both holders really down it still says so, as it must for a match that is lost.

My first version made the draining relay and the homes' own look-ups wait too, and a drain then overran its 17 s. A draining relay now answers `unavailable` instead.

The same reading found a crash: an entry relay that left the mesh file stayed in the list of those that repair awaited.

## The probes

I expected the tables of 1,000 relays to be the cost. It was the datagrams: among 240 relays, 211 probes a second where 60 are planned.

| Cause | Change |
|---|---|
| A relay that was cut off took everyone for down, and said so when it returned | One that has had no answer from anybody spreads no news |
| Each loss, and each repeat of its news, had everyone probe the rest of that site | One mate is asked while the silence lasts, and its answer clears the site. News must name three of a site |
| Every return had every lost relay checked, with six probes or more each | Only those lost with it, and with one probe |
| A relay that had been late got a retry every 50 ms for over a second | Retries thin out |
| Every relay checked every coming and going in the mesh | News of single relays at other sites is heeded three times a second, after a burst of 30 |

The first four gave 117 probes among 240 relays, which looked like enough, and 196 among 1,000. Only the last makes it nearly flat: 102 and 127. Leaving a relay that keeps failing to wait for its turn
gave 194 for 196, and was not kept. The price is that a site's death was known to all of 384 relays after 2.3 s, where it took 1.8. Groups were whole in 0.9 s, against 0.8. A lone death far away may also go unnoticed for a round of
50 s while the mesh is flapping, which costs each relay one unanswered offer.

The test of this asks for under 1.5 times the calm traffic while a sixth of the mesh flaps. It was 1.83 before, and 1.34 with the first four. I had first written 1.3, as a guess.

On real sockets, 48 idle relays of a mesh file of 1,008 took a median 1.49% of a core for the control thread before, and 1.05% after the first four. The others were down, which made repair's scans dearer than in a whole mesh. Those scans
became an agenda, and the trees that every beacon searched became packed tables. Half of what is left is the kernel's, for 127 wake-ups a second, and no function of ours has over 3%.

**It has not run on those machines again, and probably still misses 2% there.** Two thirds of the datagrams at 5.2% suggests about 3%. What is left is mostly the planned probes of the neighbours, whose loads placement needs.
