# An area that could send but not receive lifted the cut of its timer

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** A grid-wide timer had ended, and held every inverter at 0. Its area then could send but not receive. After 3 s the other areas had full power, by rule, at 1.2 pu.

**Cause.** A twin of the root was in that area. It lacked the other areas' readings, and answered `failsafe`, which [tended the timer](a-state-with-no-commands-was-a-sound-reading.md). So that was reported as a sound 0 to the real root, which had every reading.

**Fix.** A `failsafe` tends no timer, so one that nobody has watched for 3 s is missing, and what tests it fails safe. Where the `failsafe` was right, that costs nothing: each test of a timer reads its atom too.

A missing timer's own command is `failsafe`, since its rule for `next` reads it. But it is missing only in the present. The past that frames carry still has its row, and its gateway already runs the rules on that. It now takes the command of the newest moment.
`why` blames such a timer only if it finds no missing sensor and no fault.

**Tests.** The story `a_deaf_area_lifts_the_cut_of_its_timer`, and `a_timer_that_nobody_could_watch_is_missing_until_it_counts_again`.

**Cost.** After a required reading has been missing for 3 s, outputs that test a timer on it wait one more round of their scope.

**Tried.** Discounting only the fail-safes of a site with no parent did nothing, since the twin is a root. Writing the rule for `next` without the timer would have changed what the reference gives, and every plan with a timer.
