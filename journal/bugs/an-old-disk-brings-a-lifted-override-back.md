# An old disk brings a lifted override back

A tester (a model) who wrote none of the code found it with the outside check, in the schedule `amnesia` with `--dispatch`, on seed 2004.

**How it showed.** A gateway that had not restarted obeyed an override that was lifted 92 s before, as its neighbour started with an old disk. With an `--at-least`, both wrote 8 kW where the rules gave 2. That lasted under 2 s with a leader, and with none it did not end.

**Cause.** Controllers keep lifts only in memory. After a restart they take a piece from a gateway as they would from the keepers, and give it to the others at once. Those obey it even if it raises an output. So does the old disk's gateway, though its permit does not list it.

**Fix.** A piece with a lower bound that a controller has only from below goes up at once, and nowhere else, until it is offered from above or sent by the board's own keeper. The controller asks for that offer twice a second.
A gateway that starts shows its hosts such pieces at once, so their lifts usually come within its silence. Upper bounds, and so the stop, spread as before.

That left a race, which the story lost in 11 plays of 11 on a busy machine. So from a start's first permit, an `--at-least` of the disk's that it does not list bounds nothing for 3 s, or while its lift waits. If no lift comes the keepers have lost it, and it counts again.

**Tests.** `a_disks_at_least_that_the_permit_does_not_list_raises_nothing_until_its_lift_is_overdue`, `a_lower_bound_from_one_gateway_goes_to_no_other_until_a_keeper_has_sent_it_too`, `hosts_that_have_an_at_least_back_from_a_gateway_give_it_to_one_that_has_lost_its_disk`, and the story `a_neighbours_old_disk_brings_a_lifted_override_back`.

**Cost.** Controllers that have restarted, and reach no keeper, give no `--at-least` to a gateway that missed it.

**What is left.** The old disk's own gateway keeps the bound until a permit or the lift reaches it, so with no leader its fail-safe is raised. It cannot tell a lifted override from one in force.

**Since fixed by [manifests](../manifests.md),** which have replaced any waits and unit tests above. Hosts now store the manifest that ends the override, and a lower bound acts only under a manifest that names it.
