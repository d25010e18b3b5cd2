# A feed of a game's events for its backend

**This is a design. None of it is built or tried.**

- **Source.** The ledger already numbers every sealed event, joins and leaves among them (`Ledger::events()`, `EventNumber`), the same on every seat. Add an audience `TW_AUDIENCE_BACKEND` (ABI 5 is unreleased), which sessions and spectators skip, and a creation key `feed: true` (marked part of MatchSpec), so other matches pay one branch.
- **Limit.** Decide it in the ledger, from the log alone: a bucket of e.g. 2 events and 512 bytes a second, burst 64. Events past it become one `dropped: n` item, so there is no silent gap and no match is lost. Joins and leaves are never dropped (kJoinRate bounds them). 120,000 matches at 4,000 a second is one event per match per 30 s, so the limit protects the keepers only with a mesh-wide refusal of `feed: true` too.
- **Path.** At each commit the authority reports items below `gate.committed().next_event` to its control plane, which batches all matches' items every ~100 ms to the feed's keepers (`keepers_of(homes)`, control/endings). When two sites have them, the authority logs `entry::Fed{through}`; seats keep unfed items as they keep `heard_until`, and a successor resends from the last `Fed`. Repeats are dropped by (match, item number), and a keeper takes an item only after its predecessor, which gives order for each match.
- **Store.** Reuse the endings log (chain, cursor, pull between keepers, `missed`), as a second table with its own short retention (an hour: 14 M rows, so store one row per batch and not per event; results.db needs a migration test). A lost match ends its items with the `presumed_lost` ending; a result should carry the item count so a reader can tell that it has them all, and saving must not wait for the feed.
- **API.** `GET /v1/events?cursor&limit`, scope read, filtered for limited tokens as endings are; payload as base64 plus text if UTF-8. Add a long poll, or backfill waits a polling period. `tidewater events --cursor-file`. The example backend answers `left`/`timed_out` with `replace`, with `order_id` = match + item number, so a repeat after its own restart is harmless.
- **Hardest parts:** keeper change under a new mesh file; the tail of a match that ends before `Fed` commits; `Overruled`/`Withdrawn` (only sealed and committed ticks may be fed).
