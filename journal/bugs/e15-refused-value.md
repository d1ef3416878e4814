# E15: a device that refused a value kept the one before for ever

**How it showed.** The rules asked for 0 kW, which the device would not take. It stayed at 5 kW, since the lease of the refused
value was renewed.

**Found by** a review.

**Cause.** The driver only reported the refusal, and tried the same value again.

**Fix.** It writes the fail-safe in place of a refused value, and tries the value again each second. It does the same for a device
that acknowledges a value and still has the one before 2 s later.

**Cost.** One refusal costs up to a second at the fail-safe.

**Test.** `a_device_that_refuses_or_ignores_a_value_gets_its_failsafe_and_the_value_once_it_takes_it`. The first case now passes.

**Since.** A tester found that a slow device spent every write on the refused value, and that an ignored value got no fail-safe
after a restart. The fail-safe now arrives before any further try. The tests are
`a_slow_device_that_refuses_a_value_gets_its_failsafe_before_the_next_try` and
`a_device_that_ignores_its_first_value_gets_its_failsafe`.

Another tester found that this took a device which only rounds its first value for one that ignores it, and left it at its fail-safe for good if it rounded that
too. A device now ignores its first value only if its registers have never moved, and a fail-safe that it has rounded counts as having arrived. The test is
`a_device_that_rounds_its_values_and_its_failsafe_is_not_left_at_that`. One that already holds the rounded value when its gateway starts still has a second of fail-safe.
