# A move lifted an ended timer's cut

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** `limit(I, 0) if hot(I) for 15 s` had ended, and the over-voltage went on. The inverter was moved behind a new gateway, which gave it full power by rule for 15 s.
Moved to a gateway in service, it had its fail-safe. A move that was undone gave full power too. No node had failed.

**Cause.** There were three.

- That a timer had ended was a hint on one gateway's disk, and went nowhere else.
- A permit said that no gateway had ever written to its devices, if its gateway was new and none of them was *unclaimed*. But a device was marked so only if it had `kept` rows, and never after a release.
- A host told a gateway that a timer which had been absent from its slice had surely been false. It had only been elsewhere.

**Fix.** An end is now a stamped row of [the device's one memory](../one-memory.md), so it goes to the hosts, the keepers and the next gateway. Any timer that has a row is missing when it comes to a gateway.
Every device that is freed from a writer is unclaimed. An absent timer counts as a change that could have made its atom false, and its drop is in the assignment, as any state's is.
The keepers' copies now bound fail-safes as soon as they come, where they had waited up to a second for the hosts' records.

**Cost.** Each end of a timer that bounds a fail-safe, and each dip after one, costs what a latch's jump does: a signature, a patch to each host, and a permit within the budget. Nothing waits for those.

**Tests.** The stories `a_move_to_a_new_gateway_gives_a_tripped_inverter_full_power` and `a_move_lifts_an_ended_timers_cut_to_the_failsafe`; `a_move_that_is_undone_lifts_no_cut_however_little_of_it_the_gateway_sees`
and `no_permit_is_the_first_for_a_device_that_another_gateway_has_had`. `no_fault_takes_an_end_back_unless_the_timer_is_afresh` no longer excuses a move or an empty disk.
