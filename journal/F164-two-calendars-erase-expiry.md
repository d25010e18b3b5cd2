# F164: two calendars that were behind erased the mesh's expiry date (now part of F123)

**Found by** an outside test of the fix of [F123](F123-backups-outnumber-marks.md).

**How it showed.** Results expired, the retention was lifted and backups were restored. Two relays of five then started first, with calendars a day behind. From then on all five gave the results out.

**Cause.** Raising the date took most of all sites. Dropping it took only the two in reach, and that correction outranked everyone's right date.

**Not fixed.** That date is gone with F123's fix, so these results come back with right calendars too. F123's tests, which are expected to fail, show it.
