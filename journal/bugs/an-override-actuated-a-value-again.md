# An override actuated a value again

**Found by** a tester (a model) who wrote none of the code. It is part of row O15 of the list of `a79917ef`.

**How it showed.** With a limit of 2 and a fail-safe of 5, `--at-most 3` and its lift each sent a socket client 2 again, with `"new": true`.

**Cause.** The write carries the new fail-safe. The socket called an unchanged value old only if the revision had risen.

**Fix.** A value that the client still holds is not new, whatever gave it a new version. Keeping the old version was weighed, but a client that drops a version which it has seen would miss the fail-safe.
The plant now records each write that changed only the reversion value. `duplicate` lets exactly those by, where it excused one repeat as any override came or went.

**Tests.** The story `an_override_actuates_a_value_that_is_in_force_again`, and `a_value_may_be_written_again_only_with_another_reversion_value`. **Cost.** None.
