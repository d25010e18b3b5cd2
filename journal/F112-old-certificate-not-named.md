# F112: `mesh check` missed a relay that still served its old certificate

**Found by** the independent test of clients and connectors, when it renewed a certificate.

**Cause.** Nothing in a relay's status told of its certificate, though the manual says that `mesh check` confirms a renewal.

**Fix.** The status has the certificate's names and expiry. `mesh check` names a relay if the file at its `tls_certificate` path, on the operator's machine, has the same names and expires later, which was [too narrow](F141-renewals-not-recognised.md).
Comparing hashes was set aside: relays often keep different certificates at one path, and all but one would have been named. An operator who does not have the file is told nothing, as with game modules.

The same test found that a name which ends in a dot was refused as "for another name", since the fix of F34. The dot is now left out of the comparison. `Strictness.ANameMayEndInADot` fails without that.

**Test.** `Oversights.ARelayThatMissedItsRenewedCertificateIsNamed`.
