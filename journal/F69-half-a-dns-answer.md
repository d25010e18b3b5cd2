# F69: half an answer from DNS stopped the mesh

**Found by** the independent test of the operator's tools, by reading the resolver.

**How it showed.** While the name server failed for A records and answered for AAAA, relays that bind IPv4 moved to each other's IPv6 addresses, and all play stopped.

**Cause.** One `getaddrinfo` asked for both families, and succeeds if either does. Its answer was taken to mean that the name had no IPv4 address any more.

**Fix.** If that answer has only IPv6 addresses, the resolver asks for IPv4 alone. An IPv4 address in use is given up only if this says for certain that there is none. Otherwise the name counts as failing, keeps
its address, and is asked for again sooner.

**Set aside.** Calling every such answer a failure would strand names that have only ever had IPv6, behind a server that fails for A. So a name with no address yet still takes the IPv6 one.

**Cost.** A second look-up for each name that has only IPv6 addresses.

**A record that is really deleted** still sent relays that bind IPv4 to IPv6. Now a name also keeps its IPv4 address, and counts as failing, if its relay binds IPv4 or, for a trunk's name, if any relay does.
`Resolving.F69KeepsToIpv4WhileAnyRelayIsBoundToIt` failed before that.

**Test.** `test_a_failure_of_only_the_ipv4_look_up_keeps_the_last_address`.

## Relays that start meanwhile

A relay that joined or restarted had no address to keep, and took the IPv6 one, to which it could not send. A name that needs IPv4 now never takes another address, and its failure says why.
`Resolving.F69AndTakesNoIpv6Address...` failed before that. The price: a relay that binds IPv4 behind a translator needs `bind = "[::]:PORT"` if its name has only IPv6 addresses.
