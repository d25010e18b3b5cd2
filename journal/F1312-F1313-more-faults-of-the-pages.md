# F1312, F1313, and what was left of F737 and F738

**Found by** a tester, in Chromium on real relays.

| Fault | Cause | Fix |
|---|---|---|
| A joined relay's clean drain read "may have failed" after a minute in a hidden tab, and "Not found" after a reload | `departed` has only ids, for a minute, and a fresh page knows no id | The status keeps the last 128 with their names. `departed` stays as it is, since `drain --wait` needs all of a large scaling down. |
| A site whose seats were all dead read "0 led, 0% busy" | Its entry relay counted as heard, and unknown figures were printed as 0 | "only entry relays heard" |
| An entry relay's healthy row said "unknown", and its page did not say what it is | Null meant both "not known" and "has none" | A dash, and a line on its page |
| A drained relay made the count of matches "≥ 8" | It counted as unheard | It hides no match, so it does not |
| A kicked player read "place open" | The API has one flag for both | A place with a name or a join was kicked. One with neither still reads as open. |
| The report's gaps did not say that they are wired players' | | They say so |
| An entry relay's death had no point | Its gaps were left out of the timeline | They are in it |
| One freeze had two points | It was dated by its fault and by its last frame, in different seconds | Points of one match that overlap are one |
| A fault named relays that had not started, a `grow` was shaded to the end, and a late label was cut off | | The page leaves those relays out, draws a `grow` as a moment, and moves the label left |

**Left.** F1314, the demo's refusals with all three sliders at their ends, was not looked into. The entry relay's line and its point have no test.
