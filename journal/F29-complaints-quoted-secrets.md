# F29: a complaint about the mesh file quoted the secret

**Found by** the independent test of the backend's API (`refused-reload-shows-secret`).

**How it showed.** `other_secret = 0x…` was refused, and the refusal put the whole secret in the log and in the status that a `read` token gets.

**Cause.** Our own complaints quoted no value, but toml++'s did, and ours quoted keys. Going through every message that repeats its input found more: table names, site names,
a private key pasted as `tls_key`, the path of a key, module or mesh file that does not exist, a game's options, a relay's name, a match id, a URL or a stray word given to a command, and the
API's errors about paths, keys and JSON.

**Fix.** All of them go through `without_secrets`, which gives only the length of any word over 24 bytes. A token has at least 32, and no blank. Of a path, the part that exists stays.
PEM text is refused as a path.

**Set aside.** Cutting out what stands between toml++'s quotation marks: a token may hold one. Showing a long word's first few bytes: they are part of the secret.

**Cost.** A long name or path that is merely misspelt is not repeated either, in the API's 404 too. The line number or the field still is.

**Tests.** `Slips.NoComplaintQuotesASecret`, `Slips.NoComplaintQuotesAToken`, `Program.DoesNotQuoteATokenThatItDidNotExpect`, `ServerTest.QuotesNoTokenThatWasSentInTheWrongPlace`.
