# F190: two alerts and `mesh check` gave wrong answers

**Found by** a test of the operator's tools, which held real scrapes steady under promtool.

| How it showed | Cause | Fix |
|---|---|---|
| `TidewaterSiteFull` fired for a site of entry relays. | Its `site_room` was 0. | Such a site has no such series. |
| `TidewaterMeshFileStale` missed a relay with an old secret. | Peers compare only the layout of homes. | `mesh_file_info` has the fingerprint, and the rule counts those of a job. |
| `mesh check` passed a stranded relay. | It never read `results.awaited`. | It names a relay that awaits one which its file lacks. |

**Tests.** `Routes.MetricsGiveNoRoomForASiteOfEntryRelays`, `Routes.MetricsTellMeshFilesApart`, `FindingsTest.NamesARelayThatAwaitsOneWhichWasRemoved`.

**Left out.** `caught_up: false` alone is no finding, since every start passes through it. No alert reads it. The removed relay is still named by its number.
