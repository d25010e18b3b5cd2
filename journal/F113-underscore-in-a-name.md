# F113: an underscore in an `api` name aborted `mesh check`

**Found by** the independent test of clients and connectors, by reading. 0.4.0 does the same.

**Cause.** The mesh file allows `_` in a DNS name, as Docker Compose gives them, and the commands' pattern for a URL did not. `mesh check` asks relays on threads, where nothing caught the refusal.

**Fix.** The pattern allows it, so every address that a mesh file may have is a URL.

**Test.** `Client.TakesEveryNameThatAMeshFileMayHave`.
