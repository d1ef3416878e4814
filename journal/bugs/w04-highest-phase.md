# W4: a high phase was never seen

**How it showed.** With phases at 225, 225 and 255 V, model 103 gave 0.978 pu, which is phase A, and model 701 gave 1.022, which is the mean. It is the third that trips the inverter.

**Fix.** `voltage(pu)` is the highest phase, and `voltage(lowest_pu)` the lowest. Columns are matched by name, so no program has to change.

**Options.** A setting for which phase to read would have left the wrong default. A column for each phase would make every program take its own maximum, and go missing on single-phase devices.

**What the first design missed.** It took the highest of whatever phases a frame had, since single-phase units show 0 or "not implemented" for the others. A tester pointed out that one
frame with only the high phase at 0 then lifts the cut. So the driver remembers which phases have given a possible voltage, and has no voltage while any of those is silent. It forgets them only
when the device's models change or the gateway restarts. Forgetting after a minute was turned down, since the lost phase would then be hidden again.

**Between lines.** Some devices give only such voltages. They are divided by the root of three for three phases, and by two for split phase. That hides some of an unbalance, so it is only a
fall-back. A single-phase unit across two lines could be on 120/240 or on 120/208, and no divisor suits both, so its voltage is taken as it is.

**Test.** `an_inverter_gives_its_highest_phase_and_its_lowest`, `no_glitch_of_an_inverter_is_taken_for_a_reading`, and twelve forms in `measurements.rs`.

**What the fix broke.** A tester saw that the low-voltage alarm, the history's least voltage and the console still read only `pu`. That is now the highest phase, so a low phase A, which used to be seen, was not.
The alarm and the history now take `lowest_pu` too, whether or not the program declares it. The console's live views show only what the program reads, so they need it declared.
And a terminal that is not wired, but shows a volt or so, had made `lowest_pu` almost 0.
