# A lift was refused as too old after a keeper's clock had stood still

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** The leader was paused with its clock for 8 s, just after it had saved an override. A lift that was sent meanwhile was refused as "meant for an earlier" override, though there had only been one. A repeat under its id is refused too.

**Cause.** `was_given_after` in `crates/control/keeper/src/overrides/lifting.rs` takes the lift's age, by the operator's clock, off the keeper's monotonic clock. So the lift seems to be from before the override.

**Fix.** If one machine sent both requests, [its own dates put them in order](../two-calendars.md#a-lift-and-a-clock-that-stood-still). A lift from another machine is still refused then, and a new one is saved.

**Test.** The story [`a_lift_is_refused_as_too_old_after_a_keepers_clock_has_stood_still`](../../testbed/checks/bugs/tests/clocks/a_lift_is_refused_as_too_old_after_a_keepers_clock_has_stood_still.py).
