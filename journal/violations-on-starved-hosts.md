# Violations on starved hosts

**Problem.** Two of five full houses on AF_XDP each lost one input that came 139 or 144 ms after its tick was due. And a run of `launch-relay.toml`, whose host took an eighth of the machine, reported 2,620 violations of a kind that was not kept.

A real-time process stood in for such a host, by taking a core away in bursts. Each row below is one run unless it says otherwise.

## Starving everything shows nothing

Relays and lab shared two cores, in five runs of `launch-relay.toml` with 80 to 300 matches and seven full houses with 80 to 240, six of them on AF_XDP. Six of the twelve also lost 12 to 40% of each core. Gaps reached 12 s.

There was no violation. But the lab lapsed so often that it checked only 620,000 of 13.4 million deliveries, and 498 of 961 resumptions. It did check 197,000 inherited inputs.

## Starving the relays alone (F1512)

Four relays with 30 matches shared a core that lost an eighth of its time, in bursts of 2 to 40 ms. The lab had another, which lost 4%. Two players of each match were 137 ms late.

| Medium | The kernel's receiving threads ran on | Deliveries checked | Violations of the window | Their lateness, ms |
|---|---|---|---|---|
| Loopback | | 416,177 | 0 | |
| Loopback, `launch-relay.toml`, a quarter taken in bursts of up to 0.4 s | | 428,428 | 0 | |
| `veth` | The relays' core | 300,737 | 90 | 133 to 144 |
| `veth` | The relays' core | 389,915 | 78 | 120 to 144 |
| `card` | The relays' core | 411,713 | 90 | 135 to 144 |
| `veth` | The lab's core | 401,041 | 14 | 132 to 143 |
| `veth` | A third core, not metered | 480,577 | 15 | 140 to 144 |
| `veth` | A third core, which stood still for 40 ms in all | 495,944 | 0 | |

In the run with 78, a real-time sleeper noted each stall, and the checker printed the instants of its first 50. **All 50 were sent during a stall of the receiving core, which lasted until their window's last 5 ms or beyond.** That core was stalled for 12% of the run.

**Cause.** An input arrives when the kernel stamps it. On loopback that is inside the sender's call. On a veth, as on a card, it waits for the receiving core. A stall of 6 to 11 ms is enough for the two original inputs, and a match's clock slips only for 50.
So the verdicts are right by the promise's letter, and the lab convicts because it takes sending for arrival. It is [F343](F343-a-shard-starves-its-receiver.md), with the host in the shard's place. The originals' records are gone, so this is the same symptom and no replay.
The 15 of the unmetered run are unproved. The real host took about 1% then.

**A wrong guess** was F1300. A port on AF_XDP never thins.

**Not mended.** Only a card's own clock could date the packet. The checker could call a delivery `unchecked` near any stall, but it widens a trouble by a window each way, so a noisy host would leave it little to check.

## The 2,620

They did not repeat. The only other violation in all 20 runs was one match that resumed after 1.5 s, in the run with 90 on `veth`. The original had 2,500 matches on the killed relay, and gaps of up to 27 s, and a match that resumes late is one violation.
So most were probably of that kind. That is arithmetic, and no record.

## The mends of the checker, reviewed

| Change | Does it excuse more? |
|---|---|
| [F1316](F1316-the-checker-on-a-starved-host.md): a log ends when its relay was last heard | Only as far as the proxy recorded |
| F1317: an input of a client with no frame | Only with a recorded trouble, as for any other input, and it is counted as `unchecked` |
| F1316: a standby may have passed the input on | **Yes, with no record.** See below |

**F1510.** The last excused any input that was 300 ms past its *own client's* newest frame. But the predecessor's clock had reached the head of every frame that it had sent to *anybody* before the input was submitted. If one of those rules the refusal out, it convicts again.
What is still excused was also counted as checked, since F1221. It is now `unchecked`. Both of `PassedOn.F1510*` failed on the rules before.

On three histories of [F1460](card.md), 0.7.0's checker and today's each convict 13, 12 and 17 inputs. Which fix cured F1460 is still not known.
