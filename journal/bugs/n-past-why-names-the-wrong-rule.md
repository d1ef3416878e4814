# `why --at` blamed a curtailment on the rule that had lifted it

**How it showed.** A cap of 0 kW lasted for 3 s. The account of that time said that the inverter was held to 0 kW "by the rule" that gives it its whole rating.

**Found by** a tester.

**Cause.** The rule is worked out from the readings with which a period ends, and was named for the period's lowest limit too.

**Fix.** A rule is named only for a limit that was in force at the end, and only if it gives a limit itself. Otherwise the account says that the rule is not known. Two
siblings told a whole period by its last value: a limit that moved, and any other output. Both now give their range.

A second cause gave the same answer. A record's time is in whole seconds, so a change that came just after a period was taken to have been in force during it. A revision now counts
only from a second after the end of its record's second, and a record's time is used only if it fits what the historian saw itself. A rule is not named if it gives a value far from the one in force,
as at a site that had yet to get the revision.

**Cost.** A period that ends within about 2 s of a change has no rule.

**Test.** `a_limit_is_not_blamed_on_a_rule_that_won_only_after_it` and `a_moment_is_explained_only_by_a_revision_that_was_surely_in_force`.
