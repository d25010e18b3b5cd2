# F720, F721: the mesh's secret ran code on every relay, and a rotation did not end its leak

**Found by** reading 0.6.0, and shown on its real programs. Two relays ran from a file with the right secret, another token and another module, and the others loaded that. A relay that had only the old secret was still up after a rotation.
Neither happens now.

- F720: a relay fetched and loaded any build that a beacon said was in play. A joined relay also loaded whatever `Terms` named, which any holder of the secret could forge, since polls are numbered in order.
- F721: `Terms` held the new secret, and were sealed with the old one.

**Cause.** One symmetric secret was all that relays knew each other by. It cannot tell a listed relay from a joined one, nor a joined one from a thief.

## Who may name a build

| Option | Verdict |
|---|---|
| Believe only listed relays' beacons | Any holder of the secret derives any trunk's key. |
| Each relay loads only what its own file has named | A new relay, an emptied disk and a joined relay could not seat a retired build's matches, which is F238 again. |
| A key for each listed relay, on its disk | Nothing introduces a new or emptied one to the others. |
| A required new key in the mesh file | No file of 0.6.0 would start. |
| **An Ed25519 key that only the mesh file has** | Built. It is `signing_key`, or else derives from `token`, of which joined relays get only a hash. |

The token is the weaker of the two, since it is sent to APIs, perhaps a joined relay's. So `mesh new` writes a `signing_key`. The chart gave joined pods its whole Secret, with the token, and now gives them three keys.

A build's first part carries a signature of its version. A listed relay signs any build that it hosts, and a joined one passes on the signature that it got.
A build that the relay's own file has ever named needs none: the last 256 are kept in `layout`, after its `end`, where 0.6.0 does not read. Without that, overwriting a module, changing the token and restarting each relay would lose the match.

`Terms` are signed together with a challenge from the poll. A joined relay learns the public key from the answer to its application, whose random question only somebody on the path sees, or from `--public-key`.
A poll names the key that it trusts, and a listed relay that has reloaded signs with that one, and so passes the new key on. One that has restarted cannot. Then the joined relay drains, on the word of as many listed relays as any other objection needs.
Trusting the next answer instead would have made the signature worthless against somebody on the path.

## How the new secret travels

| Option | Verdict |
|---|---|
| Seal it to a key that each joined relay draws at its start | Stops an eavesdropper. But a thief need only run `tidewater relay --join` before the rotation, and is sent every later secret. |
| The operator approves each joined relay | As much work as the next, and a list of 4,096 to judge. |
| **It does not travel** | Built. A joined relay watches its `--secret-file`, which 0.6.0's manual already had operators update at the first step. |

`Terms` name each secret by a hash. Only the old one is ever sent, to an applicant that holds the new. The rules on who had joined before the rotation are gone, and with them three faults that testers had noted: a first joined relay that did not serve in step one, relays that were refused after a cut across step one, and a reload that ends one rotation and begins the next.

An operator who forgets the file must lose nothing. After the swap such a relay would be deaf, with its matches' results unsaved. So it tells every listed relay, `mesh check` shows it, the swap is refused, and after two minutes it drains while it is still heard.
The refusal ends five minutes after step one, or a thief could hold the rotation up for good.

## Confining a module while it loads

A spawner first gives up every capability but root's access to files, such as those for AF_XDP, and enters a Landlock domain, which shuts it out of the relay's memory. Both `Refusal.F720*` failed without that.

Sound games allow little more. They read assets from anywhere, write logs, and start helpers. Landlock can only allow, so hiding the mesh file would mean listing everything beside it and beside each folder above it, and no file made there later could be opened.
So the signature is the boundary, and this only limits accidents.

## What is left

- A holder of the secret can still read and forge matches and results, and make joined relays drain, until the old secret is removed.
- One who is also on the path of a joined relay as it starts can be its mesh, unless it has `--public-key`.
- A signature does not expire, so a holder of the secret can have relays load any build that was ever shipped under the same key.
- A tester's try found [six more](F952-F957-rotations-tried.md).

**Cost.** 64 bytes and one signature for each fetch, and for each joined relay at each reload. 8 bytes in a poll. Nothing on a match's path.
Joined relays drain if their file is not updated, or if a change of the signing key comes by restarts alone.

**Tests.** `Secrets.*`, `Builds.*`, `OverwrittenModule.*` and `Joining.ARelayFollowsTokensSecretsAndBuilds`. `Builds.ThatNoMeshFileHasNamedAreNotLoadedOnAJoinedRelaysWord` failed before the fix.
So did the story that looked for the new secret in one field of `Terms`. That field is gone, and `Secrets.NothingThatTheOldOneOpensHoldsTheNewOneOrTheSigningKey` searches every byte instead.
