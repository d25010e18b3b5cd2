# F853: while a site was away, one fast clock dated every result

**Found by** a tester. One site of three was 50 minutes fast, and outvoted. Once another was drained, results' `started_at_s` and `ended_at_s` were 50 minutes ahead.

**Cause.** The calendars that could be the median may differ by an hour, and the later is taken. That is the safe side for expiry, but matches got the same date.

**Fix.** Matches go on by the date that was last agreed, as far as it lies between those calendars. Expiry is unchanged, and already waits longer by their difference.
Calling such a date not agreed was the other choice. But the fast relay would then have dated its own matches alone, and every result would have needed all its homes before it could expire.

**What is left.** A relay that starts during such an outage has no earlier agreement, and takes the later of two clocks. Nothing tells it which is right.

**Cost.** None.

**Test.** `Dates.F853...`. It failed without the fix.

## A relay that starts during the outage

While the sites do not agree closely, a relay that saw them do so says in its beacons how far that date is from its own calendar. One that has seen no such agreement takes it, within the same bounds as its own.
Beacons are about 7 bytes longer during such an outage, and no longer otherwise.

Keeping the calendar's last error in `layout` was dropped on paper. A reboot is just when a calendar is set wrongly, and a relay that trusted a slow one would date results early, and so expire them early.

**Left, and no fix is possible.** If every relay that is up has started during the outage, there are two calendars and nothing else. The same readings would come from a right one and a slow one.

**Test.** `Dates.F853AndForARelayThatStartsMeanwhile` failed without the fix. Its last check is expected to fail.

**Since then:** such a date is [shown as null](limits-attacked-again.md#f853-two-calendars-and-no-past), and the test has no mark.
