# `why --at` blamed a curtailment on the rule that had lifted it

**How it showed.** A cap of 0 kW lasted for 3 s. The account of that time said that the inverter was held to 0 kW "by the rule" that gives it its whole rating.

**Found by** a tester.

**Cause.** The rule is worked out from the readings with which a period ends, and was named for the period's lowest limit too.

**Fix.** A rule is named only for a limit that was in force at the end, and only if it gives a limit itself. Otherwise the account says that the rule is not known. Two
siblings told a whole period by its last value: a limit that moved, and any other output. Both now give their range.

**Cost.** None.

**Test.** `a_limit_is_not_blamed_on_a_rule_that_won_only_after_it`.
