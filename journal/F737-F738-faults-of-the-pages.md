# F737 and F738: what the console, the report and the demo got wrong

**Found by** a tester, in Chromium on real relays.

| Fault | Cause | Fix |
|---|---|---|
| An idle entry relay halved its site's load, and doubled its spare cores | Sums took every relay | They leave entry relays out, unless there are no others. Entry relays are marked. |
| A joined relay's clean drain read "Not found", like its death | The mesh forgets it as it leaves | Its page remembers its id, and looks for that in `departed` |
| A joined relay's page spoke of its disk | | It has none, so the page does not |
| "took over from" ended in nothing | The other relay had left | It says so |
| A `#token=` link failed if the token had `"`, `<` or `&` | Browsers escape those, and nothing undid that | The token is percent-decoded |
| A token that is limited to games got "State unknown" | 403 counted as doubt | "Not allowed" |
| The report named one end of a cut link, and no spectators | `report.json` lacked the first, and the page the second | Both are there |
| The demo's sliders took the arrow keys | They kept the focus | A slider gives it back after a click |

The first version also showed what it remembered while the mesh could not be asked, so a relay that had long restarted read "Drained". A tester found that. The page now says "State unknown".

**Left.** Labels of faults that start together overlap in the report's charts. A second tab of the demo overrides the first one's sliders.

**Cost.** A token that itself holds `%` and two hexadecimal digits must now be escaped in a link.

**Tests.** Those named F737 and F738 in `tests/web` each failed without their fix. The wordings and the spectators' table have none.
