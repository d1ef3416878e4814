# A restore never took effect if only gateways knew of a later revocation

**How it showed.** Row U8 of the list of a79917ef. Every controller was a keeper. A key was retired after the backup, and all their disks were lost. The restore was saved, and
each device stayed in fail-safe for good.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Keepers learned of a loss only from slices. The gateways had a revision of the next generation, and refused all below it.

**Fix.** A gateway that is ahead of every controller that answers it shows them its sealed assignment and its revocations. It waits 5 s first only if a host is silent: with that wait
always, a stopgap deploy was saved before the loss was known, and had to be repeated. A controller checks those as it would
a slice, and passes them to the keepers. To take a gateway's bare word was rejected, since a stolen one could then stop all changes. An operator's revocation is in no assignment,
so it comes back [another way](an-operators-revocation-did-not-come-back-through-gateways.md).

**Test.** `a_gateway_shows_its_assignment_only_once_no_controller_has_that`, `a_revocation_that_only_a_gateway_still_knows_of_comes_back_and_the_restore_takes_effect`, and the story `restore_never_takes_effect_if_only_gateways_know_a_later_revocation`.

**Cost.** While it is ahead of them all, a gateway sends its assignment every 5 to 40 s.
