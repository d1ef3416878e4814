# A dropped output stays in the plan

**The problem.** When a deploy dropped an output, only the gateway's disk knew that it was owed a fail-safe. A disk may be old, so hosts stored which leases had ended, and the gateway weighed their word against its own.
That still failed in three ways: an old disk could undo an override for good, it wrote its own fail-safe when its hosts were old too, and a stop missed a gateway that had no other work.

**The choice.** The slice and the assignment list each dropped output, with its last fail-safe and the revision that dropped it. Overrides reach it as they do any other.
With no permit, a gateway only ends a lease: it leaves a device that shows a settled value within its bounds. The hosts' stored claims, and the gateway's doubts about them, have gone.

| other option | why not |
| --- | --- |
| Compile it as an output that no rule sets, or in a part of its own. | The program would have to declare a table that it no longer has, and a part of its own doubles a gateway's traffic. |
| Write the fail-safe at every start. | Someone may have set the device by hand since. A sound disk writes nothing. An empty or old disk, a move, an upgrade or an override writes it once, with a version. |

**Seen to fail before.** The story `stop_misses_an_idle_gateway`, on real processes, and five tests that were known issues. Two of those five are seeds that were never traced, 79800493 and 79800085, so their tests now try twelve draws each.
Seeds 79500051, 79500106 and 79500233, in which a tester (a model) who wrote none of the code saw version 0 follow a higher one, now pass.

**A wrong turn.** At first a start wrote nothing to an output that a deploy had declared `hold` meanwhile, so that an old disk could not replace a command. A reader of the changed tests pointed out that one
fault then left a leased value for good, at equipment with no timer. The fail-safe is owed again, and the tests that had lost that case have it back.

**A duplicate that was the plant's.** Seed 50000013 failed `duplicate`. One deploy dropped `limit` and moved three inverters to another gateway, which wrote their last fail-safe with a lease of 2 s, and was then killed and lost its disk.
Its next start wrote that fail-safe again, 3.9 s after the lease's end, and the record had no lapse in between. The first guess was that the product or the judge was wrong.
But the plant ran the equipment's timer only for devices that a gateway samples, and it gives a gateway none that the program no longer uses. It now runs that timer for every device that the gateway has written.
The gateway and the judge are unchanged, and no excuse was added: a value that is written again within its lease still fails. The write after the lapse is the one that the table above allows an empty disk.
It does give a device the value that it already shows. That start cannot tell whether the last one wrote, and sparing such a device would need a numbered write that reads first, which was not tried.

**What is left.**

- Equipment with no timer, and a client of the socket, cannot show that a value has settled, so they can still get an old disk's fail-safe. The outside check's `known`, with seed 1966 and 20 controllers,
  still breaks P15 and P1 in `old_disks_after_a_move`. It no longer breaks P10.
- A disk from after the drop passes for sound. If an override was lifted while it was down, the device keeps the bounded value.
- So can an output that is now declared `hold`, at such equipment, if every host has restarted too. Hosts no longer store what they remember.
- No alarm says that a gateway has written without a permit.

## Tests that changed

| test | change | why |
| --- | --- | --- |
| `an_old_disks_debt_is_not_paid_if_a_host_remembers_that_the_lease_has_ended`, `an_old_disks_debt_is_the_failsafe_of_the_last_plan_that_is_seen_to_lease_the_output`, `no_override_or_lift_brings_back_the_failsafe_of_a_disk_that_a_host_has_shown_to_be_old`, `nor_does_a_second_restart_forget_that_it_was`, `a_stop_reaches_an_output_that_was_dropped_before_it` | Deleted. | They tested what hosts stored. `tests/rules/dropped.rs` asks the same of the plan. |
| Several of leases and overrides | Deploy a plan that lists the dropped output, not an empty one. | That is what the compiler now makes. |
| The plant | Spares a settled value within its bounds. | So do the drivers. |
| The judge `failsafe` | Takes a dropped output's fail-safe from the last revision that declared it. | It is now written under a later revision. |
| The judges' idea of a stop | Covers dropped outputs other than `limit`. | In seed 79500303 a stop rightly held one, which was called a phantom. They now also require it. |
| `an_old_disk_writes_nothing_to_an_output_that_is_now_declared_hold_whatever_its_hosts_remember` | Allows the end of a lease, if every host has forgotten. | It went with the wrong turn above. That start sees just what a sound disk's would. |
