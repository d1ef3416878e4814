# `why --at` blamed the rules for a stop

**How it showed.** For a time at which only a stop held an inverter, the answer was that the rules had, or that a bus was close to its limit. This is
row H7 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The sentence had no case for an override. And a gateway counted overridden time as the rules', so a stop that was lifted before its period
ended left no trace.

**Fix.** A period ends with the time for which each output was overridden, and the files have that as `override_s`. The sentence gives it, and then
names no rule or voltage. A period of an earlier build reads as having none, and its last source still shows an override. An earlier historian ignores
the added bytes.

**Cost.** One byte in each period, and about four for each overridden output. The sentence does not name the override or its owner, and points to
`poletop history` for those.

**Test.** `an_override_is_not_put_down_to_the_rules_even_if_it_was_brief_or_an_earlier_build_summed_it_up`.
