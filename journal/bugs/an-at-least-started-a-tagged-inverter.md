# `--at-least` started a tagged inverter unasked

**How it showed.** Row O13 of the list of a79917ef. An override on a feeder took a tagged inverter from 0 to 4 kW, and said only that it was confirmed.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Nothing compared an override with the facts.

**Fix.** The leader runs the output's rules without their conditions on readings, once with each fact's rows and once without. An `at_least` is refused if a fact gives a covered device a lower candidate, unless its `shelve` names the fact. The command line asks, or takes `--yes`. A row that is put later, for a device under an `at_least`, gets a warning.

Asking whenever some fact bears on the output, as a deploy's check does, was rejected, since any ceiling would have stopped every script. Looking at the present setpoints would miss a device that is out of reach, and cannot tell a tag from a rule's own cut.

**Tests.** `an_at_least_overrules_a_fact_only_with_leave`, and the story `at_least_beats_tag_silently`.

**Cost.** An `at_least` binds the grid and runs the static views beneath its output, and other new overrides wait for that. The stop does not.

**What is left.** A fact that acts only through a live view is not found.

**A tester of this fix** (a model) hid a tag behind a rule that could also give 0, and behind a second fact. Candidates are now compared rule by rule, and each fact is also tried alone. The story is `at_least_beats_a_tag_beside_a_trip_rule`.
