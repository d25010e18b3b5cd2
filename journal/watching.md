# A cheaper watch, and two processes with one name

## Probes

**Problem.** Among 1,000 real relays the control plane took 2.9% of a core, against 2% allowed. Its logic takes 0.5 to 0.8% in the mock mesh,
so I put the rest down to datagrams and the wake-ups for them: 240 of the 277 that an idle relay sent each second were probes and echoes.

Neighbours are now probed every 200 ms instead of 100, and the rest in turn at 20 a second instead of 40. A mesh of five relays or fewer
is unchanged. That alone took the news of a dead site 2.1 s to reach all of 102 relays, over the rehearsal's limit of 2 s. So news restores the
old rate for 2 s. It does so only once in 20 s, since the network of 1,000 was never whole, and there would always have been news.

## Matches reported lost

Seven of 1,866 matches were reported lost in that run, and all were in fact running or saved. I suspected the homes: a refresh is not
acknowledged, and three lost in a row make a match overdue. But a verdict takes the least silence of a majority of the homes. And at a loss high
enough to matter, relays call each other down, and each return has every match announced again until it is noted. With 70% of all datagrams lost for
40 s, none of 200 matches was presumed lost, with no change to the code. That leaves the lab's calls to a congested relay as the cause.

## Twins

A relay was moved and its old process left running. Both probed the others, who took each change of run for a restart: 510 in 25 s. The
mesh file says which is right, since only the process at its address gets our probes. So only an echo now changes the run that we believe
in. A run that keeps probing, while another keeps answering, is reported after 5 s. The twin cannot be told, since nobody has its address.

That stopped the flapping, and the match still did not return: the shards' pulses took the two runs for restarts as well. They now ignore
the run that was replaced for as long as its successor answers.
