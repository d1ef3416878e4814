# An override started a battery under a stop

A tester (a model) who wrote none of the code found it. A stop held `discharge` at 0. `override --at-most -5` then had the battery charge at 5 kW.

**Cause.** A stop was folded with the other overrides as one more pair of bounds, and where two disagree `at_most` wins. That is right only for a `limit`, where lower is safer. The reference made the same fold, so the judges agreed with it.

**Fix.** One function, `bounds_of`, gives an output's bounds to the gateway, the keepers and the inspector. It folds the other overrides first, and brings what they allow within the stop's. The reference applies stops last, by its own code.

**Cost.** None.

**Test.** The story `an_override_restarts_a_battery_under_a_stop`, and `a_stop_bounds_whatever_the_other_overrides_give`.
