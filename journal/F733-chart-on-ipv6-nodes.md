# F733: the chart's joined relays could not start on IPv6 nodes

**Found by** a tester, with `chart-fails-on-ipv6-nodes`. The relay refused its `--address`.

**Cause.** The pod's command put `:PORT` after `status.hostIP`, which has no brackets.

**Fix.** The command adds them to a host with a colon, unless `addressCommand` already has. It costs nothing.

**Test.** `test_the_charts_joined_relays_take_an_address_of_either_family`, which failed without the fix. It runs the template's shell line, and no cluster. The tester's script passes.
