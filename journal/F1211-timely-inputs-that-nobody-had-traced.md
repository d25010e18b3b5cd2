# F1211: wrong answers that nobody had traced

**Found by** [the last check of 0.7.0](last-check-of-0.7.0.md), in four simulated runs and two trials on real relays. The four runs are now traced, and no product code changed.

| Seed | Cause |
|---|---|
| 721007617 `--entries` | The auditor was wrong: [F1230](F1230-the-auditor-convicted-an-overtaken-frame.md). |
| 721014060 `--entries` | The auditor was wrong: [F1231](F1231-the-auditor-missed-a-slip.md). |
| 720024368, 723018063 `--world` | [F641](F641-a-successor-without-links.md), which is open. |

## The two lost inputs are F641

Each heir had restarted over 2.5 s before. But each still lacked one player's link, and the inputs that "reached" it came up the link that it had forgotten.

| Seed | Why the player had no new link | Why that seat led |
|---|---|---|
| 720024368 | The relay could not hear players for 1.6 s after its restart. By then the client greeted only once a second, and it had its link 24 ms before the election. | The other seat had been cut off, and called its own line bad. |
| 723018063 | One burst of loss took all ten Welcomes. The simulator counts a burst in datagrams, and that way carried nothing else. | The other seat had been paused, and its log lagged. |

So all four runs in 110,000 that lost a timely input were F641. It can cost a player all its inputs of the pause, and the README now says so. A trace now shows each new link.

**Not fixed.** Quicker greetings would narrow the first case and do nothing for the second. The cure is still to seal inputs so that any relay can read them, which changes the player protocol.
`TimelyInputs.F641OutliveATakeover...` is the test that is expected to fail.

## Left

Neither trial has repeated, so neither has a test.

- **Seed 5007.** The relay had just woken from a pause, and logged a full socket. The promises allow for a dropped datagram, but a drop is not proved.
- **Seed 4007.** A joined relay that had restarted ignored one player's direct datagrams for 1.4 s. The client had one interface, and two paths to that address under two ids.
  A relay closes a link only at a player's fifth, and the record does not show how many there were.

40,000 fresh seeds from 730000000, 731000000 (`--entries`), 732000000 (`--joined`) and 733000000 (`--world`) broke none of promises 1 to 4. Two resumed slowly (K21) and six recovered slowly (K29).
