# F856, F858 and F859: renamed sites

**Found by** a tester, with `old-rename-moves-limit`, `renamed-site-is-not-followed` and `renaming-every-site-blocks-drains`.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| F856 | A site was split, and later removed. Matches that were limited to it took seats at the part that had been split off. | Each former mesh file was compared with the present one by itself. Seen from before the split, this was a renaming. | `follow_renaming` gets all the former files. A name follows only the relays that had it *last*. So a shard also remembers the file before a site's removal. |
| F858 | After a renaming by the manual's steps, some limited matches stayed on two sites. | A seat followed renamings only when its own file changed. One that had reloaded before it was seated kept its authority's old names. | It follows them after each snapshot too. |
| F859 | With every site renamed in one edit, restarted relays took no seats, so drains waited and one crash lost the matches. | A relay refused any invitation that named another site for it. | For a match with no limit, it accepts a name that its own file lacks. |

**Cost.** Suppose that a site's only relay moves to a site that exists. Until the authority reloads, a match may then say `whole` with two seats at that site.

**Tests.** `ARemovedSite.F856...`, `ARenamedSite.F858...` and `ARenamedSite.F859...` fail without the fix.
