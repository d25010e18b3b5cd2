# Sites have ids (F1121, F1123, F1240, F1242, F1247)

## The problem

A match with `sites` knew its sites by name, and an operator may change a name. Up to 0.7.0 each seat guessed from a site's relays and their addresses
whether an edit was a renaming or a move. Each release found edits that fooled the guess ([F62](F62-renamed-site.md), [F856](F856-renamed-sites.md),
[F920](F920-renamed-sites-held-a-drain.md), [F1121](F1121-a-freed-name-was-not-followed.md), [F1123](F1123-exchanged-names-admitted-an-excluded-site.md),
[F1247](F1247-a-founder-renamed-backwards.md)), and five stayed open. Three of those put a seat at an excluded site.

No guess can be right. Renaming a site a relay at a time, and moving its relays one by one to a new site, are the same sequence of files.

## Options

| Option | Verdict |
|---|---|
| More evidence for the guess | The files hold no more. The guess had grown to 293 lines, with digests in every snapshot, creation and invitation. |
| An id that relays draw and keep on disk | It needs no line from the operator. But which site of a new file gets an old id is the same guess, and relays would have to agree on it. |
| A required `id` | Every existing file would stop working. |
| **An `id` that defaults to the name** | Built. No file changes until a site is renamed, and homes hash the same string as before. |

`Site::name` stays the id in all the logic, and `Site::label()` is what people see. Names become ids as the API reads a request, and as a relay applies to join.
A seat needs the authority's file and the recruit's own to give it the same allowed id. Nothing is inferred, so neither the order of edits nor skipping some can matter.

## The forgotten line

An operator who renames a site as in 0.7.0 would make a new site, and limited matches would lose the old one. So `objection_to_site_ids` refuses a file that has a relay
at another id than before, unless that id is written out. A start compares with the present roster in `layout`, and a reload with the running file.
The message gives both lines: the one for a renaming and the one for a move.

Former rosters are not compared. They hold the old names of sites that were renamed under earlier releases, and are read as they always were.

We considered letting a relay move without the line to a site that keeps one of its recorded relays. Two sites that exchange names a relay at a time pass that test at every step, so it was dropped.

## What it costs

- Moving a relay to another site needs one line, once.
- An id is not accepted in place of a name. While a renaming is being reloaded, a backend's `sites` and `pin` get 400 from relays that have the other name, as before.
- A relay that restarts at another site id takes no seat from an authority that has yet to reload. Before, it did if the old name had gone from its file.
- A new site with the name of a removed one, and no `id`, is that site to a match that still runs. The file says so, and the manual warns of it.
- `layout` has no entry relays. A site of only those can change its id unasked, which drains its joined relays and costs no seat.

A renaming no longer restarts a relay, moves a result or drains a joined relay. Snapshots of limited matches are shorter by their digests, and a seat's turn has one comparison less.

## Tests

The old tests of the guess went with it, since their renamings are now moves. In their place:

| Test | What it demands |
|---|---|
| `RandomEdits.*` | 1,000 walks of 12 edits by an operator who writes an id only when a refusal asks for it. Sites take each other's names and those of removed sites, and relays come, go and move. After each edit a match admits exactly the relays of its true sites. The old walk allowed losses, and never reused a removed name. |
| `RandomRenamings.*`, `ARenamedSite.*` | The same in the simulator, with restarts, and with every relay on a different file. |
| `SiteIds.*` | On real relays: the refusal at a reload and at a start, a renaming by reload alone, no id in any reply, and a `layout` with former names. |

Six real relays of 0.7.0 saved 20 results, restarted with two sites' names exchanged and a third renamed, and were killed while each `layout` still had both rosters. This release started on those folders with the same file, and served all 20.

Two scripts for earlier bugs move a relay to another site, which is now refused without an id: `moved-relay-takes-forbidden-seats` no longer sets up, and `other-file-drain-loses-results` holds without making its move.
Their copies differ only in writing every site's `id` out, and both hold.
