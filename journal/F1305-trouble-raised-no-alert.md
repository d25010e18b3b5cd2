# F1305: trouble raised no alert

**Found by** a week's trial of operations, with `field/dead-relay-raises-no-alert`. Nothing had ever evaluated the rules: `promtool` only parsed them.

| What went unnoticed | Cause | Now |
|---|---|---|
| A dead relay that left the targets, or whose job had another name | The rule was `up{job="tidewater"} == 0` | The other relays' word decides. A failed scrape is an alert of its own, for any target that has been a relay within a day |
| A whole mesh that left the targets | No series was left to test | The job's series of the last day are compared with the present |
| A dead joined relay | It is forgotten after a minute, and the rule waits for two | Relays count those that they forget without a good farewell. The median decides, since one relay that is cut off forgets them all |
| A lost match | Only the feed of endings knew | A home counts it, and logs its id |
| A joined relay's faults | It has no API by default | It judges itself, and its beacon has a bit for each alert |
| The API's certificate | Only the gateway's had a metric | It has one. Tokens, secrets and keys do not expire, and the disks had their alerts |
| Two meshes with the same sites | Four rules summed over all jobs | All go by `job` |

## A joined relay's faults

| Option | Why not |
|---|---|
| Give every joined relay an API, and discover them | That needs a certificate for each short-lived machine, and a fault on one that lives ten minutes may never be scraped. |
| Beacons carry the counters, and listed relays export them by relay | The rules would be written once. But 48 listed relays would each export ten series for up to 4,096 joined ones, and every beacon would grow. |
| Beacons carry the verdicts (kept) | The thresholds are in `SelfCheck` as well as in `alerts.yml`. A healthy relay's beacon gains no byte, and a listed relay ten series. |

Overflowed datagrams and a refused AF_XDP are known only to the shell, and are not among the complaints. A relay that drains within seconds of a game's fault may go before it has complained. The result and the feed still have that fault.

## Counting a lost match once

A home that restarts reads its unfinished matches back, and finds the old losses again. Counting in `SilentMatches` alone would have paged for each of them after every rolling upgrade.
So the store says whether the ending was new to its log. Several homes may each be first, which is why the alert gives no number.
A counter that rises before a relay's first scrape shows no increase, and a mesh that has just come back from a crash is exactly that case. So the rule also takes any count on a relay that is under half an hour old.

## Tests

`deploy_test.Prometheus` runs real relays under a real Prometheus, in a job called `arena`: a kill, a lost match, a second one after a restart, and a joined relay's game fault and death. `alerts_test.yml` has `promtool` check when each new rule fires, and when it must not.
