# W4 and W5: where the simulator looked away

**Found by** a review of the checks. No run failed: that was the trouble.

| It used to | Now |
|---|---|
| Hold a fault to the second only after 2 s of calm, only if all seats were within 150 ms, and never in a one-way partition of five seats | Any lone fault counts if the group is whole and the player was playing. Only the standbys' distance matters. Half as many faults again are held to the second |
| Expect play only for a player who could reach a whole majority | One seat of that majority will do, as the promise says |
| Report a wait at its first look past the limit | It follows the wait to its end |
| Stop checking leases for the whole run after a clock's fault, and drains too | Only the relays whose leases that can stretch are excused, for 2 s |
| Stop counting inputs from every trunk once a site was dropped | Only that site's, until every shard has the whole file again |
| Skip an input on a link that carried no frame afterwards | Only if the link had been idle, or was one of more than four |
| Judge few inputs around a slip of the clock | Each stretch between slips keeps its own clock. Two rules need none: what came before the first vote is owed its tick, and a record that refuses an input must itself show that the window had ended |
| Kill a drain 10 s after the end, and owe no result after 25 s apart | A drain that does not end fails the run, and the result is owed for five minutes |

**What then failed was the simulator,** three times. Of 10,000 seeds none showed a new fault of the product's.

- My rule for records counted the window in whole ticks, which at 128 Hz is 156 ms. It convicted 130 seeds of 4,000.
- Four seeds had an input that a relay passed up a trunk which the authority could not yet read: the sender had restarted, or had been
  dropped from the mesh file, and awaited a greeting. I first suspected the new clocks. The wiretap now keeps each receiver's end of a trunk too.
- Drains that used to be killed now ended, and five were convicted of taking the deciding vote of a match that was long dead. The rule counted
  crashes only up to the seat's last contact, which is right for a seat that is let go. One that leaves by itself after 15 s is now judged by what was true then.

With `--entries`, one seed of 3,000 waited 5.1 s. That is K22.

**Not done.** Reading the referee's clock directly would be exact, but the check would then rest on the product's own word.
