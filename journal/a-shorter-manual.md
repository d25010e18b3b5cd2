# A shorter manual

**Problem.** The pages of `docs/` had grown to 56,500 words. Each mended bug had added its exception, so an operator had to find what to do among cases that
the relay deals with by itself. The figures of one old release stood in `verification.md` and `audit.md` as if they were today's. The aim was 35,000 words with the README.

**The test for each sentence** was that of [the earlier readings](reading-the-docs.md): would a studio or an operator act differently for knowing it? Shortening sentences was not an option,
since that had once made the manual unreadable. We kept every page and nearly every heading, because error messages, comments and released changelogs point to them.

| What left `docs/` | Where it is now |
|---|---|
| Calls, events and limits that the C headers give in full | Only in `include/tidewater/` |
| Options of the commands; types and rare keys of the API; the meaning of each metric | Only in `--help`, `openapi.yaml` and `/metrics` |
| What to do about rare warnings, such as `going_back` and `not_listed` | The log line's own `advice` |
| The rules of the simulator, the checker and the audit | `lab/sim/README.md`, `lab/check/README.md` and `audit/README.md` |
| How to write a story, and to mark a known bug | `tests/README.md` |
| Comparing builds, the simulated house, media, and most of a trial's report | `lab/README.md` and `lab/report/README.md` |
| The `sqlite3` line for backups with its warnings, and deleting `layout` to give consent | The commands `backup`, `restore` and `give-up` |
| The seeds that failed on 0.7.0, and the audit's sweep of 0.6.0 | [last-check-of-0.7.0.md](last-check-of-0.7.0.md#seeds) and [last-check-of-0.6.0.md](last-check-of-0.6.0.md), which had the sweep already |
| Thresholds, internals and exceptions on which nobody acts | [rules-behind-the-manual-0.8.0.md](rules-behind-the-manual-0.8.0.md) |

About 6,000 words only moved, to the READMEs of those who work on the code. The package does not install those.

**What did not shrink.** `protocol.md` is a fifth of the manual, and each of its sentences is a field or a rule of an outside client. `promises.md` is the exact terms, and `tutorial.md` is mostly commands. None of the three was shortened.

**How we looked for losses.** A script listed every name in code type that had left the manual, and was in no header, schema or README. That brought back the keys for secrets in files, the limit on file sizes,
`give_up_seats` and the place of the licence notices. Another copied to the file of rules each old passage with a sentence that the new page does not cover, judged by shared words. It can miss a clause, and the old pages are at 3a2e421f.
