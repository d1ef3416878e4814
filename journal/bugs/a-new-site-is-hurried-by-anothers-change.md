# A feeder that changes its site is hurried by another's change

A tester (a model) who wrote none of the code found it with the outside check, in the schedule `timers` on seed 967.

**How it showed.** Nothing had failed. A deploy gave a feeder to another pole, and four of its gateways failed safe for 0.24 s, while their old plan still answered.

**Cause.** An assignment carries the ages of its site's earlier changes, and a gateway must have each that it missed in force within 5 s. Those of a site that it has only now joined count too, though it had no part in them. One that is 4.5 s old leaves the new plan no time to answer.

**Fix.** A host notes the last slice of a site that lacked a gateway. The changes up to that one are not among those that the gateway is told it may have missed. It is told those of its former site instead.

The first form did that even at a host that did not know the former site. A deploy to both sites was then in force 0.4 s late, and `a_change_is_in_force_in_five_seconds_after_many_faults` failed.
So a feeder that moves to hosts which are all new to it can still be hurried.

**Tests.** `a_gateway_that_joins_a_site_has_missed_none_of_its_earlier_changes`, and the story `a_feeder_that_changes_its_pole_is_hurried_by_anothers_fact`.

**What is left.** Another tester (a model) found that `timers` 967 still broke P37 after the fix. With twelve poles in the area in place of two, the story showed in 3 moves of 6 on d9db07aa, and with a move to another area in 1 of 6. Not fixed. The story `a_feeder_that_moves_to_new_hosts_is_hurried_by_anothers_fact` shows it.

A gateway that has moved now also leaves its new site's earlier deadlines out by itself. The story then showed in 1 move of 6, for 0.04 s, where it had in 2. That was not traced.
