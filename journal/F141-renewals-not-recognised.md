# F141: `mesh check` still missed some relays with an old certificate

**Found by** the independent test of the operator's tools, which read the fix of [F112](F112-old-certificate-not-named.md).

**How it showed.** One relay missed the reload, and the check said "no problem found" if the new certificate had a shorter life or one more name, or if the old one had expired.

**Cause.** I had taken a renewal to have the same names and a later end. After a leaked key it may have neither. And a refused certificate counted as a relay out of reach, which is an unknown and no problem.

**Fix.** The newer certificate is the one that begins later. Two are for one relay if either has all the other's names. A refused certificate is a problem, unless no relay at all replied, which points at a missing `--ca-file`.
A renewal that both adds and drops a name is still not recognised, since it looks like another relay's.

**Tests.** The last two cases of `Oversights.ARelayThatMissedItsRenewedCertificateIsNamed`, and `...ARelayWhoseCertificateIsRefusedIsAProblemAndNotAnUnknown`.
