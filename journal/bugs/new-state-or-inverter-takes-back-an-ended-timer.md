# Adding a state or an inverter took back a timer that had ended

Found by a tester (a model) who wrote none of the code, on real processes: row V5 of the list of a79917ef. Inverters that a timer held at 0 got full power for the timer's whole length,
after a deploy added a state to its atom, or `grid put` added an inverter. The atom held throughout.

**Cause.** What a plan adds has no past, so the atom seemed to have held only since its first row. An ended timer overlooked only what came before the plan did, and that row is just after.

**Fix,** in `gateway/src/states.rs`.

- A new state has had its first row for as long as its gateway has been watching. Otherwise an `optional` one would show a real dip.
- When its atom changes, an ended timer overlooks whatever is *unknown* until an answer first shows the new atom to hold. That covers a new inverter's sensor too. A dip that is seen after the plan came still counts.

An allowance of a millisecond for rounding would have cured the script, but not a state at another gateway, whose plan comes later.

**Tests.** `a_timer_that_has_ended_stays_so_when_a_deploy_adds_a_state_to_its_atom` and `..._when_an_inverter_is_added_to_its_atom`.

**Cost.** None.
