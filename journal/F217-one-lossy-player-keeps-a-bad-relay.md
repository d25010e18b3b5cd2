# F217: one player with a lossy line kept a match at a relay that lost frames

**Found by** an independent test on real relays (`lossy-player-pins-bad-relay`), first as a wait of 1.05 s in a random run.

**How it showed.** Five players had views of 12 kB, and one lost 8% on its own line. The match rightly left an authority that lost a fifth of its frames. It stayed at the next one that did, and the others waited 1.2 to 3.1 s for a confirmed tick.

**Cause.** After a handoff for trouble, the successor blames the players' lines, by the fix of K23. That ended only when no player had lost frames for 3 s.

**Fix.** It ends once the losers have been no majority for 3 s. If most players have lost frames at this relay too, it takes three quarters of them to be well.

**What failed.** To end it in both cases as soon as the losers were no majority. Where most players lose 8%, their reports waver about the limit, and a match moved 6 to 11 times a minute where it had moved twice.

**Cost.** In 18 runs of a minute with most players at 7 to 9%, matches moved 61 times in all, where they had moved 42 times. The longest wait was the same.

**Left.** Once most players have lost frames at two relays in turn, the blame stays for as long as over a quarter of them lose some. One of two or three is enough.

**Test.** `BadLines.OnePlayersOwnDoesNotKeepAMatch...`, which fails without the fix.
