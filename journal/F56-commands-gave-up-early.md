# F56: commands gave up if they began in an outage, and missed some IPv6 addresses

**Found by** the independent test of the operator's tools (`commands-do-not-ride-out-outage`) and that of the backend's API (`commands-miss-ipv6-api`).

**How it showed.** An order, `endings` or `--wait` exited 1 at once while its relay restarted. No command reached an API at `[2001:db8::7]`.

**Cause.** `Caller` connected, and threw, before the loop that repeats. cpp-httplib 0.11.4 takes a URL with a letter between its brackets for a host name.

**Fix.** It repeats the connecting for up to 30 s too, but only after an `Outage`. A bad file, an unknown relay's name or a refused token still fails at once, so catching every error was set aside.
We split the URL ourselves, and give the library a host and a port.

**Cost.** Against a mesh that is not running, those commands take 30 s to say so.

**Tests.** `Strictness.TheClientReachesAnIpv6AddressThatHasALetter`, `Outages.AnOrderMayBeginInOne`, `Outages.ARefusalIsNotWaitedOut`, and `test_a_command_that_begins_in_an_outage_rides_it_out`.
