# F1200: a head held an input that its record called deferred

**Found by** a rerun of the outside script `prediction-drops-late-inputs` on a busy machine: 2 of 571 predictions had one input too many. It held in 35 more runs, even with pauses.
With inputs 60 to 130 ms late and a pause of up to 120 ms several times a second, it showed in one run of 32.

**Cause.** A late input is deferred by not asking for its replay. But if a replay was already due, and had not yet read that tick's entries, it stepped the input anyway. That happens when a turn
releases earlier inputs and then cannot step, because the game's process is late. The record still called the input unstepped, so the client applied it again to the next frame or two.
No confirmed state was wrong.

**Fix.** An input for a tick that a due replay has yet to read is not deferred, since it costs nothing. A replay that was lost with its process reads every tick again, so it releases all deferred inputs.

**Not chosen:** releasing everything whenever a replay would reach a deferred input. With two late players, a long replay on a busy thread would then start again in every tick.

**Cost.** A tick takes 90,754 instructions, where it took 90,381.

**Test.** `RefereeTest.F1200AHeadHoldsJustTheInputsThatItsRecordCallsStepped` failed at its second seed before, and passed 5,000 after. The script with pauses then held 48 times.
