# F726: gateways stopped reaching a restarted joined relay

**Found** by a tester: `restart-hides-relay-from-gateways`.

**Cause.** The mesh has both runs for a minute, so each port was listed twice. When one went, the gateway took the port for gone.

**Fix.** Each port is listed once, at no cost.

**Test.** `Lister.F726...`. It was not run without the fix.
