# F952 to F957: what a tester found in the fixes of F720, F721 and F873

Each showed on real relays by the script that is named, which now holds. F953 to F955 were new with those fixes. The tests were written afterwards, and were not run without the fixes.

| Id | Script | Cause | Fix | Test |
|---|---|---|---|---|
| F952 | `old-secret-learns-the-new-one` | After a restart, a file that brought the old secret back looked like a rotation to it, so its holder was sent the present one. | `layout` keeps a hash of each secret that the file has had alone. This also lets a relay that restarts amid a rotation admit others. | `Joining.F952*` |
| F953 | `older-file-ends-joined-relays-again` | A joined relay took any `other_secret` that it lacked for a new one, and drained. | The listed relay says if it is an old one. | `Secrets.F953*` |
| F954 | `quick-swap-deafens-joined-relays` | The swap waited only for relays that had reported a lack, so silence passed for having the secret. | Each that was there at the first step must name both secrets. | `Secrets.F954*` |
| F955 | `token-reload-and-crash-end-joined-relay` | Relays that had yet to reload a new signing key counted as objectors. | For ten minutes their terms are only ignored. | `Secrets.F955*` |
| F956 | `ticket-outlives-its-secret` | Only a handshake checked the secret. | When the secrets change, each link whose ticket came from neither gets keys that nobody has. | `ARemovedSecret.F956*` |
| F957 | `ping-ticket-names-seats-while-entry-restarts` | With no entry relay, `"entries": "nearest"` was taken for the default. | It is answered `503`. | `Joining.F873*` |

**Costs.** A joined relay that dies just before the first step holds the swap up until it is forgotten, a minute later. During a rotation, each joined relay sends each listed one a datagram every 4 s. A link has 32 more bytes.
Removing the old secret now cuts off whoever still plays or watches by its tickets.

**Not covered.** A joined relay that has been forgotten, and whose file was not updated, is deaf after the swap until it is.

## F952 at a relay that never had the old secret

To a new relay, or one with an emptied disk, "present secret, and the removed one as `other_secret`" is byte for byte a rotation's first step. Up to 0.7.0 it then sent the
"old" secret, which was the present one, to any applicant that held the "new" one.

| Option | Verdict |
|---|---|
| Ask the peers which is older | The thief's secret is accepted again, and can speak for them. |
| Admit a relay with one of the two | With only the one that the mesh does not send with, it hears nobody. With only the other, it cannot open the tickets of older matches that it inherits. |
| A second option, `--other-secret-file` | Every unit and pod would restart for each rotation, to gain and lose the option. |
| **Send no secret. The one file holds both** | Built. The file is watched already, and its order does not matter. |

`SignedTerms::old_secret` and `Rotation::is_newest` are gone, and with them the rule that a listed relay with a new disk admits nobody during a rotation.
An applicant asks under each of its secrets, and gives up on a relay only once both have been refused. So the file may gain the new secret before the first step, and keep the old one after the last.

The listed relay no longer refuses the holder of one secret. That protected nothing but the other secret: the same holder always got the terms by a poll. The applicant itself refuses to start without both.

**Cost.** A file with only the new secret, as 0.7.0's manual had it, still serves a running relay, but starts none until the last step. The message says what to add.

**Tests.** `Secrets.F952TheHolderOfOneIsNeverToldTheOther` found the secret in the answer before the change. It replaces a test of `is_newest`.
