# F948: an origin that was listed with `:443` never matched

**Found by** a tester. Browsers leave a scheme's own port out, and the gateway compared plain text. It now takes either form, at no cost.

**Test.** `GatewayTest.F948*` failed without the fix.
