# F34: the commands accepted certificates for other names

**Found by** an independent test that compared the commands with curl. It saw each case once; the test below showed all three on every run.

**How it showed.** A client of 127.0.0.1 sent its token to a server whose certificate had that CN beside another name, or the CN `*.0.0.1`, or the address `7f00:1::5`.

**Cause.** cpp-httplib checks names itself. It tries the common name whenever the alternative names fail, matches it with wildcards even against an address, and compares only as many bytes of an
address as the host has.

**Fix.** `TlsClient` has OpenSSL check the name as part of verifying the chain. The common name counts only if there are no alternative names, and never with a wildcard for an address.

**Set aside.** OpenSSL's `X509_VERIFY_PARAM_set1_host` and `set1_ip` are shorter. They would refuse a certificate with an address as its CN and nothing else, which has worked so far, and take a CN beside a list of addresses.

**Cost.** A certificate that names the relay only in its CN, while it lists others, must be issued again.

**Tests.** `Strictness.TheClientRefusesACertificateForAnotherName`, `Strictness.TheCommonNameCountsOnlyWhereThereIsNoOther`.
