# An override sent an unchanged value as a new one

**How it showed.** Row O15 of the list of a79917ef. An override that bounded only the fail-safe had a client of the socket sent its value again, with `"new": true`. So did the lift.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The socket knew only one reason for a new version of the same value, which was a new revision.

**Fix.** A value that the client holds under a running lease is never new.

**Test.** `a_value_whose_failsafe_alone_changes_is_no_new_actuation`, and the story `an_override_actuates_a_value_that_is_in_force_again`.
