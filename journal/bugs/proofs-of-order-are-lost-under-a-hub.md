# Proofs of order were lost under a hub, and outputs failed safe

**How it showed.** With [the rule against older readings](../no-older-cut.md), a few outputs failed safe at a deploy that joined feeders under hubs. So did up to 26 in healthy areas when another area was cut off, in 5 draws of 8.

**Found by** the simulator's tests.

**Cause.** The later cuts had no older reading, but nothing proved it, and a dark area holds dates and stamps back until it is given up. There were three gaps.

1. A host took what a twin had passed to be a second old, and so left it out of its frames as proved by dates. And news from forty sites starts a route at nearly every pass, so the 8 routes that a frame named covered only 0.3 s.
2. A frame that lacked any gateway could not be proved later by its dates.
3. A gateway dated a write by the readings that it had added itself, so the site's answer had to be later than those too.

**Fix.** A course gives the age of each route that it has passed. A frame names up to 16, for 300 ms longer. A source that lacks a gateway keeps a floor, which that gateway must clear when it returns. A gateway orders its own readings by their frames' ids.

**Tests.** `hubs_come_and_go_with_a_deploy_and_cause_no_failsafe`, `feeders_stay_on_their_plans_while_an_area_lacks_the_one_that_is_to_span_them_all`, `whichever_area_is_cut_off_no_inverter_of_another_fails_safe` and the tests of `part/src/routes.rs`.

**Cost.** Up to 56 more bytes in a frame while hosts take turns, and two for each route in a course.
