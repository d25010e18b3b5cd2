# The launch again

[The second try](holding-the-launch.md) missed every term but the results. This entry takes its misses one by one. Each question was written down before its machines were taken.

## The first question, for 20 machines

The second try's summaries say when matches moved, but not why. One machine has no tunnels and no hosts that take its cores, and its rehearsals have no such moves.

1. **Which rule hands matches off with no fault near?** A build that logs each handoff's cause runs `region.toml`, whose 20 machines are the fewest that make a region.
2. **At how many matches a machine do they stop, and the waits with them?** It runs 420, as the launch did, and then 300.
3. Do ten seconds of spinning tell which hosts will take most?
4. Added after the first run, which showed the tunnels' threads waiting for cores behind the bots: do the moves stop if bots give way?
5. **Does spreading the replacement of a lost site's seats over a second shorten the waits (F423)?** One machine never showed that stall. Frankfurt dies six times, with and without in turn. That run also tries the default rule for real time.
6. Added after the second run, which found F631: does its mend stop the moves between sound machines? The run for question 4 failed to start, so this one, at 300, has bots that give way in every other 20 s.

## The second question, for 256 machines

**With F422, F421 and F631 mended, do 48 sites carry 61,440 matches through every fault, on the launch's terms?** Only a fleet of several regions can show that the others are spared a site's death.
The mock would admit 107,500, but it has no tunnels or hosts. Today's 20 machines admitted only 332 each, and were free of refusals at 240, which is this load. Fewer machines would only hold a smaller launch.

## The third question, for 28 machines

At that load no region was ever full, so F422's mend has run only in the mock, which has no entry relays and guesses what a far match costs. **When Frankfurt's death overfills Europe, does another region keep its load, and does Europe get its own back?**
It takes `region.toml`'s 20 machines and the smallest second region, of four sites with two each. They are asked for 380 matches a machine.
