# F56: commands gave up if they began in an outage

**Found by** the independent test of the operator's tools (`commands-do-not-ride-out-outage`).

**How it showed.** An order, `endings` or `--wait` exited 1 at once while its relay restarted.

**Cause.** `Caller` connected, and threw, before the loop that repeats.

**Fix.** It repeats the connecting for up to 30 s too, but only after an `Outage`. A bad file, an unknown relay's name or a refused token still fails at once, so catching every error was set aside.

**Cost.** Against a mesh that is not running, those commands take 30 s to say so.

**Tests.** `Outages.AnOrderMayBeginInOne`, `Outages.ARefusalIsNotWaitedOut`, and `test_a_command_that_begins_in_an_outage_rides_it_out`.
