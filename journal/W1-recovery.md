# W1: recovery passed on one good half second

**Found by** the review of the checks. A run had recovered if any half second of eight looked right. If none did, it was compared with a twin
that had no faults. Once a relay's budget was spent, 7.5 frames a second passed, and with a budget and no baseline anything did.

**Now** a spell of 2 s must look right, against a baseline of 1 s. The twin is gone. Under a spent budget each player is due three quarters of
what the match's players get on average, and never less than before.

**What the twin had excused.** I kept it for one sweep, only to print its opinion. Of 15,000 seeds none needed it, and of 4,000 with `--entries`
one did, for traffic. In 6,000 more, one failed that the twin would have failed too. I blamed a late player's rewinds, and was about to call the check unsound, but the frames' bytes
were the same before and after. The rest was on no link that a trace shows. After that day's changes to probing the seed passes, with one relay sending
600 kB/s on its trunks for a moment. So it was most likely a probe of the link that went on for all ten seconds.
