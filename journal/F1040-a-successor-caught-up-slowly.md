# F1040: a successor lost a round trip before it caught a seat up

**Found by** `LossyTrunks.AtTheLimitsATakeoverBetweenFarSitesTakesUnderASecond`, when another change drew its sixth seed again. It was listed under K21, as one takeover in twelve.

**Cause.** A successor knows from the votes where the other logs end. But it began there only if all that followed fitted one append of 4 kB. Otherwise it sent its own first record, waited to hear of the gap,
and then sent 4 kB a tick. Each loss began that again.

**Fix.** It begins where the shortest log ends, and until its first commit sends up to 64 KiB at once, unless its link is full.

**Test.** That story, which was seen to fail without the fix. On 48 seeds the takeover now takes 560 to 860 ms.

**Cost.** A seat whose log was not the shortest gets a few records that it has.
