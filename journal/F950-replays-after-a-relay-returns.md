# F950: recorded datagrams passed again once a forgotten relay returned

**Found by** a tester's reading of `Trunks::set_mesh`, and shown by a test. It was not tried on real relays.

**Cause.** Forgetting a joined relay erased its replay windows. If it had only been cut off, it came back under the same id, and a recording that named the receiver's life was a new run. A secret that was removed and added again did the same.

**Fix.** A port keeps the numbers of the last 32,768 such runs, and takes them for stale. A sender that still uses one is greeted and opens another, as after a restart.
Keeping the windows themselves would take a cipher's state for each relay that has ever joined.

**Cost.** At most 256 KiB a port, and one round trip when a relay returns.

**Test.** `Trunk.F950ARecordingDoesNotPassOnceItsSenderOrItsSecretHasComeBack` failed in both cases before the fix.
