# F35: a TLS key that everybody could read was not named

**Found by** the independent test of the backend's API (`readable-tls-key-not-named`).

**How it showed.** With a key of mode 0644, neither the log nor `mesh check` said anything.

**Cause.** `files_with_secrets` listed the files of secrets and tokens only.

**Fix.** It lists every relay's `tls_key` too. Those that are not on this machine are passed over, as any absent file is. Nothing else was tried, and it costs nothing.

**Test.** `Oversights.ATlsKeyThatEveryUserCanReadIsNamed`.
