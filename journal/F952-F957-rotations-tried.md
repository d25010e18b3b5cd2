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

## Open: F952 at a relay that never had the old secret

To a new relay, or one with an emptied disk, "present secret, and the removed one as `other_secret`" is byte for byte a rotation's first step. Its peers cannot be asked, since the thief's secret is accepted again and can speak for them.
Never sending the old secret would end this, but then nobody could join during the first step, when the mesh still sends with it. `Secrets.F952*` is marked as a known bug.
