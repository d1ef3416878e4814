# A lifted `--at-least` overtook an earlier tag

A tester (a model) who wrote none of the code found it. A battery was tagged, and its override then lifted. It was briefly written -10 kW, by the plan from before the tag.

**Cause.** The gateway took lower to be safer. A lifted upper bound waited for the output to reach the newest plan, and a lower one ended at once. A plan that had come early was likewise kept only from raising a value, unless the output had `take max`.

**Fix.** Both bounds of a lifted override now wait, and an early plan moves a value neither way. The exception is a cut: a `limit` may always fall, and so may an output with `take min` as far as 0.

**Cost.** Other outputs wait for a manifest's last part in both directions. A cut can still overtake an `--at-least` that is on its way, since to delay it is the greater harm.

**Test.** The story `a_lifted_at_least_overtakes_an_earlier_tag`, `a_lifted_lower_bound_holds_until_the_output_is_on_the_plan_that_was_saved_before_the_lift` and `a_plan_that_comes_early_passes_no_lower_bound_that_is_on_its_way`.
