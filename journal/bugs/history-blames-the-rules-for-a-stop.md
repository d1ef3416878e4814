# `why --at` blamed the rules for a stop

**How it showed.** For a time at which only a stop held an inverter, the answer was that the rules had, or that a bus was close to its limit. This is
row H7 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The sentence had no case for an override. And a gateway counted overridden time as the rules', so a stop that was lifted before its period
ended left no trace.

**Fix.** A period ends with the time for which each output was overridden, and the files have that as `override_s`. The sentence gives it, and then
names no rule or voltage. A period of an earlier build reads as having none, and its last source still shows an override. An earlier historian ignores
the added bytes.

**Cost.** One byte in each period, and about four for each overridden output.

**Naming it.** At first the sentence only pointed to `poletop history`. Now a period also has the name, owner and reason of up to eight overrides that held an output, and the files have those as `overridden_by`.
The historian's own looks would have missed a brief one, and the keepers' records do not say which devices one covered. It costs another byte in each period, and the length of those words for each override.
The tests are `a_period_names_only_the_overrides_that_held_an_output_though_they_have_been_lifted`, and the story `history_blames_the_rules_for_a_stop`, which now asks for the reason.

**Test.** `an_override_is_not_put_down_to_the_rules_even_if_it_was_brief_or_an_earlier_build_summed_it_up`.
