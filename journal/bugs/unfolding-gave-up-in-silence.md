# A tag behind views of many rules let go in fail-safe

A tester (a model) who wrote none of the code found it. In a program of 14 rules, a tagged inverter got its fail-safe of 1.5 kW when its sensor died. `check` had no warning.

**Cause.** The search for ways from an output down to a fact stopped after 64 steps, four views or 64 rules of one view, and took what it had for all that there was. Most steps went on ways through sensors, which can never be bounds. The search for latches did the same.

**Fix.** A way is dropped as soon as it reads a sensor that no view can take out, or no longer reads a fact, a schedule or a state. The tester's program now has 9 ways. The limits are 1,024 steps, 16 views and 1,024 terms, and a search that meets one says so. A new program is then refused. One that is in force keeps what was found.

**Cost.** A program with too many ways is refused, where it was accepted and unsafe. One with more than four views in a chain gains bounds that it lacked.

**Test.** The story `a_tag_behind_views_with_many_rules_lets_go_in_failsafe`, and the reference's `a_tag_behind_views_of_many_rules_bounds_the_failsafe_or_the_program_is_refused` with its twin for latches.
