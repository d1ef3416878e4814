# An override was confirmed by devices outside its bounds

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O12 of the list of a79917ef. `--at-least 3` was confirmed by 6 of 6 devices, while another override held four at 0.

**Cause.** The value was judged by all of the output's overrides together.

**Fix.** It is judged by the one that is asked about.

**Test.** `a_device_that_another_override_keeps_out_of_its_bounds_does_not_confirm_it`.

**Cost.** None.
