# F1815 to F1817: three wrong explanations

[A tester](tried-again-explanations.md) found all three on real relays.

## F1815: a relay's narrow line passed for its players' own

A wait was the mesh's only if most others began to wait at about the same time. A full line drops at random, so its players wait by turns.
It was worse than reported. In the simulator, two matches of ten sound players had their relay's line cut for 8 s, to four rates, with two buffers and four seeds.
These are the shares of all waiting that were called the players' own. The last two columns are the opposite error: the share of truly own waits that were no longer called so.

| A wait is also the mesh's if | Five sites | A lone relay | 3 of 10 on mobile lines | All 10 on them |
|---|---|---|---|---|
| Before | 11.3% | 40.9% | 0 | 0 |
| Most others, and at least two, waited within a second or have worsening paths | 3.1% | 0.5% | 0 | 10% |
| The same, with a third for most | 2.2% | 0.1% | 1% | 50% |
| The relay's link was tight within a second | 0 | 40.9% | 0 | 0 |
| **The second and the fourth** | **0** | **0.5%** | 0 | 10% |

The second and third rows of five sites also counted a second after each frame that the relay skipped for its own sake, which by itself gave 6.0%. The fourth does that better.
Asking whether a third or half of a whole thread's paths worsen changed nothing, since these threads send too few frames to testify.

On real relays, with a line cut to 0.5 Mbit/s, one run before had 133 of 2,221 ms as own and one `both`. One after had 0 of 4,869.

**Left.** A lone relay has no trunks by which to find its link full, and in a match of two no "most others". There 30 to 48% of such waits are still called the players' own.

## F1816: an old client's loss

The relay cannot count what a client does not tell it. So it must know which clients tell, and say "unknown" or "at least" of the others. Their verdict is never `fine`.

| Option | |
|---|---|
| A new client sends `Losses` three times even with none lost | Built first. It costs three datagrams and a logged flag for every player, and those shifted four seeded stories. One was a real fault: see below. |
| **A client that has had no frame names frame 1 of epoch 0** | Built. Relays ignore that field in another epoch, it costs no byte, and it cannot be lost, since no frame is sent until such a message has come. Only an old client costs an entry in the log. |

**Found on the way.** Loss up was counted only on `Inputs`. Any other message that they overtook stayed lost for good. The first option's extra datagrams made a clean line read 0.1% in 37 runs of 60, where it had in 3. Every message that reaches the session is now counted.

0.7.0's own library, on today's relays, now reads "unknown down".

## F1817: the round trip under jitter

The guess was right, and half of it. Only the newest frame is acknowledged, and only an acknowledgement with news is timed, so each direction counted just its lucky datagrams.

| Jitter each way, simulated for 60 s | 12 ms | 35 ms | 80 ms | 150 ms |
|---|---|---|---|---|
| A steady line of the same mean | 27 | 50 | 95 | 165 |
| Before | 26 | 43 | 62 | 84 |
| Timing acknowledgements with no news, alone | 26 | 44 | 75 | 119 |
| `up::Arrival` alone | 26 | 49 | 84 | 131 |
| Both | 26 | 51 | 97 | 165 |

`Arrival` names the first frame to come after a timer, whatever its luck, and the newest at that time. The relay knows when it sent both, so the difference has no share of the way up in it, and the two corrections add.
It goes four times a second, and only while frames overtake each other. On real relays a mean of 162 ms read 153 and 156, where it had read 79 and 82.

Two others were dropped on paper. A ping every 2 s from every client is as true, but a short match gets eleven samples, and one stall among them adds 36 ms. And a client cannot time overtaken frames by their heads, since a jittery player is held back.
The controllers still see only the quick datagrams, which is what they want. An old client's round trip is told as "at least".
